package jsondoc

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDocumentsAndPaths(f *testing.F) {
	f.Add(`{"a": [1.0, 18446744073709551615, -0.0, 1e21, 1e-7], "b c": "\u0001<"}`, `$.a[last-1]`)
	f.Add(`[[1], {"a": {"a": null}}]`, `$**.a[0 to 2]`)
	f.Add(`{"aa": {"zz": 1.0, "y": []}, "b": [{}, true, 2.50]}`, `$.*`)
	f.Add(`{"a": 1}`, `$."a"[0][0]`)
	f.Fuzz(func(t *testing.T, text, pathText string) {
		requireCompactedAsParsed(t, text)
		value, err := Parse(text)
		if err != nil {
			return
		}
		printed := string(Append(nil, value))
		stored, err := Marshal(value)
		require.NoError(t, err)
		require.Equal(t, printed, NewStored(stored).String())
		reprinted, err := NewStored(stored).AppendText(nil)
		require.NoError(t, err)
		require.Equal(t, printed, string(reprinted))
		_, err = NewStored([]byte(text)).AppendText(nil)
		require.NoError(t, err)

		path, err := ParsePath(pathText)
		if err != nil {
			return
		}
		require.Len(t, path.Values(value), len(path.Find(value)))
		if len(path) > 0 && !path.MatchesSeveral() {
			path.Remove(value)
			path.Set(value, "new")
			path.ArrayAppend(value, "new")
		}
		require.Equal(t, printed, string(Append(nil, value)), "an edit changed its argument")
	})
}

// Version 1 of the format, like Dolt, wrote every number in a text as a double.
func TestNumbersThatWereStoredAsDoubles(t *testing.T) {
	stored := NewStored([]byte(`[1,2.5,1234567890123456800,100000000000000000000,1e+21,0.000001]`))
	require.Equal(t, `[1, 2.5, 1234567890123456800, 1e20, 1e21, 0.000001]`, stored.String())
}

func requireCompactedAsParsed(t *testing.T, text string) (compacted bool) {
	stored := Compact(text)
	if stored == nil {
		return false
	}
	value, err := Parse(text)
	require.NoError(t, err, text)
	want, err := Marshal(value)
	require.NoError(t, err, text)
	require.Equal(t, string(want), string(stored.text), text)
	readBack, err := stored.value()
	require.NoError(t, err, text)
	require.Equal(t, value, readBack, text)
	return true
}

func randomDocument(random *rand.Rand, depth int) string {
	oneOf := func(from ...string) string { return from[random.IntN(len(from))] }
	spaced := func(text string) string { return oneOf("", "", " ", "\n\t") + text + oneOf("", "", " \r") }
	quoted := func() string {
		return `"` + oneOf("", "a", "a ", "a!", "ab", "b", "B", "é", "<&>", "\x7f", "😀", ",]}", oneOf(`\n`, "\u2028", "\xff", "z")) + `"`
	}
	kind := random.IntN(4)
	if depth == 0 || kind < 2 {
		return spaced(oneOf(quoted(), quoted(), "true", "false", "null", "0", "-0", "-0.0", "7", "-12", "4294967296", "1.0",
			"1.10", "2.5", "0.30000000000000004441", "1e2", "1E-7", "1e21", "1e20", "123456789012345678901", "0.000001",
			"18446744073709551615", "-9223372036854775809", oneOf("1e999", "01", "tru", "", "1")))
	}
	parts := make([]string, random.IntN(4))
	for i := range parts {
		if parts[i] = randomDocument(random, depth-1); kind == 2 {
			parts[i] = spaced(quoted()) + ":" + parts[i]
		}
	}
	if kind == 2 {
		return spaced("{" + spaced(strings.Join(parts, ",")) + "}")
	}
	return spaced("[" + spaced(strings.Join(parts, ",")) + "]")
}

func TestCompactingStoresWhatParsingDoes(t *testing.T) {
	const documents = 20_000
	random, compacted := rand.New(rand.NewPCG(1, 1)), 0
	for range documents {
		if requireCompactedAsParsed(t, randomDocument(random, 3)) {
			compacted++
		}
	}
	require.Greater(t, compacted, documents/2)
}

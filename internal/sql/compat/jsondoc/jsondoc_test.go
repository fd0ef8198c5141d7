package jsondoc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDocumentsAndPaths(f *testing.F) {
	f.Add(`{"a": [1.0, 18446744073709551615, -0.0, 1e21, 1e-7], "b c": "\u0001<"}`, `$.a[last-1]`)
	f.Add(`[[1], {"a": {"a": null}}]`, `$**.a[0 to 2]`)
	f.Add(`{"aa": {"zz": 1.0, "y": []}, "b": [{}, true, 2.50]}`, `$.*`)
	f.Add(`{"a": 1}`, `$."a"[0][0]`)
	f.Fuzz(func(t *testing.T, text, pathText string) {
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

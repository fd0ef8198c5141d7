package jsondoc

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireWalkedAsParsed takes any bytes for a stored text, since other programs write those too.
func requireWalkedAsParsed(t *testing.T, text, pathText string) (found bool) {
	path, err := ParsePath(pathText)
	if err != nil {
		return false
	}
	part, known := path.Part([]byte(text))
	got, walkErr := NewStored([]byte(text)).At(path)
	document, err := decode([]byte(text), storedNumber)
	if err != nil {
		return false
	}
	want := path.Values(document)
	require.NoError(t, walkErr, "%q at %s", text, pathText)
	require.Equal(t, want, got, "%q at %s", text, pathText)
	if !known {
		require.True(t, path.MatchesSeveral() || slices.ContainsFunc(path, func(l leg) bool { return l.hasStandIn }))
		return false
	} else if path.MatchesSeveral() || len(want) == 0 {
		require.Nil(t, part, "%q at %s", text, pathText)
		return false
	}
	unquoted, err := TextOf(part)
	require.NoError(t, err)
	require.Equal(t, Unquoted(want[0]), string(unquoted), "%q at %s", text, pathText)
	return true
}

func FuzzWalkingFindsWhatParsingDoes(f *testing.F) {
	f.Add(`{"highway":"primary","name":"A \u0026 B","lanes":2}`, `$.name`)
	f.Add(` { "b" : [1.10, {"a\"":"}\\"}] , "\u0062":[[], "later"] } `, `$.b[last][0]`)
	f.Add("{\"\xff\":\"\xfe\",\"\\ud83d\\ude00\":null}", `$."\ufffd"`)
	f.Add(`[{"a":[true,`, `$[0].a[1 to 2]`)
	f.Fuzz(func(t *testing.T, text, path string) { requireWalkedAsParsed(t, text, path) })
}

func TestWalkingFindsWhatParsingDoes(t *testing.T) {
	const documents = 30_000
	random, found := rand.New(rand.NewPCG(1, 2)), 0
	legs := []string{".a", ".ab", ".b", `.""`, `."\n"`, `."<&>"`, `."😀"`, `."\ufffd"`, "[0]", "[0]", "[1]", "[last]", "[last-1]", ".*"}
	respellings := []*strings.Replacer{
		strings.NewReplacer(), strings.NewReplacer("&", `\u0026`, `"b"`, `"\u0062"`, "😀", `\ud83d\ude00`, ",]}", `long \"]} \\`),
	}
	for range documents {
		path := "$"
		for range random.IntN(3) {
			path += legs[random.IntN(len(legs))]
		}
		text := respellings[random.IntN(2)].Replace(randomDocument(random, 3))
		requireWalkedAsParsed(t, text[:random.IntN(len(text)+1)], path)
		if requireWalkedAsParsed(t, text, path) && path != "$" {
			found++
		}
	}
	require.Greater(t, found, documents/20)
}

// Otherwise a join that takes each cell of a long array in turn would read all of it for each.
func TestADocumentThatIsOftenSearchedIsParsed(t *testing.T) {
	document := NewStored([]byte(`["a", "b"]`))
	for range maxWalks + 1 {
		require.Nil(t, document.parsed)
		values, err := document.At(Path{{kind: cellLeg, from: 1}})
		require.NoError(t, err)
		require.Equal(t, Array{"b"}, values)
	}
	require.NotNil(t, document.parsed)
}

func BenchmarkOneTag(b *testing.B) {
	text := []byte(`{"highway":"residential","lanes":"2","maxspeed":"50","ref":"K 4711","surface":"paving_stones"}`)
	for _, key := range []string{"highway", "surface", "absent"} {
		b.Run(key, func(b *testing.B) {
			path, _ := ParsePath("$." + key)
			for b.Loop() {
				path.Part(text)
			}
		})
	}
	b.Run("parsed", func(b *testing.B) {
		for b.Loop() {
			path, _ := ParsePath("$.highway")
			document, _ := decode(text, storedNumber)
			path.Lookup(document)
		}
	})
}

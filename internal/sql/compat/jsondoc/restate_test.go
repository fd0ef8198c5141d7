package jsondoc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRestateAgreesWithMarshal(f *testing.F) {
	for _, text := range []string{
		`{"b": [1, -2.50, 0.0, -0.0, true], "a": {"é": null, "a b": "<€>", "a": ""}}`,
		`{"a":1,"a":2}`, `"\n"`, `1e3`,
		`-0`, `01`, `1.`, `0.0000001`, `[1,]`, `{"a" 1}`, "\"\u2028\"", ` [ ] `, `123456789012345678.5`, `nulll`, ``,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if got := Restate(text); got != nil {
			value, err := Parse(text)
			require.NoError(t, err)
			want, err := Marshal(value)
			require.NoError(t, err)
			require.Equal(t, string(want), string(got))
		}
	})
}

func TestRestateTakesAnOrdinaryDocument(t *testing.T) {
	require.Equal(t, `{"a":[1,2.5],"b":"é"}`, string(Restate(`{"b": "é", "a": [1, 2.50]}`)))
}

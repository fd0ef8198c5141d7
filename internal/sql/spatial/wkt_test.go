package spatial

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzTextAndBinaryReadBackWhatTheyRead(f *testing.F) {
	f.Add("geometrycollection(POINT(+1 -.5e3),MULTIPOINT(1 2),POLYGON((0 0,1 0,1 1,0 0)),GEOMETRYCOLLECTION())")
	f.Add("MULTILINESTRING((1e-20 2,3 1e20))")
	f.Add("\x01\x07\x00\x00\x00\x01\x00\x00\x00\x01\x07\x00\x00\x00\x00\x00\x00\x00")
	f.Fuzz(func(t *testing.T, input string) {
		for _, parse := range []func(string) (value, bool){parseText, parseBinary} {
			if g, ok := parse(input); ok {
				again, ok := parseText(string(appendText(nil, g, true)))
				require.True(t, ok)
				require.Equal(t, g.Serialize(), again.Serialize())
			}
		}
	})
}

package layout

import (
	"bytes"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

func TestAPushedShapeCannotOverflowTheStack(t *testing.T) {
	collectionOfOne := []byte{1, 7, 0, 0, 0, 1, 0, 0, 0}
	field := slices.Concat([]byte{tuple.InlineMarker, 0, 0, 0, 0}, bytes.Repeat(collectionOfOne, 4_000_000))
	_, err := Codec{types.GeometryType{}, tuple.AdaptiveGeometry}.Decode(t.Context(), nil, field)
	require.ErrorContains(t, err, "levels of collections")
}

package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

// db34dfc stored MySQL's raw bytes of Bonn exactly as it stored parcel 2, which was given as a text and lies off Somalia.
// So that row stands for both, and only a refusal is wrong for neither.
func TestAShapeThatAnEarlierReleaseLoadedAsRawBytesIsNotPutElsewhere(t *testing.T) {
	t.Parallel()
	c := release{"db34dfc", 3, 2}.open(t)
	start(t, c, c.Nodes()...)
	var longitude string
	db := connect(t, c.Node("primary-1").DSN("atlas"))
	require.NoError(t, db.QueryRow("SELECT id FROM parcels WHERE id = 2").Scan(new(int)))
	err := db.QueryRow("SELECT ST_Longitude(spot) FROM parcels WHERE id = 2").Scan(&longitude)
	if err == nil {
		require.Equal(t, "50.7", longitude, "of the shape that was given as a text")
	}
	knownbug.Open(t, "raw-shapes-stay-mirrored", "Bonn lies off Somalia", func(t require.TestingT) {
		require.ErrorContains(t, err, "1235", "Bonn lies off Somalia")
	})
}

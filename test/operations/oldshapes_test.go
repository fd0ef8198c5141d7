package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

// db34dfc stored MySQL's raw bytes of Bonn exactly as it stored parcel 2, which was given as a text and lies off Somalia.
// So that row stands in for the raw one, and no reading of the stored bytes alone is right for both.
func TestAShapeThatAnEarlierReleaseLoadedAsRawBytesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	c := release{"db34dfc", 3, 2}.open(t)
	start(t, c, c.Nodes()...)
	var longitude string
	db := connect(t, c.Node("primary-1").DSN("atlas"))
	require.NoError(t, db.QueryRow("SELECT ST_Longitude(spot) FROM parcels WHERE id = 2").Scan(&longitude))
	knownbug.Open(t, "raw-shapes-stay-mirrored", `actual  : "50.7"`, func(t require.TestingT) {
		require.Equal(t, "7.1", longitude)
	})
}

package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhileTheLogIsLateBulkFromAfarTakesNoMoreThanIt(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		const segment = 1000
		pause := func(source string) time.Duration {
			began := time.Now()
			x.session(source, bulkService).hearLink(segment)
			return time.Since(began)
		}
		require.Zero(t, pause("far"))
		x.GiveWay(true, segment, []string{"near"})
		require.Zero(t, pause("far"))
		require.Equal(t, givingWayFor, pause("far"))
		require.Zero(t, pause("near"))
		x.GiveWay(false, segment, nil)
		require.Zero(t, pause("far"))
	})
}

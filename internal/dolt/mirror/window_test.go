package mirror

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoMorePiecesAreUnderWayThanTheLinkCarries(t *testing.T) {
	full, cancel := context.WithCancel(t.Context())
	cancel() // so entering fails where it would wait
	for perPiece, most := range map[time.Duration][2]int{
		time.Millisecond: {concurrentPieces, concurrentPieces}, 100 * time.Millisecond: {4, 6}, 2 * time.Second: {1, 1},
	} {
		w, underWay := newWindow(), 0
		for range 1000 {
			for w.enter(full) == nil {
				underWay++
			}
			w.leave(time.Duration(underWay)*perPiece, false) // the pieces share the link
			underWay--
		}
		require.GreaterOrEqual(t, underWay+1, most[0], perPiece)
		require.LessOrEqual(t, underWay+1, most[1], perPiece)
	}
}

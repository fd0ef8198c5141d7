package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestAStaleNodeWaitsOnlyOnceForAChunkThatItCannotGet(t *testing.T) {
	whole := agingNode{newNode(t), new(atomic.Int64)}
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 10)
	hash := c.ask("SELECT HASHOF('main')")
	whole.age.Store(int64(time.Hour))
	for reachable := 0; ; reachable++ {
		var reads, waits atomic.Int64
		_, server := serveFar(t, whole, func(context.Context, int) error {
			if reads.Add(1) <= int64(reachable) {
				return nil
			}
			waits.Add(1)
			return fmt.Errorf("%w: no upstream", repo.ErrStale)
		})
		answer := server.connect("").ask("SELECT id FROM `db/" + hash + "`.p WHERE id = 7")
		if waits.Load() == 0 {
			require.Equal(t, "7", answer)
			return
		}
		require.Contains(t, answer, "error 1297")
		require.EqualValues(t, 1, waits.Load(), "after %d reads", reachable)
	}
}

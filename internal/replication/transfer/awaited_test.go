package transfer

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store"
)

func TestFewLoadsRaceTheBacklogAndAllReadsEndWithIt(t *testing.T) {
	onARelay(t, func(t *testing.T, x *Exchange) {
		x.backlog.replaying.Store(&deferred{})
		var chunks []chunk.Chunk
		var reads sync.WaitGroup
		for i := range 10 * maxRacing {
			c := chunktest.New(fmt.Append(nil, i))
			chunks = append(chunks, c)
			reads.Go(func() {
				data, remote, err := x.Read(t.Context(), c.Addr)
				if err != nil || remote || string(data) != string(c.Data) {
					t.Errorf("read %q of another node: %t, %v", data, remote, err)
				}
			})
		}
		synctest.Wait()
		require.Len(t, x.flights.underWay, maxRacing)

		require.NoError(t, x.store.Apply(context.Background(), store.Batch{Chunks: chunks}))
		x.awaited.brought(chunks...)
		reads.Wait()
		require.Empty(t, x.awaited.waiting)
	})
}

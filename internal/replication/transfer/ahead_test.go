package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func TestAPrefetchedChunkIsAMissOfOnlyItsFirstRead(t *testing.T) {
	var x Exchange
	for _, forQuery := range []bool{true, false} {
		c := chunktest.New([]byte("rows"))
		x.nearby.arrivals.add(c.Addr, newArrival(chunk.Pack(c.Data), forQuery))
		for _, isMiss := range []bool{forQuery, false} {
			data, remote, err := x.Read(t.Context(), c.Addr)
			require.NoError(t, err)
			require.Equal(t, c.Data, data)
			require.Equal(t, isMiss, remote)
		}
	}
}

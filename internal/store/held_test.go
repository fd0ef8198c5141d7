package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestRivalWritersHoldEachChunkOnce(t *testing.T) {
	// Each address has one bit, so they share the longest starts that there can be.
	chunks := make([]chunk.Chunk, 8*chunk.AddrSize)
	for bit := range chunks {
		chunks[bit].Addr[bit/8], chunks[bit].Data = 1<<(bit%8), []byte{byte(bit)}
	}
	for round := range uint64(50) {
		var held heldChunks
		var added atomic.Int64
		var writers sync.WaitGroup
		for writer := range uint64(4) {
			writers.Go(func() {
				for _, i := range rand.New(rand.NewPCG(round, writer)).Perm(len(chunks)) {
					if held.add(chunks[i]) {
						added.Add(1)
					}
					data, _ := held.get(chunks[i].Addr)
					assert.Equal(t, chunks[i].Data, data)
				}
			})
		}
		writers.Wait()
		_, hasAbsent := held.get(chunk.Addr{})
		require.False(t, hasAbsent)
		require.EqualValues(t, len(chunks), added.Load())
		require.Len(t, chunks, held.len())
		require.ElementsMatch(t, chunks, held.list())
	}
}

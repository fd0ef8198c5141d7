package follower_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
)

// haltingFormat stops whoever unpacks a chunk while it is armed, until resumed is closed.
type haltingFormat struct {
	chunktest.Format
	armed, halted atomic.Bool
	resumed       chan struct{}
}

func (f *haltingFormat) Hash(data []byte) chunk.Addr {
	if f.armed.Load() {
		f.halted.Store(true)
		<-f.resumed
	}
	return f.Format.Hash(data)
}

func (f *haltingFormat) HashAll(chunks []chunk.Chunk) { chunktest.HashEach(f, chunks) }

func TestASnapshotIsRefusedOnceAnEntryHasOvertakenTheWishForIt(t *testing.T) {
	o := newOrigin(t)
	tip := o.create("main", 2)
	format := &haltingFormat{resumed: make(chan struct{})}
	resume := sync.OnceFunc(func() { close(format.resumed) })
	defer resume()
	leaf := &node{
		origin: o, credentials: o.cluster.Node(t, "leaf", status.Replica), store: openStore(t, status.Replica),
		format: format,
	}
	leaf.run(o.address)
	leaf.requireCurrent()
	wantedAt := leaf.store.Head().Position
	format.armed.Store(true)
	edit := o.graph.Edit(tip) // which is short enough to be unpacked before it shows
	o.set("main", edit.Root, edit.Chunks)
	o.create("next", 3)
	eventually(t, format.halted.Load, "an entry is admitted, and not yet applied")

	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, leaf.TakeSnapshot(brief, o.address, wantedAt), "it waits for the entry in hand")
	require.Equal(t, wantedAt, leaf.store.Head().Position)

	resume()
	leaf.requireCurrent()
	require.ErrorContains(t, leaf.TakeSnapshot(t.Context(), o.address, wantedAt), "has reached")
	require.False(t, leaf.has(status.Resynced))
}

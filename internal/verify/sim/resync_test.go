package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// haltingFormat stops whoever unpacks a chunk, until resumed is closed.
type haltingFormat struct {
	chunktest.Format
	resumed chan struct{}
}

func (f haltingFormat) Hash(data []byte) chunk.Addr {
	<-f.resumed
	return f.Format.Hash(data)
}

func (f haltingFormat) HashAll(chunks []chunk.Chunk) { chunktest.HashEach(f, chunks) }

func TestANodeIsNotResyncedIfTheEntryInItsHandsReachesTheFloor(t *testing.T) {
	nodes := []Placement{relay("a", "voter0"), relay("b", "voter0"), replica("holder", "a"), replica("leaf", "a", "b")}
	result := script(t, nodes, func(w *world) {
		holder, leaf := w.nodes[2], w.last()
		w.primary.set("main", w.graph.Tree(shape))
		w.awaitCurrent(w.nodes...)
		w.runFor(5 * time.Second)
		format := haltingFormat{resumed: make(chan struct{})}
		resume := sync.OnceFunc(func() { close(format.resumed) })
		defer resume()
		leaf.crash(false)
		leaf.format, w.Feeds = format, 1 // so that one link goes on bringing offers
		leaf.start()
		w.runFor(5 * time.Second)

		w.primary.set("main", w.graph.Tree(shape))
		inHand := w.primary.truth.head()
		w.runFor(hold / 2)
		holder.crash(false) // the floor stops at that entry
		w.primary.set("later", w.graph.Tree(shape))
		asksForSnapshot := func(s *socket) bool { return s.serves("snapshot") }
		for end := w.now + hold; !slices.ContainsFunc(leaf.process.sockets, asksForSnapshot); w.runFor(time.Millisecond) {
			if w.now > end {
				w.fail("the leaf has asked for no snapshot")
			}
		}
		if floor, position := leaf.process.floor(), leaf.process.store.Head().Position; floor != inHand || position != inHand-1 {
			w.fail("the leaf is at %d, and its floor at %d", position, floor)
		}
		resume()
		w.awaitCurrent(leaf)
	})
	require.Zero(t, result.Seen["resync"])
}

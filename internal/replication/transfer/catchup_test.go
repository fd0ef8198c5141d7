package transfer_test

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

var oldCommits = flag.Int("old-commits", 10_000, "the history that a node has before it catches up")

// commitCounter counts the commits whose parents are looked at.
type commitCounter struct {
	chunktest.Format
	reads atomic.Int64
}

func (f *commitCounter) Parents(data []byte) []chunk.Addr {
	parents := f.Format.Parents(data)
	f.reads.Add(int64(min(len(parents), 1)))
	return parents
}

// extend adds a line of commits to the source, and returns them. The tree of each has these children.
func (p *pair) extend(t *testing.T, head chunk.Addr, commits int, children ...chunk.Addr) (line []chunk.Addr) {
	for range commits {
		tree := chunktest.New(fmt.Append(nil, head, commits), children...)
		commit := chunktest.New(make([]byte, 64), tree.Addr, head)
		require.NoError(t, p.from.Apply(t.Context(), store.Batch{Chunks: []chunk.Chunk{tree, commit}}))
		head, line = commit.Addr, append(line, commit.Addr)
	}
	return line
}

// catchUp points the source's branch at a merge of heads, and copies that.
func (p *pair) catchUp(t *testing.T, heads ...chunk.Addr) (received uint64, took time.Duration) {
	tree := chunktest.New(nil)
	merge := chunktest.New(make([]byte, 64), append([]chunk.Addr{tree.Addr}, heads...)...)
	p.point(t, chunktest.Commit{Root: merge.Addr, Chunks: []chunk.Chunk{tree, merge}})
	before, began := p.client.Received(), time.Now()
	require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, func(reflog.Head) error { return nil }))
	took = time.Since(began)
	require.Equal(t, p.from.Stats().Chunks, p.to.Stats().Chunks)
	return p.client.Received() - before, took
}

func TestCatchingUpReadsLittleOfTheHistoryThatTheNodeHas(t *testing.T) {
	p, counter := newPair(t), &commitCounter{}
	credentials := p.cluster.Node(t, "counting", status.Primary)
	server := peer.NewServer(credentials, quiet)
	newExchange(t, credentials, p.from, counter).Serve(server)
	p.address, _ = peertest.Serve(t, server)
	first := p.graph.Tree(chunktest.Shape{LeafSize: 10})
	p.point(t, first)
	old := p.extend(t, first.Root, *oldCommits)
	p.catchUp(t, old[len(old)-1])

	tip := func(line []chunk.Addr) chunk.Addr { return line[len(line)-1] }
	unmerged := tip(p.extend(t, old[7], 3))
	heads := []chunk.Addr{
		tip(p.extend(t, tip(old), 300)),
		tip(p.extend(t, old[len(old)/2], 5)),
		tip(p.extend(t, old[3], 5)),
		// Trees that name commits, as a closure and a conflict do: one that the node has, and one that it lacks.
		tip(p.extend(t, tip(old), 1, old[len(old)*3/4])),
		tip(p.extend(t, tip(old), 1, unmerged)),
	}
	counter.reads.Store(0)
	received, took := p.catchUp(t, heads...)
	t.Logf("read %d commits, and sent %d bytes in %v", counter.reads.Load(), received, took)
	require.Less(t, counter.reads.Load(), int64(3000))
	require.Less(t, received, uint64(60_000))
}

package edits

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// While the next statement runs, or the client thinks, idle cores put the edits so far into a tree. The Map keeps its
// edits and its old tree, and nothing reads the new one until the Map is settled. So a build that fails, comes late or is
// of no use costs only time. journal/trees-built-ahead.md has the measurements.

const (
	// mostRunsAhead bounds the runs that stay unmerged for the sake of a build. With mostEditsAhead it keeps imports out.
	mostRunsAhead  = 32
	mostEditsAhead = 4 << 20
	// The nodes that were built ahead wait in memory: up to mostBytesAhead for a transaction, and mostBytesInAll for all,
	// or less on a node whose limit is not partAhead times that.
	mostBytesAhead = 24 << 20
	mostBytesInAll = 96 << 20
	partAhead      = 32
)

var bytesAhead atomic.Int64

var errNoRoomAhead = errors.New("too many nodes have been built ahead")

// Builders are the builds ahead of one transaction, and for one goroutine. The zero value is ready.
type Builders struct {
	life    context.Context //nolint:containedctx // the builds outlast their statements
	cancel  context.CancelFunc
	running sync.WaitGroup
	bytes   atomic.Int64
}

// Stop ends all builds, and takes their memory for free: the caller drops their Maps. The Builders may be used again.
func (b *Builders) Stop() {
	if b.life == nil {
		return
	}
	b.cancel()
	b.running.Wait()
	bytesAhead.Add(-b.bytes.Swap(0))
	b.life = nil
}

func (b *Builders) hasRoom() bool {
	return b.bytes.Load() <= mostBytesAhead && bytesAhead.Load() <= min(mostBytesInAll, memory.Limit()/partAhead)
}

// build is the work on the oldest runs of a Map. It follows the build that the Map had before.
type build struct {
	runs []*run
	// isOvertaken is set once a later build has these runs too.
	isOvertaken atomic.Bool
	// result may be read once done is closed. It may have fewer of the runs, or be nil.
	done   chan struct{}
	result *builtTree
}

// builtTree has so many of the oldest runs. Its new nodes are those of its own, and of the trees that it was made from.
type builtTree struct {
	settled Map
	runs    int
	earlier *builtTree

	builders *Builders
	stored   chunk.Getter
	mu       sync.Mutex
	nodes    map[chunk.Addr]chunk.Chunk
}

// builtAhead counts the oldest runs that a build has been given. They count only while they are as it found them.
func (m Map) builtAhead() int {
	if b := m.build; b != nil && len(m.spilled) == 0 && len(b.runs) <= len(m.runs) && slices.Equal(b.runs, m.runs[:len(b.runs)]) {
		return len(b.runs)
	}
	return 0
}

// Unbuilt counts the edits that BuildAhead would add to a tree.
func (m Map) Unbuilt() int { return pending{runs: m.runs[m.builtAhead():]}.count() }

func (m Map) mayBuildAhead() bool {
	return len(m.spilled) == 0 && len(m.runs) <= mostRunsAhead && m.unspilled() <= mostEditsAhead
}

// BuildAhead returns the same entries, and begins the work of Settle. It reads from source until the Builders stop.
func (m Map) BuildAhead(by *Builders, source tree.Source, index *layout.Index) Map {
	if m.Unbuilt() == 0 || !m.mayBuildAhead() || !by.hasRoom() {
		return m
	}
	if by.life == nil {
		by.life, by.cancel = context.WithCancel(context.Background())
	}
	var earlier *build
	if m.builtAhead() > 0 {
		earlier = m.build
		earlier.isOvertaken.Store(true)
	}
	b, ctx := &build{runs: m.runs, done: make(chan struct{})}, by.life
	m.build = b
	by.running.Add(1)
	parallel.Go(func() {
		defer by.running.Done()
		defer close(b.done)
		if earlier != nil {
			<-earlier.done
			b.result = earlier.result
		}
		next := &builtTree{runs: len(b.runs), earlier: b.result, builders: by, stored: source.Chunks}
		// All turns a panic into an error, which Settle then meets for itself.
		if !b.isOvertaken.Load() && parallel.All(func() error { return next.make(ctx, m, source, index) }) == nil {
			b.result = next
		}
	})
	return m
}

func (t *builtTree) make(ctx context.Context, m Map, source tree.Source, index *layout.Index) error {
	source.Chunks, t.nodes = t, map[chunk.Addr]chunk.Chunk{}
	m, err := t.earlier.under(m).settleRest(ctx, &Storage{Source: source, Out: t}, index)
	t.settled = m
	return err
}

// under gives the entries of m as this tree, which may be nil, and the runs that it lacks.
func (t *builtTree) under(m Map) Map {
	if t == nil {
		return m
	}
	rest := t.settled
	rest.runs = append([]*run(nil), m.runs[t.runs:]...) // a part of the list, even an empty one, would keep all runs alive
	return rest
}

// withBuilt gives the same entries with all that has been built ahead, whose nodes it stores.
func (m Map) withBuilt(ctx context.Context, out chunk.Putter) (Map, error) {
	if m.builtAhead() == 0 {
		return m, nil
	}
	if err := parallel.Await(ctx, m.build.done); err != nil {
		return Map{}, err
	}
	for t := m.build.result; t != nil; t = t.earlier {
		for _, node := range t.nodes {
			if err := out.PutChunk(ctx, node); err != nil {
				return Map{}, err
			}
		}
	}
	return m.build.result.under(m), nil
}

// Get implements chunk.Getter.
func (t *builtTree) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	for own := t; own != nil; own = own.earlier {
		own.mu.Lock()
		node, found := own.nodes[addr]
		own.mu.Unlock()
		if found {
			return node.Data, nil
		}
	}
	return t.stored.Get(ctx, addr)
}

// Put implements chunk.Putter.
func (t *builtTree) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, t, data)
}

// PutChunk implements chunk.Putter.
func (t *builtTree) PutChunk(ctx context.Context, c chunk.Chunk) error {
	t.builders.bytes.Add(int64(len(c.Data)))
	if bytesAhead.Add(int64(len(c.Data))); !t.builders.hasRoom() {
		return errNoRoomAhead
	}
	t.mu.Lock()
	t.nodes[c.Addr] = c
	t.mu.Unlock()
	return ctx.Err()
}

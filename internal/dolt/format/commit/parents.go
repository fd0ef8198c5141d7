package commit

import (
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// LoadParents reads those of c, in their order.
func LoadParents(ctx context.Context, chunks chunk.Getter, c *Commit) (parents []*Commit, _ error) {
	for _, addr := range c.Parents {
		parent, err := Load(ctx, chunks, addr)
		if err != nil {
			return nil, err
		}
		parents = append(parents, parent)
	}
	return parents, nil
}

// FirstParents yields c, its first parent, the first parent of that, and so on. It loads none before it is wanted.
func FirstParents(ctx context.Context, source tree.Source, c *Commit) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		parents := parentLoader{source: source}
		for at := c; yield(at, nil) && len(at.Parents) > 0; {
			var err error
			if at, err = parents.load(ctx, at, at.Parents[0], nil); err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// A walk of history prefetches a window of commits, which grows each time. Other lines of history that the walk has
// yet to go down share a second window, in which each has at least minShare commits.
const (
	firstWindow  = 256
	windowGrowth = 16
	maxWindow    = chunk.MaxPrefetched / 2
	minShare     = 4
)

// parentLoader loads the commits of a walk. A commit names only its parents, but its closure lists all its ancestors,
// so those that have to come from another node can come together.
type parentLoader struct {
	source  tree.Source
	window  int
	fetched map[chunk.Addr]bool
}

// load returns a parent of child. The walk will also go on from the commits in others.
func (p *parentLoader) load(ctx context.Context, child *Commit, addr chunk.Addr, others frontier) (*Commit, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// One step back is common, and not worth reading a closure for.
	if p.fetched == nil {
		p.fetched = map[chunk.Addr]bool{}
	} else if chunk.Cold(p.source.Chunks) != nil && !p.fetched[addr] {
		if err := p.prefetch(ctx, child, others); err != nil {
			return nil, err
		}
	}
	return Load(ctx, p.source.Chunks, addr)
}

func (p *parentLoader) prefetch(ctx context.Context, child *Commit, others frontier) error {
	p.window = min(max(p.window*windowGrowth, firstWindow), maxWindow)
	if len(p.fetched) > 16*maxWindow {
		clear(p.fetched)
	}
	lines := append(slices.Clone(others[max(len(others)-p.window/minShare, 0):]), child)
	slices.Reverse(lines)
	_, err := chunk.Prefetch(ctx, p.source.Chunks, lines, func(ctx context.Context, c *Commit) error {
		if c == child {
			return p.prefetchAncestors(ctx, c, p.window)
		}
		return p.prefetchAncestors(ctx, c, p.window/(len(lines)-1))
	})
	return err
}

// prefetchAncestors takes the parents of c, and its count highest ancestors.
func (p *parentLoader) prefetchAncestors(ctx context.Context, c *Commit, count int) error {
	closure, err := c.ancestors(ctx, p.source)
	if err != nil {
		return err
	}
	addrs := slices.Clone(c.Parents)
	at, err := closure.Last(ctx)
	for ; err == nil && at.Valid() && count > 0; err = at.Prev(ctx) {
		addrs, count = append(addrs, addrInKey(at.Key())), count-1
	}
	_, _ = chunk.Prefetch(ctx, p.source.Chunks, addrs, func(ctx context.Context, addr chunk.Addr) error {
		_, err := p.source.Chunks.Get(ctx, addr)
		p.fetched[addr] = err == nil
		return err
	})
	return err
}

// addrInKey returns the commit that a key of a closure stands for.
func addrInKey(key []byte) chunk.Addr { return chunk.Addr(key[serial.ClosureKeySize-chunk.AddrSize:]) }

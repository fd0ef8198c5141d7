package bundle

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// A walk looks ahead by commitsAhead. One core takes commitsPerCore of them, and reads up to about bytesPerCore.
	commitsAhead   = 8 * commitsPerCore
	commitsPerCore = 32
	bytesPerCore   = 2 << 20
)

// lookahead compares a few commits with their first parents, before the walk comes to them. It marks nothing, so several
// can work side by side. Whatever it leaves out or fails to read, the walk does itself.
type lookahead struct {
	stored chunk.Getter
	found  map[chunk.Addr]comparison
	size   int
}

// comparison is a chunk that has been read as part of a commit, and its new children as a stack.
type comparison struct {
	commit chunk.Addr
	item
	children []item
}

// walkAll walks commits whose roots are marked.
func (w *commitWalker) walkAll(ctx context.Context, roots []item) error {
	shares := slices.Collect(slices.Chunk(roots, commitsPerCore))
	ahead := make([]lookahead, len(shares))
	return parallel.InOrder(len(shares), func(i int) { ahead[i].read(ctx, w.commit(), shares[i]) }, func(i int) error {
		w.ahead = ahead[i].found
		for _, root := range shares[i] {
			if err := w.walk(ctx, root, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *lookahead) read(ctx context.Context, c Commit, roots []item) {
	l.stored, l.found, c.Old = c.Old, map[chunk.Addr]comparison{}, l
	var pairs childPairs
	var todo []item
	for _, root := range roots {
		for todo = append(todo[:0], root); len(todo) > 0 && l.size < bytesPerCore; {
			next := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			// One without sources may travel as it is stored.
			if _, isRepeat := l.found[next.Addr]; isRepeat || len(next.Sources) == 0 {
				continue
			}
			children, err := c.descend(ctx, nil, &next, &pairs)
			if err != nil {
				return
			}
			l.found[next.Addr], l.size = comparison{root.Addr, next, children}, l.size+len(next.Data)
			// A commit that a tree names is marked, and so is most of what a merge adds to its first parent.
			if parents := len(c.Format.Parents(next.Data)); parents == 0 || parents == 1 && next.Addr == root.Addr {
				todo = append(todo, children...)
			}
		}
	}
}

// Get implements chunk.Getter. The sources of a commit are mostly chunks of the one before.
func (l *lookahead) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if d, found := l.found[addr]; found {
		return d.Data, nil
	}
	data, err := l.stored.Get(ctx, addr)
	l.size += len(data)
	return data, err
}

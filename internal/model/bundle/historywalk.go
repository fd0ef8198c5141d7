package bundle

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// commits marks and yields the root chunk of each unmarked commit that heads reach, with its first parent as the base.
// Parents come before their children.
func (h History) commits(ctx context.Context, heads []chunk.Addr) iter.Seq2[item, error] {
	type visit struct {
		addr, parent chunk.Addr
		entered      bool
	}
	return func(yield func(item, error) bool) {
		var todo []visit
		for _, head := range slices.Backward(heads) {
			todo = append(todo, visit{addr: head})
		}
		for len(todo) > 0 {
			next := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			if next.entered {
				if !yield(newItem(next.addr, next.parent), nil) {
					return
				}
				continue
			}
			parents, fresh, err := h.markCommit(ctx, next.addr)
			if err != nil {
				yield(item{}, err)
				return
			} else if !fresh {
				continue
			}
			if len(parents) > 0 {
				next.parent = parents[0]
			}
			todo = append(todo, visit{next.addr, next.parent, true})
			for _, parent := range slices.Backward(parents) {
				todo = append(todo, visit{addr: parent})
			}
		}
	}
}

// markCommit returns the parents of a commit, unless that is absent or was marked before.
func (h History) markCommit(ctx context.Context, commit chunk.Addr) (parents []chunk.Addr, fresh bool, err error) {
	var data []byte
	if fresh, _, err = h.Stored.Mark(ctx, commit); fresh {
		data, err = h.Stored.Get(ctx, commit)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil || !fresh {
		return nil, false, err
	}
	return h.Format.Parents(data), true, nil
}

func (h History) commit() Commit { return Commit{Format: h.Format, Fresh: h.Stored, Old: h.Stored} }

// visitor is given a chunk, and the way to it: the addresses from its commit's root down to its own. It must not keep
// the way.
type visitor func(it item, way []chunk.Addr) error

// walk visits each chunk of the stream.
func (h History) walk(ctx context.Context, visit visitor) error {
	if err := h.markHad(ctx); err != nil {
		return err
	}
	w := &commitWalker{History: h, visit: visit}
	if err := w.finishInterrupted(ctx); err != nil {
		return err
	}
	for root, err := range h.commits(ctx, h.Wants) {
		if err == nil {
			err = w.walk(ctx, root, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h History) markHad(ctx context.Context) error {
	for _, err := range h.commits(ctx, h.Haves) {
		if err != nil {
			return err
		}
	}
	return markAll(ctx, h.Stored, h.Edge)
}

func markAll(ctx context.Context, stored Fresh, addrs []chunk.Addr) error {
	for _, addr := range addrs {
		if _, _, err := stored.Mark(ctx, addr); err != nil {
			return err
		}
	}
	return nil
}

// commitWalker visits the new chunks of one commit after another.
type commitWalker struct {
	History
	visit    visitor
	children childPairs
	// way leads to the latest chunk. The children of way[i] that are still to come lie in todo from floors[i] on.
	way    []chunk.Addr
	floors []int
	todo   []item
}

// finishInterrupted walks the commit of From, whose parents the receiver has.
func (w *commitWalker) finishInterrupted(ctx context.Context) error {
	if len(w.From) == 0 {
		return nil
	}
	parents, fresh, err := w.markCommit(ctx, w.From[0])
	if !fresh {
		return err
	}
	if err := markAll(ctx, w.Stored, parents); err != nil {
		return err
	}
	return w.walk(ctx, newItem(w.From[0], cmp.Or(parents...)), w.From[1:])
}

// walk visits a root, which is marked already, and the unmarked chunks under it. If from is a way down from the root, it
// begins at the end of that.
func (w *commitWalker) walk(ctx context.Context, root item, from []chunk.Addr) (err error) {
	for w.todo, w.way = append(w.todo[:0], root), w.way[:0]; len(w.todo) > 0 && err == nil; {
		next := w.pop()
		rest, fresh, leaf := len(w.todo), true, false
		if len(w.way) > 1 {
			fresh, leaf, err = w.Stored.Mark(ctx, next.Addr)
		}
		if err == nil && fresh && !leaf {
			w.todo, err = w.commit().descend(ctx, w.todo, &next, &w.children)
		}
		switch {
		case err != nil || !fresh:
			from = nil
		case len(from) > 0 && w.skipTo(from[0], rest):
			from = from[1:]
		case len(w.way) > 1 && w.mayLieBehindEdge(next):
			w.todo = w.todo[:rest]
		default:
			from, err = nil, cmp.Or(ctx.Err(), w.visit(next, w.way))
		}
	}
	return err
}

// pop takes the next chunk from todo, and makes the way lead to it.
func (w *commitWalker) pop() item {
	rest, depth := len(w.todo)-1, len(w.way)
	for depth > 0 && w.floors[depth-1] > rest {
		depth--
	}
	next := w.todo[rest]
	w.todo, w.way, w.floors = w.todo[:rest], append(w.way[:depth], next.Addr), append(w.floors[:depth], rest)
	return next
}

// skipTo drops the chunks that come before a child, if that is in todo from floor on.
func (w *commitWalker) skipTo(child chunk.Addr, floor int) (found bool) {
	for i := len(w.todo) - 1; i >= floor; i-- {
		if w.todo[i].Addr == child {
			w.todo = w.todo[:i+1]
			return true
		}
	}
	return false
}

// mayLieBehindEdge reports whether a chunk in a commit's tree is another commit, which the receiver probably has. To
// send it would be to send all its history. In the rare case that the receiver lacks it, that must load it by hash.
func (h History) mayLieBehindEdge(it item) bool {
	return len(h.Edge) > 0 && it.Data != nil && len(h.Format.Parents(it.Data)) > 0
}

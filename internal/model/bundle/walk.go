package bundle

import (
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Fresh is the new chunks of a commit, for one walk.
type Fresh interface {
	// Mark reports whether a chunk is new and was not marked before, and if so whether it is known to have no children.
	Mark(ctx context.Context, addr chunk.Addr) (fresh, leaf bool, err error)
	chunk.Getter
	// GetPacked may be called beside Mark.
	GetPacked(addr chunk.Addr) (chunk.Packed, error)
}

// Commit is what a stream is made from.
type Commit struct {
	Format  chunk.Format
	Updates []reflog.Update
	Fresh   Fresh
	// Old has what the old targets of Updates reach.
	Old chunk.Getter

	// asRecords gives whole chunks their checksums, so that a receiver can store them as they come.
	asRecords bool
}

// item is a new chunk, and the old one that it probably replaces. Each has its Data only if the walk has read it.
type item struct {
	chunk.Chunk
	base chunk.Chunk
	// near, unless it is empty, has the old chunks that the item may share its content with, where a tree's nodes were
	// split or joined. The base is one of them.
	near []chunk.Addr
}

func newItem(addr, base chunk.Addr) item {
	return item{Chunk: chunk.Chunk{Addr: addr}, base: chunk.Chunk{Addr: base}}
}

// walk yields each new chunk that the targets reach. A chunk comes before its children, so a node that applies the
// entry early soon has the top of the tree. walk finds each chunk's base from the lists of children: a new target
// replaces the old one, and a new child the one that had its key or its place. So the old target reaches every base. A
// wrong guess costs only bytes.
func (c Commit) walk(ctx context.Context) iter.Seq2[item, error] {
	var todo []item
	for _, u := range slices.Backward(c.Updates) {
		if !u.Target.IsZero() {
			todo = append(todo, newItem(u.Target, u.Expect.Target))
		}
	}
	return c.walkDown(ctx, todo, &childPairs{})
}

// walkDown is walk from a stack of items. children is scratch space.
func (c Commit) walkDown(ctx context.Context, todo []item, children *childPairs) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		for len(todo) > 0 {
			next := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			fresh, leaf, err := c.Fresh.Mark(ctx, next.Addr)
			if err == nil && fresh && !leaf {
				todo, err = c.descend(ctx, todo, &next, children)
			}
			if (fresh || err != nil) && !yield(next, err) || err != nil {
				return
			}
		}
	}
}

// descend reads parent, and pushes those of its children that the chunks which it replaces lack.
func (c Commit) descend(ctx context.Context, todo []item, parent *item, children *childPairs) (_ []item, err error) {
	if parent.Data, err = c.Fresh.Get(ctx, parent.Addr); err != nil {
		return nil, err
	}
	children.after, err = c.Format.Children(children.after[:0], parent.Data)
	if err != nil || len(children.after) == 0 {
		return todo, err
	}
	replaced, err := c.readReplaced(ctx, parent)
	if err != nil {
		return nil, err
	}
	if err := children.list(c.Format, replaced, parent.Data); err != nil {
		return nil, err
	}
	waiting := len(todo)
	todo = children.appendNew(todo)
	slices.Reverse(todo[waiting:])
	return todo, nil
}

// readBase reads an item's base, unless that was done.
func (c Commit) readBase(ctx context.Context, it *item) (err error) {
	if it.base.Data == nil {
		_, err = c.readReplaced(ctx, it)
	}
	return err
}

// readReplaced reads the old chunks near an item, or else its base, and makes the most similar one its base. It passes
// over any that are gone. The ref has then moved on, so the proposal will be refused anyway.
func (c Commit) readReplaced(ctx context.Context, it *item) (replaced []chunk.Chunk, err error) {
	addrs := it.near
	if len(addrs) == 0 && !it.base.Addr.IsZero() {
		addrs = []chunk.Addr{it.base.Addr}
	}
	for _, addr := range addrs {
		if data, err := c.Old.Get(ctx, addr); err == nil {
			replaced = append(replaced, chunk.Chunk{Addr: addr, Data: data})
		} else if !chunk.IsMissing(err) {
			return nil, err
		}
	}
	if len(replaced) > 1 && it.Data == nil {
		if it.Data, err = c.Fresh.Get(ctx, it.Addr); err != nil {
			return nil, err
		}
	}
	it.base, it.near = mostLike(it.Data, replaced), nil
	return replaced, nil
}

// mostLike returns the zero Chunk if there are no candidates.
func mostLike(data []byte, candidates []chunk.Chunk) (best chunk.Chunk) {
	if len(candidates) == 1 {
		return candidates[0]
	}
	most := -1
	for _, candidate := range candidates {
		if likeness := chunk.Likeness(candidate.Data, data); likeness > most {
			best, most = candidate, likeness
		}
	}
	return best
}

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
}

// walk yields each new chunk that the targets reach. A chunk comes before its children, so a node that applies the
// entry early soon has the top of the tree. walk guesses each chunk's base from the children alone: a new target
// replaces the old one, and a new child replaces the child that stood in its place. A wrong guess costs only bytes.
func (c Commit) walk(ctx context.Context) iter.Seq2[item, error] {
	var todo []item
	for _, u := range slices.Backward(c.Updates) {
		if !u.Target.IsZero() {
			todo = append(todo, item{chunk.Chunk{Addr: u.Target}, chunk.Chunk{Addr: u.Expect.Target}})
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

// descend reads parent, and pushes those of its children that its base lacks.
func (c Commit) descend(ctx context.Context, todo []item, parent *item, children *childPairs) (_ []item, err error) {
	if parent.Data, err = c.Fresh.Get(ctx, parent.Addr); err != nil {
		return nil, err
	}
	children.after, err = c.Format.Children(children.after[:0], parent.Data)
	if err != nil || len(children.after) == 0 {
		return todo, err
	}
	if err := c.readBase(ctx, parent); err != nil {
		return nil, err
	}
	children.before = children.before[:0]
	if parent.base.Data != nil {
		if children.before, err = c.Format.Children(children.before, parent.base.Data); err != nil {
			return nil, err
		}
	}
	waiting := len(todo)
	todo = children.appendNew(todo)
	slices.Reverse(todo[waiting:])
	return todo, nil
}

// readBase reads an item's base, or drops the base if it is gone. The ref has then moved on, so the proposal will be
// refused anyway.
func (c Commit) readBase(ctx context.Context, it *item) (err error) {
	if it.base.Addr.IsZero() || it.base.Data != nil {
		return nil
	}
	if it.base.Data, err = c.Old.Get(ctx, it.base.Addr); chunk.IsMissing(err) {
		it.base = chunk.Chunk{}
		return nil
	}
	return err
}

// childPairs lines up the children of a chunk with those of its base.
type childPairs struct {
	before, after []chunk.Addr
}

// appendNew appends an item for each child that the base lacks. The children that both have are anchors. Between two
// anchors, the new children are paired in order with the ones that are gone. One extra child may share the last base,
// as when a tree node was split.
func (p *childPairs) appendNew(items []item) []item {
	before, after, _ := chunk.Unshared(p.before, p.after)
	places := make(map[chunk.Addr]int, len(before))
	for i, addr := range before {
		places[addr] = i
	}
	kept := make([]bool, len(before))
	for _, addr := range after {
		if i, shared := places[addr]; shared {
			kept[i] = true
		}
	}
	var place int
	var split chunk.Addr
	for _, addr := range after {
		if i, shared := places[addr]; shared {
			place, split = i+1, chunk.Addr{}
			continue
		}
		base := split
		split = chunk.Addr{}
		if place < len(before) && !kept[place] {
			base, split = before[place], before[place]
			place++
		}
		items = append(items, item{chunk.Chunk{Addr: addr}, chunk.Chunk{Addr: base}})
	}
	return items
}

// Replacement is a chunk, and the one that probably took its place.
type Replacement struct{ Old, New chunk.Addr }

// Replacements lines up the children of two versions of a chunk, as the making of deltas does.
func Replacements(before, after []chunk.Addr) (replaced []Replacement) {
	for _, it := range (&childPairs{before, after}).appendNew(nil) {
		if !it.base.Addr.IsZero() {
			replaced = append(replaced, Replacement{Old: it.base.Addr, New: it.Addr})
		}
	}
	return replaced
}

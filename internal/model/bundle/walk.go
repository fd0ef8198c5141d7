package bundle

import (
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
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
	// Merged is as in reflog.Proposal.
	Merged chunk.Addr
	Fresh  Fresh
	// Old has what Merged and the old targets of Updates reach.
	Old chunk.Getter
	// Lineage may be nil. It returns nil for a chunk that is not new, or whose lineage is not known.
	Lineage func(chunk.Addr) *chunk.Lineage
	// LongRecord lets more fit in a record, for voters that are far from each other.
	LongRecord bool
	// Rush, which may be nil, counts the bundles of records, and says which of them name their leaves.
	Rush *Rush

	// asRecords gives whole chunks their checksums, so that a receiver can store them as they come.
	asRecords bool
}

// item has its Data only if the walk has read it.
type item = patch.Item

// newItem returns a chunk that replaces one other, unless that is zero.
func newItem(addr, replaced chunk.Addr) item {
	it := item{Chunk: chunk.Chunk{Addr: addr}}
	if !replaced.IsZero() {
		it.Sources = []patch.Source{{Chunk: chunk.Chunk{Addr: replaced}}}
	}
	return it
}

// walk yields each new chunk that the targets reach. A chunk comes before its children, so a node that applies the
// entry early soon has the top of the tree. walk finds each chunk's sources from the lists of children: a new target
// replaces the old one, and a new child the one that had its key or its place. So an old target reaches every source.
// A wrong guess costs only bytes.
func (c Commit) walk(ctx context.Context) iter.Seq2[item, error] {
	return c.walkDown(ctx, c.roots(ctx), &childPairs{})
}

// roots returns the targets as a stack.
func (c Commit) roots(ctx context.Context) (todo []item) {
	for _, u := range slices.Backward(c.Updates) {
		if !u.Target.IsZero() {
			todo = append(todo, newItem(u.Target, u.Expect.Target))
		}
	}
	c.addMergedParents(ctx, todo)
	return todo
}

// walkDown is walk from a stack of items. children is scratch space.
func (c Commit) walkDown(ctx context.Context, todo []item, children *childPairs) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		for len(todo) > 0 {
			next := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			fresh, leaf, err := c.Fresh.Mark(ctx, next.Addr)
			if err == nil && fresh && !leaf && !isChildless(&next) {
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
	if err := c.readSources(ctx, parent); err != nil {
		return nil, err
	}
	waiting := len(todo)
	if todo, err = c.appendChildren(ctx, todo, parent, children); err != nil {
		return nil, err
	}
	slices.Reverse(todo[waiting:])
	return todo, nil
}

func isChildless(it *item) bool { return it.Lineage != nil && !it.Lineage.HasChildren }

// appendChildren goes by lineages as far as it can, and otherwise by the lists of children.
func (c Commit) appendChildren(
	ctx context.Context, items []item, parent *item, children *childPairs,
) (_ []item, err error) {
	if c.Lineage == nil {
		return children.appendPaired(items, c.Format, parent)
	}
	old, waiting := &children.ancestry, len(items)
	if err := old.list(c, parent.Sources); err != nil {
		return nil, err
	} else if all, ok := old.appendNew(items, parent, children.after); ok {
		return all, nil
	}
	items, err = children.appendPaired(items, c.Format, parent)
	for i := waiting; err == nil && i < len(items) && len(parent.Sources) > 0; i++ {
		if lineage := c.Lineage(items[i].Addr); lineage != nil {
			err = old.improve(ctx, c, parent, &items[i], lineage.Level)
		}
	}
	return items, err
}

// readSources drops any that are gone. The ref has then moved on, so the proposal will be refused anyway.
func (c Commit) readSources(ctx context.Context, it *item) (err error) {
	found := it.Sources[:0]
	for _, source := range it.Sources {
		if source.Data, err = c.Old.Get(ctx, source.Addr); err == nil {
			found = append(found, source)
		} else if !chunk.IsMissing(err) {
			return err
		}
	}
	it.Sources = found
	return nil
}

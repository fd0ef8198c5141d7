package bundle

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// History is the commits that Wants reach and Haves do not, oldest first, each as an edit of its first parent.
type History struct {
	Format       chunk.Format
	Wants, Haves []chunk.Addr
	// Stored is a store in which every chunk counts as new until it is marked. Wants and Haves that it
	// lacks are ignored.
	Stored Fresh
}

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
			var data []byte
			fresh, _, err := h.Stored.Mark(ctx, next.addr)
			if fresh {
				data, err = h.Stored.Get(ctx, next.addr)
			}
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(item{}, err)
				return
			} else if !fresh {
				continue
			}
			parents := h.Format.Parents(data)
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

// Version is a chunk, together with the earlier chunks that it probably replaces.
type Version struct{ it item }

// Addr is the chunk's address.
func (v Version) Addr() chunk.Addr { return v.it.Addr }

// Commits marks all commits that Haves reach. It then marks and yields the root chunks of the history.
func (h History) Commits(ctx context.Context) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for _, err := range h.commits(ctx, h.Haves) {
			if err != nil {
				yield(Version{}, err)
				return
			}
		}
		for root, err := range h.commits(ctx, h.Wants) {
			if !yield(Version{root}, err) {
				return
			}
		}
	}
}

// Comparer finds what versions add to the chunks that they replace, for one goroutine.
type Comparer struct {
	commit   Commit
	children childPairs
	items    []item
	versions []Version
}

// NewComparer returns a Comparer that only reads from stored, and never marks.
func NewComparer(format chunk.Format, stored Fresh) *Comparer {
	return &Comparer{commit: Commit{Format: format, Fresh: stored, Old: stored}}
}

// NewChildren returns the children of v that the chunks which it replaces lack, the last first. The result is valid
// until the next call.
func (c *Comparer) NewChildren(ctx context.Context, v Version) (_ []Version, err error) {
	c.items, err = c.commit.descend(ctx, c.items[:0], &v.it, &c.children)
	c.versions = c.versions[:0]
	for _, it := range c.items {
		c.versions = append(c.versions, Version{it})
	}
	return c.versions, err
}

// HasBase reports whether the chunk is thought to replace another.
func (v Version) HasBase() bool { return !v.it.base.Addr.IsZero() }

// Read returns the chunk of v, and the one that it is most likely an edit of. That is zero if there is none.
func (c *Comparer) Read(ctx context.Context, v Version) (edited, base chunk.Chunk, err error) {
	if err := c.commit.readBase(ctx, &v.it); err != nil || v.it.base.Data == nil {
		return edited, base, err
	}
	v.it.Data, err = c.commit.Fresh.Get(ctx, v.it.Addr)
	return v.it.Chunk, v.it.base, err
}

// Replacements calls visit with each chunk that is probably an edit of an earlier one, oldest first.
func (h History) Replacements(ctx context.Context, visit func(Replacement) error) error {
	c := NewComparer(h.Format, h.Stored)
	report := func(it item, err error) error {
		if err = cmp.Or(err, ctx.Err()); err != nil || it.base.Addr.IsZero() {
			return err
		}
		return visit(Replacement{Old: it.base.Addr, New: it.Addr})
	}
	for root, err := range h.Commits(ctx) {
		var below []item
		if err == nil {
			below, err = c.commit.descend(ctx, nil, &root.it, &c.children)
		}
		if err := report(root.it, err); err != nil {
			return err
		}
		for it, err := range c.commit.walkDown(ctx, below, &c.children) {
			if err := report(it, err); err != nil {
				return err
			}
		}
	}
	return nil
}

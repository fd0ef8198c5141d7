package commit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Log yields the heads and all their ancestors once each, in Dolt's order: the highest first, then the latest.
// It holds only the frontier of the walk.
func Log(ctx context.Context, chunks chunk.Getter, heads ...*Commit) iter.Seq2[*Commit, error] {
	return LogExcept(ctx, tree.Source{Chunks: chunks}, heads, nil)
}

// LogExcept is Log without the excluded commits and their ancestors. It costs what it yields, however long the rest is.
func LogExcept(ctx context.Context, source tree.Source, heads, excluded []*Commit) iter.Seq2[*Commit, error] {
	return walk(ctx, source, heads, excluded, stay, &parentLoader{source: source})
}

func stay(c *Commit) (*Commit, error) { return c, nil }

// loader gives a walk a parent of child. The walk will also go on from the commits in others.
type loader interface {
	load(ctx context.Context, child *Commit, addr chunk.Addr, others frontier) (*Commit, error)
}

// walk is LogExcept. If leap gives another commit for one that it meets, it goes on from there instead.
func walk(
	ctx context.Context, source tree.Source, heads, excluded []*Commit, leap func(*Commit) (*Commit, error),
	parents loader,
) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		var waiting frontier
		for _, head := range heads {
			waiting = waiting.with(head)
		}
		for len(waiting) > 0 {
			c := waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
			if covered, err := isAncestorOfAny(ctx, source, c, excluded); err != nil {
				yield(nil, err)
				return
			} else if covered {
				continue
			}
			if further, err := leap(c); err != nil {
				yield(nil, err)
				return
			} else if further != c {
				waiting = waiting.with(further)
				continue
			}
			if !yield(c, nil) {
				return
			}
			for _, addr := range c.Parents {
				parent, err := parents.load(ctx, c, addr, waiting)
				if err == nil && parent.Height >= c.Height {
					err = fmt.Errorf("%w: commit %s is not higher than its parent", serial.ErrMalformed, c.Addr)
				}
				if err != nil {
					yield(nil, err)
					return
				}
				waiting = waiting.with(parent)
			}
		}
	}
}

// InLogOrder sorts a few commits as Log would yield them.
func InLogOrder(commits iter.Seq2[*Commit, error]) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		var sorted frontier
		for c, err := range commits {
			if err != nil {
				yield(nil, err)
				return
			}
			sorted = sorted.with(c)
		}
		for _, c := range slices.Backward(sorted) {
			if !yield(c, nil) {
				return
			}
		}
	}
}

func isAncestorOfAny(ctx context.Context, source tree.Source, c *Commit, descendants []*Commit) (bool, error) {
	for _, descendant := range descendants {
		if found, err := IsAncestor(ctx, source, c, descendant); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// frontier is a sorted set with the next commit last. All children of a commit leave before it, so none comes back.
type frontier []*Commit

func (f frontier) with(c *Commit) frontier {
	i, present := slices.BinarySearchFunc(f, c, func(a, b *Commit) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), a.Author.Time.Compare(b.Author.Time),
			bytes.Compare(a.Addr[:], b.Addr[:]))
	})
	if present {
		return f
	}
	return slices.Insert(f, i, c)
}

package tree

import (
	"context"
	"errors"
	"unique"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// The writers of some trees disagree on where certain keys belong, and a tree does not say who wrote it. Searches,
// edits and diffs need the Layout's order, so they go through SortedFor:
//
//  1. They first run on the stored tree, warily. If no node that they read has an odd key or is out of order, they
//     have done what they would under any writer's order. So a tree of ordinary keys is never read whole.
//  2. Otherwise all of the tree is checked. Nodes remember that, so a later version costs only what has changed.
//  3. A tree that is out of order gives way to a sorted copy in memory, which its first edit stores.

// Doubt describes the keys of such a tree.
type Doubt struct {
	// IsOdd is false for a key on whose place all writers agree.
	IsOdd func(key []byte) bool
	// Order is the same for layouts that sort and judge keys alike.
	Order unique.Handle[string]
	// Name is the same for the versions of one tree, and says in an error which it is.
	Name string
}

// Doubting returns the layout for trees that may have been written in another order.
func (l Layout) Doubting(doubt *Doubt) Layout {
	l.doubt = doubt
	return l
}

// IsOdd reports whether a tree may have the key elsewhere than in its place.
func (l Layout) IsOdd(key []byte) bool { return l.doubt != nil && l.doubt.IsOdd(key) }

// errUnsure ends a wary read.
var errUnsure = errors.New("the order of the tree must be checked")

// verdict is what is known of a node under one order. It is immutable.
type verdict struct {
	order unique.Handle[string]
	// rising and ordinary are about the node's own keys.
	rising, ordinary bool
	// checked says that sorted is known, which is about all keys under the node. Then first is the first of those.
	checked, sorted bool
	first           []byte
}

// judge looks at the node's own keys.
func (l *Layout) judge(ctx context.Context, n *Node) (*verdict, error) {
	if known := n.verdict.Load(); known != nil && known.order == l.doubt.Order {
		return known, nil
	}
	v := &verdict{order: l.doubt.Order, rising: true, ordinary: true}
	for i := 0; i < n.count && v.rising; i++ {
		v.ordinary = v.ordinary && !l.doubt.IsOdd(n.keys.at(i))
		if i == 0 {
			continue
		}
		order, err := l.compare(ctx, n.keys.at(i-1), n.keys.at(i))
		if err != nil {
			return nil, err
		}
		v.rising = order < 0
	}
	if v.checked, v.sorted = n.level == 0 || !v.rising, v.rising; n.level == 0 && n.count > 0 {
		v.first = n.keys.at(0)
	}
	n.verdict.Store(v)
	return v, nil
}

// admit ends a wary read at a node that proves nothing.
func (l *Layout) admit(ctx context.Context, n *Node) error {
	v, err := l.judge(ctx, n)
	if err == nil && (!v.rising || !v.ordinary) {
		return errUnsure
	}
	return err
}

// check looks at all keys under a node.
func (t Tree) check(ctx context.Context, n *Node) (*verdict, error) {
	own, err := t.Layout.judge(ctx, n)
	if err != nil || own.checked {
		return own, err
	}
	if err := t.Source.prefetchUnchecked(ctx, n); err != nil {
		return nil, err
	}
	v := *own
	for i := 0; i < n.count && v.sorted; i++ {
		child, err := t.Source.child(ctx, n, i)
		if err != nil {
			return nil, err
		}
		under, err := t.check(ctx, child)
		if err != nil {
			return nil, err
		}
		if v.sorted = under.sorted; i == 0 {
			v.first = append([]byte(nil), under.first...) // so that the leaf can leave memory
		} else if v.sorted {
			order, err := t.Layout.compare(ctx, n.keys.at(i-1), under.first)
			if err != nil {
				return nil, err
			}
			v.sorted = order < 0
		}
	}
	v.checked = true
	n.verdict.Store(&v)
	return &v, nil
}

// prefetchUnchecked sends for the leaves under a node of one of the two levels above them, if they may be on another node.
// It passes over the children that have been checked, whose leaves a check does not read again.
func (s Source) prefetchUnchecked(ctx context.Context, n *Node) error {
	remote := chunk.Cold(s.Chunks)
	if remote == nil || n.level == 0 || n.level > 2 {
		return nil
	}
	_, err := chunk.Prefetch(ctx, remote, childrenOf(n), func(ctx context.Context, at subtree) error {
		child, err := s.child(ctx, n, at.index)
		if err != nil {
			return err
		} else if known := child.verdict.Load(); child.level == 0 || known != nil && known.checked {
			return nil
		}
		return s.readAll(ctx, child)
	})
	return err
}

// sorted returns t if all its keys are in order, and otherwise a copy in which they are.
func (t Tree) sorted(ctx context.Context) (Tree, error) {
	if t.Layout.doubt == nil {
		return t, nil
	}
	whole := t
	whole.Source = t.Source.Lasting()
	if v, err := whole.check(ctx, t.Root); err != nil || v.sorted {
		return t, err
	}
	return whole.sortedCopy(ctx)
}

// SortedFor runs reads on a tree that has the entries of t, and is in order as far as they go. It returns that tree, on
// which they may be repeated. They may fail halfway and be run again, and must pass on the errors that they get.
func (t Tree) SortedFor(ctx context.Context, reads func(Tree) error) (Tree, error) {
	if t.Layout.doubt == nil {
		return t, reads(t)
	}
	wary, err := t.warily(ctx)
	if err == nil {
		err = reads(wary)
	}
	if !errors.Is(err, errUnsure) {
		return t, err
	}
	if t, err = t.sorted(ctx); err != nil {
		return t, err
	}
	return t, reads(t)
}

func (t Tree) warily(ctx context.Context) (Tree, error) {
	if t.Layout.doubt == nil {
		return t, nil
	}
	layout := t.Layout
	t.Source.wary = &layout
	return t, layout.admit(ctx, t.Root)
}

// WillSeek precedes, in the reads of SortedFor, a Seek for the fields of a key. Find and an Editor need none.
func (t Tree) WillSeek(key []byte) error {
	if t.Source.wary != nil && t.Layout.IsOdd(key) {
		return errUnsure
	}
	return nil
}

// WillScan stands, in the reads of SortedFor, for a later scan of a range.
func (t Tree) WillScan(ctx context.Context, within Range) error {
	// A scan may stop early, so looking far ahead for each would soon cost more than one check of the tree.
	const maxLeaves = 32
	if t.Source.wary == nil {
		return nil
	}
	c, err := t.Seek(ctx, func(key []byte) (bool, error) { return within(key) >= 0, nil })
	for leaves := 0; err == nil && c.Valid(); leaves++ {
		if c.leaf.index = c.leaf.node.count - 1; within(c.Key()) > 0 {
			break
		} else if leaves == maxLeaves {
			return errUnsure
		}
		if ahead := c.ReadAhead(false); ahead != nil {
			ahead.Outside = func(key []byte) bool { return within(key) > 0 }
		}
		err = c.Next(ctx)
	}
	return err
}

// sortedForDiff is SortedFor for a Differ. Whether it gives copies depends only on the two trees, so a Progress means
// the same on every node.
func sortedForDiff(ctx context.Context, from, to Tree, likeness Likeness) (_, _ Tree, err error) {
	if likeness == Unrelated || from.Layout.doubt == nil && to.Layout.doubt == nil {
		return from, to, nil
	}
	if likeness == SameEntries {
		if err := diffWarily(ctx, from, to); !errors.Is(err, errUnsure) {
			return from, to, err
		}
	}
	if from, err = from.sorted(ctx); err == nil {
		to, err = to.sorted(ctx)
	}
	return from, to, err
}

func diffWarily(ctx context.Context, from, to Tree) (err error) {
	const maxDifferences = 4096 // as maxLeaves in WillScan
	if from, err = from.warily(ctx); err != nil {
		return err
	}
	if to, err = to.warily(ctx); err != nil {
		return err
	}
	d := newDiffer(from, to)
	for range maxDifferences {
		if _, found, err := d.Next(ctx); !found {
			return err
		}
	}
	return errUnsure
}

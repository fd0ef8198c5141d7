package tree

import (
	"bytes"
	"context"
	"sync"
	"unique"

	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// The writers of some trees disagree on where certain keys belong, and a tree does not say who wrote it. One that writes
// to another's tree can misplace any key, and leave no sign on the way to that key's place. Searches, edits and diffs need
// the Layout's order, so they go through Sorted:
//
//  1. All of the tree is checked. The verdicts are kept by address, so a later version costs only what has changed.
//     A Notebook keeps the good ones across starts.
//  2. A tree that is out of order gives way to a sorted copy in memory, which its first edit stores.

// Doubt describes such a tree.
type Doubt struct {
	// Order is the same for layouts that sort keys alike.
	Order unique.Handle[string]
	// Name is the same for the versions of one tree, and says in an error which it is.
	Name string
}

// Doubting returns the layout for trees that may have been written in another order.
func (l Layout) Doubting(doubt *Doubt) Layout {
	l.doubt = doubt
	return l
}

// verdict is what is known of the keys under a node, in one order. It is immutable.
type verdict struct {
	order  unique.Handle[string]
	sorted bool
	// first is a copy of the first of them.
	first []byte
}

// findings outlast their nodes, so that a tree which is larger than the Cache is not read again for each version.
// Inner nodes have a part of their own, which the leaves of one check cannot fill.
type findings[T any] struct {
	inner, leaves func() *addrcache.Cache[T]
}

// newFindings takes no memory until a tree is checked.
func newFindings[T any](cacheBytes int64, usualSize int, size func(T) int) findings[T] {
	const minBytes = 4 << 20
	part := func() *addrcache.Cache[T] { return addrcache.New(max(cacheBytes/32, minBytes), usualSize, size) }
	return findings[T]{sync.OnceValue(part), sync.OnceValue(part)}
}

// under has those of a node's children.
func (f findings[T]) under(parent *Node) *addrcache.Cache[T] {
	if parent.level == 1 {
		return f.leaves()
	}
	return f.inner()
}

// Sorted returns t if all its keys are in order, and otherwise a copy in which they are. A tree in Doubt needs a Cache.
func (t Tree) Sorted(ctx context.Context) (Tree, error) {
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

// check looks at all keys under a node.
func (t Tree) check(ctx context.Context, n *Node) (*verdict, error) {
	if known := n.verdict.Load(); known != nil && known.order == t.Layout.doubt.Order {
		return known, nil
	}
	isKnown := func(i int) bool { return t.knownChild(n, i) != nil || t.isNotedAsSorted(n, i) }
	if err := t.Source.prefetchLeaves(ctx, n, isKnown); err != nil {
		return nil, err
	}
	v := &verdict{order: t.Layout.doubt.Order, sorted: true}
	for i := 0; i < n.count && v.sorted; i++ {
		first := n.keys.at(i)
		if n.level > 0 {
			under, err := t.checkChild(ctx, n, i)
			if err != nil {
				return nil, err
			}
			v.sorted, first = under.sorted, under.first
		}
		if i == 0 {
			v.first = bytes.Clone(first)
		} else if v.sorted {
			order, err := t.Layout.compare(ctx, n.keys.at(i-1), first)
			if err != nil {
				return nil, err
			}
			v.sorted = order < 0
		}
	}
	n.verdict.Store(v)
	return v, nil
}

func (t Tree) checkChild(ctx context.Context, parent *Node, i int) (*verdict, error) {
	if known := t.knownChild(parent, i); known != nil {
		return known, nil
	}
	child, err := t.Source.child(ctx, parent, i)
	if err != nil {
		return nil, err
	}
	judge, isNoted := t.check, t.isNotedAsSorted(parent, i)
	if isNoted {
		judge = t.takeAsSorted
	}
	v, err := judge(ctx, child)
	if err != nil {
		return nil, err
	}
	t.Source.Cache.verdicts.under(parent).Set(chunk.Addr(parent.values.at(i)), v)
	if v.sorted && !isNoted {
		t.Source.Cache.notebook.note(t.Layout.doubt.question(), parent, i, 0)
	}
	return v, nil
}

func (d *Doubt) question() question { return question{'o', d.Order.Value()} }

func (t Tree) isNotedAsSorted(parent *Node, i int) bool {
	_, found := t.Source.Cache.notebook.recall(t.Layout.doubt.question(), parent, i)
	return found
}

// takeAsSorted is check for a node that has passed it before. It reads only the way to the first key.
func (t Tree) takeAsSorted(ctx context.Context, n *Node) (_ *verdict, err error) {
	for n.level > 0 && n.count > 0 {
		if n, err = t.Source.child(ctx, n, 0); err != nil {
			return nil, err
		}
	}
	v := &verdict{order: t.Layout.doubt.Order, sorted: true}
	if n.count > 0 {
		v.first = bytes.Clone(n.keys.at(0))
	}
	return v, nil
}

// knownChild returns nil for one that must be read.
func (t Tree) knownChild(parent *Node, i int) *verdict {
	known, found := t.Source.Cache.verdicts.under(parent).Get(chunk.Addr(parent.values.at(i)))
	if !found || known.order != t.Layout.doubt.Order {
		return nil
	}
	return known
}

// prefetchLeaves sends for the leaves under a node of one of the two levels above them, if they may be on another node.
// It passes over the children that are known, and so will not be read.
func (s Source) prefetchLeaves(ctx context.Context, n *Node, isKnown func(child int) bool) error {
	remote := chunk.Cold(s.Chunks)
	if remote == nil || n.level == 0 || n.level > 2 {
		return nil
	}
	_, err := chunk.Prefetch(ctx, remote, childrenOf(n), func(ctx context.Context, at subtree) error {
		if isKnown(at.index) {
			return nil
		}
		child, err := s.child(ctx, n, at.index)
		if err != nil || child.level == 0 {
			return err
		}
		return s.readAll(ctx, child)
	})
	return err
}

// sortedForDiff is Sorted for a Differ. Whether it gives copies depends only on the two trees, so a Progress means the same
// on every node.
func sortedForDiff(ctx context.Context, from, to Tree, likeness Likeness) (_, _ Tree, err error) {
	if likeness == Unrelated || likeness == SameEntries && bytes.Equal(from.Root.data, to.Root.data) {
		return from, to, nil
	}
	if from, err = from.Sorted(ctx); err == nil {
		to, err = to.Sorted(ctx)
	}
	return from, to, err
}

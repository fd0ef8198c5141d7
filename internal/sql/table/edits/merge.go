package edits

import (
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Merge joins the changes that two settled maps have made to a third. It fails with tree.ErrOverlap if both changed one
// entry, or both added a value of a unique index. Such an index must be one for which FindsRivals holds.
func Merge(ctx context.Context, storage *Storage, index *layout.Index, base, ours, theirs Map) (tree.Tree, error) {
	var trees [3]tree.Tree
	for i, m := range []Map{base, ours, theirs} {
		var err error
		if trees[i], err = m.Sorted(ctx, storage, index); err != nil {
			return tree.Tree{}, err
		}
	}
	if index.Unique && !index.Primary {
		if err := refuseRivals(ctx, storage, index, trees[0], [2]tree.Tree(trees[1:])); err != nil {
			return tree.Tree{}, err
		}
	}
	return tree.Merge(ctx, storage.Out, trees[0], trees[1], trees[2])
}

// FindsRivals reports whether the entries that a unique index may not have together are just those that its order finds
// equal in the identifying fields.
func FindsRivals(index *layout.Index) bool {
	return !index.HasPrefix && !index.HasLargeField && !MayHaveTwins(index)
}

// refuseRivals looks for the values that each side has added in the other. One that both have added is among the changes
// of either, so it ends with the side that has fewer.
func refuseRivals(ctx context.Context, storage *Storage, index *layout.Index, base tree.Tree, sides [2]tree.Tree) error {
	ours, ourErr := tree.NewDiffer(ctx, base, sides[0])
	theirs, theirErr := tree.NewDiffer(ctx, base, sides[1])
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return err
	}
	for differs, side := [...]*tree.Differ{ours, theirs}, 0; ; side = 1 - side {
		difference, found, err := differs[side].Next(ctx)
		if !found {
			return err
		}
		key := difference.To.Key
		if key == nil || index.HasNull(key) {
			continue
		}
		if isNew, err := hasNewHolder(ctx, storage, index, base, sides[1-side], key); isNew || err != nil {
			return cmp.Or(err, tree.ErrOverlap)
		}
	}
}

// hasNewHolder reports whether a side has an entry with the identifying fields of key, which base lacks.
func hasNewHolder(ctx context.Context, storage *Storage, index *layout.Index, base, side tree.Tree, key []byte) (bool, error) {
	place := func(stored []byte) (int, error) {
		return index.CompareLeading(ctx, storage, identifying(index), stored, key)
	}
	cursor, err := side.Seek(ctx, func(stored []byte) (bool, error) {
		order, err := place(stored)
		return order >= 0, err
	})
	for ; err == nil && cursor.Valid(); err = cursor.Next(ctx) {
		if order, err := place(cursor.Key()); order != 0 || err != nil {
			return false, err
		}
		if _, isOld, err := base.Get(ctx, cursor.Key()); !isOld {
			return true, err
		}
	}
	return false, err
}

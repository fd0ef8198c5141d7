package edits

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// EditsSince returns how many edits are pending, and whether those are all that tells the map from a settled one.
func (m Map) EditsSince(base Map) (count int, allPending bool) {
	return m.count(), m.addr == base.addr && (!m.addr.IsZero() || bytes.Equal(m.StoredRoot(), base.StoredRoot()))
}

// EditedKeys yields the keys of the pending edits, while yield reports true. A key is valid only during that call.
func (m Map) EditedKeys(ctx context.Context, yield func(tuple.Tuple) bool) error {
	err := m.each(ctx, nil, nil, func(_ []byte, edit tree.Edit) error {
		if !yield(edit.Key) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

var errEnough = errors.New("no more keys are wanted")

// Onto returns a settled map with the pending edits of this one.
func (m Map) Onto(head Map) Map {
	head.pending, head.unplain = m.pending, m.unplain
	return head
}

// Meets reports whether another version of a unique index differs from the map's tree at the key of a pending edit.
// It costs in proportion to the edits, or to the differences if those are fewer.
func (m Map) Meets(ctx context.Context, storage *Storage, index *layout.Index, head Map) (bool, error) {
	const worthADiff = 16
	count := m.count()
	if count < worthADiff {
		return m.meetsBySearch(ctx, storage, index, head)
	}
	before, beforeErr := m.Sorted(ctx, storage, index)
	after, afterErr := head.Sorted(ctx, storage, index)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return false, err
	}
	var sortKey []byte
	for difference, err := range tree.Diff(ctx, before, after) {
		if err != nil {
			return false, err
		} else if count--; count < 0 {
			return m.meetsBySearch(ctx, storage, index, head)
		}
		sortKey = index.Order[:identifying(index)].AppendSortKey(sortKey[:0], difference.Key())
		if _, found, err := m.find(sortKey); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

func (m Map) meetsBySearch(ctx context.Context, storage *Storage, index *layout.Index, head Map) (bool, error) {
	return m.differsFrom(ctx, storage, index,
		func(edit tree.Edit) (layout.Row, error) { return head.findSettled(ctx, storage, index, edit.Key) })
}

// Differs reports whether the pending edits would change the tree of a primary index.
func (m Map) Differs(ctx context.Context, storage *Storage, index *layout.Index) (bool, error) {
	return m.differsFrom(ctx, storage, index, func(edit tree.Edit) (layout.Row, error) { return rowAfter(edit), nil })
}

var errDiffers = errors.New("an entry differs")

// differsFrom reports whether, for the key of some pending edit, the tree has another entry than other gives.
func (m Map) differsFrom(
	ctx context.Context, storage *Storage, index *layout.Index, other func(tree.Edit) (layout.Row, error),
) (bool, error) {
	err := m.each(ctx, nil, nil, func(_ []byte, edit tree.Edit) error {
		was, wasErr := m.findSettled(ctx, storage, index, edit.Key)
		is, isErr := other(edit)
		if err := cmp.Or(wasErr, isErr); err != nil || bytes.Equal(was.Key, is.Key) && bytes.Equal(was.Value, is.Value) {
			return err
		}
		return errDiffers
	})
	if errors.Is(err, errDiffers) {
		return true, nil
	}
	return false, err
}

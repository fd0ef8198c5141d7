package edits

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// respeltBatchBytes bounds the entries that wait in memory while a tree is written again.
const respeltBatchBytes = 16 << 20

// respelt writes a tree again if some of its keys have an earlier release's spelling, and otherwise returns it. The table's next
// write thus stores the new one. What is known of each subtree is kept, so a later version costs only what has changed.
func respelt(ctx context.Context, storage *Storage, index *layout.Index, stored tree.Tree) (tree.Tree, error) {
	id := []byte("respelt")
	for _, field := range index.Fields {
		id = fmt.Append(id, field.IsUnmarked)
	}
	outdated, err := stored.Sum(ctx, tree.Measure{
		ID: serial.Format{}.Hash(id), Of: func(entry tree.Entry) ([]byte, error) { return index.Respelt(entry.Key), nil },
	})
	if outdated == 0 || err != nil {
		return stored, err
	}
	// They are sorted again, since Dolt may have put some of its own after them.
	w := NewWriter(storage, index, Map{}, respeltBatchBytes)
	for entry, err := range stored.All(ctx) {
		if err == nil {
			if key := index.Respelt(entry.Key); key != nil {
				entry.Key = key
			}
			err = w.Put(ctx, entry.Key, entry.Value)
		}
		if err != nil {
			w.Abandon()
			return stored, err
		}
	}
	entries, err := w.Finish()
	if err == nil {
		entries, err = entries.Settle(ctx, storage, index)
	}
	if err != nil {
		return stored, err
	}
	return entries.Tree(ctx, storage, index)
}

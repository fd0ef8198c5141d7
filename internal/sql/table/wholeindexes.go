package table

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Two kinds of stored index are not searched, and are built again from the rows by the table's next write:
//   - Dolt's merge, and so a plain pull, can leave a unique index without the rows that have a NULL in it.
//   - An earlier release has spelt its TEXT keys otherwise. Dolt finds none of those, and leaves them when it removes their rows.

// noteMiscountedIndexes finds those that two roots give away. It takes a version that has just been loaded or stored.
func (c *Contents) noteMiscountedIndexes(ctx context.Context, source tree.Source) error {
	var miscounted []int
	for i, index := range c.Layout.Indexes {
		mayBeShort, mayBeHaunted := c.Layout.MayBeShort(index), index.HasUnmarked && !c.Layout.Keyless
		if !mayBeShort && !mayBeHaunted {
			continue
		}
		entries, err := c.Maps[1+i].Unchecked(ctx, &edits.Storage{Source: source}, index)
		if err != nil {
			return err
		} else if mayBeShort && entries.Count() < c.Count || mayBeHaunted && entries.Count() != c.Count {
			miscounted = append(miscounted, i)
		}
	}
	if miscounted != nil {
		c.Layout = c.Layout.WithIndexesToBuild(miscounted)
	}
	return nil
}

// WithWholeIndexes gives a version of the named table that may be edited. That is nearly always the one that it was given.
func (r *Root) WithWholeIndexes(ctx *sql.Context, name string, table *Contents) (*Contents, error) {
	var outdated []int
	for i, index := range table.Layout.Indexes {
		if m := table.Maps[1+i]; index.HasUnmarked && !index.NeedsBuilding && m.Pending() == 0 {
			if found, err := hasEarlierSpelling(ctx, &r.Storage, index, m); err != nil {
				return nil, err
			} else if found {
				outdated = append(outdated, i)
			}
		}
	}
	if outdated != nil {
		table = table.Copy()
		table.Layout = table.Layout.WithIndexesToBuild(outdated)
	}
	if table.Layout.Whole == nil {
		return table, nil
	}
	return r.Reindexed(ctx, name, table, table.Layout.Whole)
}

// hasEarlierSpelling keeps what it learns of each subtree, so a later version costs only what has changed.
func hasEarlierSpelling(ctx context.Context, storage *edits.Storage, index *layout.Index, m edits.Map) (bool, error) {
	entries, err := m.Unchecked(ctx, storage, index)
	if err != nil {
		return false, err
	}
	id := []byte("earlier spelling")
	for _, field := range index.Fields {
		id = fmt.Append(id, field.IsUnmarked)
	}
	sum, err := entries.Sum(ctx, tree.Measure{ID: serial.Format{}.Hash(id), Of: func(entry tree.Entry) ([]byte, error) {
		if index.HasEarlierSpelling(entry.Key) {
			return entry.Key, nil
		}
		return nil, nil
	}})
	return sum != 0, err
}

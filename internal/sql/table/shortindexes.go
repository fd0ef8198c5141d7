package table

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// Dolt's merge, and so a plain pull, can leave a unique index without the rows that have a NULL in it. Such an index has fewer
// entries than the table has rows. It is not searched, and the table's next write makes it again.

// noteShortIndexes takes a version that has just been loaded or stored.
func (c *Contents) noteShortIndexes(ctx context.Context, source tree.Source) error {
	var short []int
	for i, index := range c.Layout.Indexes {
		if c.Layout.MayBeShort(index) {
			entries, err := c.Maps[1+i].Unchecked(ctx, &edits.Storage{Source: source}, index)
			if err != nil {
				return err
			} else if entries.Count() < c.Count {
				short = append(short, i)
			}
		}
	}
	if short != nil {
		c.Layout = c.Layout.WithShortIndexes(short)
	}
	return nil
}

func (t *Table) completeIndexes(ctx *sql.Context, table *Contents) (*Contents, error) {
	whole, err := t.reindexed(ctx, table, table.Layout.Whole)
	if err == nil {
		t.Root.Set(t.name, whole)
	}
	return whole, err
}

package table

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// indexBuilder makes the entries of a new index. Each core sorts those of a share of the rows.
type indexBuilder struct {
	name    string
	storage *edits.Storage
	table   *Contents
	index   *layout.Index
	rows    tree.Tree
	shares  int
}

// buildIndex also settles the rows of table, which is the version being made.
func (t *Table) buildIndex(ctx *sql.Context, table *Contents, index *layout.Index) (_ edits.Map, err error) {
	const worthAShare = 4096
	storage := &t.Root.Storage
	t.Root.protectRead(t.name, table.Layout, table.Layout.Primary, []Span{NewSpan(nil)})
	if table.Maps[0], err = table.Maps[0].Settle(ctx, storage, table.Layout.Primary); err != nil {
		return edits.Map{}, err
	}
	b := indexBuilder{name: t.name, storage: storage, table: table, index: index, shares: 1}
	if b.rows, err = table.Maps[0].Tree(ctx, storage, table.Layout.Primary); err != nil {
		return edits.Map{}, err
	}
	if !table.Layout.HasVirtual { // whose expressions may use the session
		b.shares = max(min(int(b.rows.Count()/worthAShare), parallel.BulkWays()), 1)
	}
	entries, err := edits.Build(ctx, storage, index, maxBatchesPending*t.Root.Store.EditMemory, b.shares,
		func(share int, put edits.Put) error { return b.putEntries(ctx, share, put) })
	if err != nil || !index.Unique {
		return entries, err
	}
	return entries, b.checkUnique(ctx, entries)
}

func (b *indexBuilder) putEntries(ctx *sql.Context, share int, put edits.Put) error {
	l := b.table.Layout
	coder, value := coding.NewCoder(l, b.name, b.storage), NoValue()
	var key tuple.Tuple
	first, end := b.shareOf(share)
	return EachEntry(ctx, b.rows, first, end, func(row layout.Row) (err error) {
		if err := row.Check(); err != nil {
			return err
		}
		if key, err = coder.IndexKey(ctx, b.index, row, key); err != nil {
			return err
		}
		if b.index.Unique && l.Keyless && tuple.Copies(row.Value) > 1 && !b.index.HasNull(key) {
			return b.duplicate(ctx, key)
		}
		return put(key, value)
	})
}

// shareOf gives a range of the numbers of the rows, or of their entries.
func (b *indexBuilder) shareOf(share int) (first, end uint64) {
	count, shares := b.rows.Count(), uint64(b.shares)
	return count * uint64(share) / shares, count * uint64(share+1) / shares
}

// checkUnique reports the lowest key that two rows have. In the finished index they are neighbours.
func (b *indexBuilder) checkUnique(ctx *sql.Context, entries edits.Map) error {
	sorted, err := entries.Tree(ctx, b.storage, b.index)
	if err != nil {
		return err
	}
	errs := make([]error, b.shares)
	err = parallel.EachInBulk(b.shares, func(share int) error {
		var previous tuple.Tuple
		first, end := b.shareOf(share)
		errs[share] = EachEntry(ctx, sorted, max(first, 1)-1, end, func(entry layout.Row) error {
			if previous != nil && !b.index.HasNull(previous) &&
				b.index.Order[:len(b.index.Declared)].Compare(previous, entry.Key) == 0 {
				return b.duplicate(ctx, previous)
			}
			previous = append(previous[:0], entry.Key...)
			return nil
		})
		return nil
	})
	if err := cmp.Or(err, cmp.Or(errs...)); err != nil || !edits.MayHaveTwins(b.index) {
		return err
	}
	return b.checkTwins(ctx, entries, sorted)
}

// checkTwins reports keys that are equal but spelt otherwise. Those need not be neighbours.
func (b *indexBuilder) checkTwins(ctx *sql.Context, entries edits.Map, sorted tree.Tree) error {
	finder := edits.NewWriter(b.storage, b.index, entries, 0)
	defer finder.Abandon()
	return EachEntry(ctx, sorted, 0, sorted.Count(), func(entry layout.Row) error {
		if b.index.HasNull(entry.Key) || edits.IsPlain(b.index, entry.Key) {
			return nil
		}
		twin, err := finder.FindTwin(ctx, entry.Key, nil)
		if twin.Exists() {
			return b.duplicate(ctx, twin.Key)
		}
		return err
	})
}

func (b *indexBuilder) duplicate(ctx *sql.Context, entry tuple.Tuple) error {
	l := b.table.Layout
	row, err := b.table.Maps[0].Find(ctx, b.storage, l.Primary, b.index.AppendRowKey(nil, entry))
	if err != nil {
		return err
	}
	return errDuplicate(ctx, coding.NewCoder(l, b.name, b.storage), l, b.index, row)
}

// EachEntry visits the entries with the numbers from first to end, without filling the cache. Each is valid only
// during its visit.
func EachEntry(ctx *sql.Context, t tree.Tree, first, end uint64, visit func(layout.Row) error) error {
	const betweenResets = 512
	t.Source.Scratch = new(tree.Scratch)
	defer t.Source.Scratch.Reset()
	var cursor *tree.Cursor
	for i := first; i < end; i++ {
		var err error
		if (i-first)%betweenResets == 0 {
			t.Source.Scratch.Reset()
			cursor, err = t.SeekOrdinal(ctx, i)
		} else {
			err = cursor.Next(ctx)
		}
		if err != nil {
			return err
		}
		if err := visit(layout.Row{Key: cursor.Key(), Value: cursor.Value()}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// EachRow visits the stored rows of a version in order.
func (r *Root) EachRow(ctx *sql.Context, table *Contents, visit func(layout.Row) error) error {
	rows, err := table.Maps[0].Tree(ctx, &r.Storage, table.Layout.Primary)
	if err != nil {
		return err
	}
	return EachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error { return cmp.Or(visit(row), ctx.Err()) })
}

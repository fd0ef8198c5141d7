package overlap

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// CheckFootprint returns a *ClashError if a row in the footprint differs between two root values, or is in only one of them.
// It costs in proportion to what changed in the footprint's tables.
func CheckFootprint(ctx *sql.Context, f table.Footprint, store table.Store, base, head chunk.Addr) error {
	if len(f) == 0 || base == head {
		return nil
	}
	before, err := table.Open(ctx, store, base)
	if err != nil {
		return err
	}
	after, err := table.Open(ctx, store, head)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(f)) {
		from, err := before.Get(ctx, name)
		if err != nil {
			return err
		}
		to, err := after.Get(ctx, name)
		switch {
		case err != nil:
			return err
		case table.SameContents(from, to):
		case from == nil || to == nil || from.Layout.ID != to.Layout.ID:
			return &table.ClashError{Clashes: []string{"table " + name + ": another transaction changed its schema"}}
		default:
			if err := checkRanges(ctx, after, name, f[name], from, to); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRanges compares two versions of a table that have the same layout.
func checkRanges(
	ctx *sql.Context, r *table.Root, name string, ranges map[string]table.KeyRanges, from, to *table.Contents,
) error {
	l := to.Layout
	before, err := from.Maps[0].Tree(ctx, &r.Storage, l.Primary)
	if err != nil {
		return err
	}
	after, err := to.Maps[0].Tree(ctx, &r.Storage, l.Primary)
	if err != nil {
		return err
	}
	coder := coding.NewCoder(l, name, &r.Storage)
	for difference, err := range tree.Diff(ctx, before, after) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, entry := range []tree.Entry{difference.From, difference.To} {
			row := layout.Row{Key: entry.Key, Value: entry.Value}
			if !row.Exists() {
				continue
			}
			inside, err := liesIn(ctx, r, ranges, to, coder, row)
			if err != nil {
				return err
			}
			if inside {
				clash := "table " + name + ", row " + r.DescribeRow(ctx, name, l, row) +
					": another transaction changed it, and this one has written it or protected its range"
				return &table.ClashError{Clashes: []string{clash}}
			}
		}
	}
	return nil
}

func liesIn(
	ctx *sql.Context, r *table.Root, ranges map[string]table.KeyRanges, t *table.Contents, c *coding.Coder, row layout.Row,
) (bool, error) {
	for name, keys := range ranges {
		position := t.IndexNamed(name)
		if position < 0 || len(keys) > 0 && len(keys[0].Low)+len(keys[0].High) == 0 {
			return true, nil
		}
		key, index := row.Key, t.Index(position)
		if position > 0 {
			var err error
			if key, err = c.IndexKey(ctx, index, row, tuple.Tuple{}); err != nil {
				return false, err
			}
		}
		uncut, err := table.UncutEntry(ctx, c, index, row, key)
		for _, entry := range []tuple.Tuple{key, uncut} {
			if err == nil && entry != nil {
				var inside bool
				if inside, err = hasEntry(ctx, &r.Storage, keys, index, entry); inside {
					return true, err
				}
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func hasEntry(ctx *sql.Context, storage *edits.Storage, keys table.KeyRanges, index *layout.Index, key tuple.Tuple) (bool, error) {
	if table.GoesByDigest(index) {
		if digest, err := edits.OrderedDigestOf(ctx, storage, index, key); err != nil || keys.Contain(digest) {
			return true, err
		}
	}
	// A search for a text is noted by its plain spelling, whichever spellings it found.
	return keys.Contain(index.Order.AppendSortKey(nil, key)) ||
		keys.Contain(index.Order.AppendSortKey(nil, edits.Plain(index, len(index.Fields), key))), nil
}

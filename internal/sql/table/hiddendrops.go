package table

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Dolt gives a column or a table that it drops and adds again its old tags. If one commit has both steps, its bytes are
// those of plain writes. So a merge distrusts the commits of others that have emptied a column, or left no row as it was.

// ForeignSteps yields those of the commits on one side whose writers would not have told of a drop.
type ForeignSteps func(context.Context) iter.Seq2[Step, error]

// suspicion is what one such commit may have done to a table.
type suspicion struct {
	// emptied has the tags of the columns that it left with nothing but their defaults.
	emptied  []uint64
	refilled bool
}

// suspectDrops completes the kinship of a side.
func (t *trio) suspectDrops(ctx *sql.Context, steps ForeignSteps, side *contents, k *kinship) error {
	if steps == nil || k.sources == nil {
		return nil
	}
	peek := InContext(ctx, func(ctx *sql.Context, step Step) error {
		_, err := suspectAny(ctx, t.root.store, step, k.names, side)
		return err
	})
	for step, err := range chunk.Prefetching(ctx, t.root.store.Chunks, steps(ctx), peek) {
		var found suspicion
		if err == nil {
			found, err = suspectAny(ctx, t.root.store, step, k.names, side)
		}
		if err != nil && !isBadDefinition(err) {
			return err
		}
		k.passed = k.passed || found.refilled
		for _, tag := range found.emptied {
			if at := side.layout.ColumnByTag(tag); at >= 0 && k.sources[at] >= 0 && !slices.Contains(k.emptied, at) {
				k.emptied = append(k.emptied, at)
			}
		}
	}
	return nil
}

// suspectAny looks for a table under each of the names that it has had.
func suspectAny(ctx *sql.Context, store Store, step Step, names []string, table *contents) (all suspicion, _ error) {
	if len(names) == 1 {
		return suspect(ctx, store, step, names[0], names[0])
	}
	was, is, err := changedContents(ctx, store, step.From, step.To)
	for name, former := range sourcesOf(was, is, nil) {
		if !slices.Contains(names, name) || !shareTag(is[name].layout, table.layout) {
			continue
		}
		found, err := suspect(ctx, store, step, former, name)
		if err != nil {
			return all, err
		}
		all = suspicion{append(all.emptied, found.emptied...), all.refilled || found.refilled}
	}
	return all, err
}

func suspect(ctx *sql.Context, store Store, step Step, former, name string) (s suspicion, _ error) {
	d, err := DiffTable(ctx, store, step.From, step.To, former, name)
	if err != nil || d.From.Addr == d.To.Addr || d.From.Entries == 0 || d.To.Entries == 0 || !d.hasSameKey() {
		return s, err
	}
	from, to := d.From.Layout, d.To.Layout
	differ, err := d.root.differ(ctx, d.From.contents, d.To.contents)
	if err != nil {
		return s, err
	}
	var written []int
	var touched, removed uint64
	sources := pairColumns(from, to, false, nil)
	for change, err := range storedChanges(ctx, differ) {
		if err != nil {
			return s, err
		} else if !change.before.Exists() {
			continue
		}
		if touched++; !change.after.Exists() && (!to.Keyless || d.From.Entries != d.To.Entries) {
			removed++
			continue
		}
		for i, source := range sources {
			if c := &to.Columns[i]; source >= 0 && !c.Generated && !slices.Contains(written, i) &&
				!bytes.Equal(change.before.At(from.Columns[source].Place), fieldIn(change.after, c)) {
				written = append(written, i)
			}
		}
	}
	s.refilled = !to.Keyless && touched == d.From.Entries && removed > 0
	written, err = d.root.withOnlyDefaults(ctx, name, d.To.contents, written)
	for _, i := range written {
		s.emptied = append(s.emptied, to.Columns[i].Tag)
	}
	return s, err
}

// fieldIn gives nil of a row that does not exist.
func fieldIn(row layout.Row, c *layout.Column) []byte {
	if !row.Exists() {
		return nil
	}
	return row.At(c.Place)
}

var errNoneLeft = errors.New("no column is left to look at")

// withOnlyDefaults keeps those of some columns in which no row has another value.
func (r *Root) withOnlyDefaults(ctx *sql.Context, name string, table *contents, positions []int) ([]int, error) {
	l := table.layout
	rows, err := table.maps[0].Tree(ctx, &r.storage, l.Primary)
	if err != nil || positions == nil {
		return nil, err
	}
	coder := newCoder(l, name, &r.storage)
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		values, err := coder.DecodeStored(ctx, row)
		if err != nil {
			return err
		}
		if positions = slices.DeleteFunc(positions, func(i int) bool {
			value, unusable := coder.Default(ctx, i, values)
			return unusable != nil || !isSameValue(ctx, value, values[i])
		}); len(positions) == 0 {
			return errNoneLeft
		}
		return ctx.Err()
	})
	if errors.Is(err, errNoneLeft) {
		err = nil
	}
	return positions, err
}

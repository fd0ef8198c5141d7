package merge

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Name is the latest that the table has.
func (d *Diff) Name() string { return cmp.Or(d.To.Name, d.From.Name) }

// DiffTables compares all tables that differ, in the order of their names. A table that went and one that came are the
// same, renamed, if they share a column's tag and the lineage agrees. A nil lineage is that of a single commit.
func DiffTables(ctx *sql.Context, store table.Store, from, to chunk.Addr, lineage *Lineage) ([]*Diff, error) {
	lineage = cmp.Or(lineage, oneStep(from, to))
	byName := map[string]*Diff{}
	open := func(ctx context.Context, name string) error {
		_, err := DiffTable(ctx, store, from, to, name, name)
		return err
	}
	for _, names := range []iter.Seq2[string, error]{ChangedTables(ctx, store, from, to), relinkedTables(ctx, store, from, to)} {
		for name, err := range chunk.Prefetching(ctx, store.Chunks, names, open) {
			if err == nil {
				byName[name], err = DiffTable(ctx, store, from, to, name, name)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	diffs := slices.SortedFunc(maps.Values(byName), func(a, b *Diff) int { return cmp.Compare(a.Name(), b.Name()) })
	dropped := slices.DeleteFunc(slices.Clone(diffs), func(d *Diff) bool { return d.To.Layout != nil })
	for _, d := range diffs {
		at, err := d.formerAmong(ctx, dropped, lineage)
		if at >= 0 {
			d.From = dropped[at].From
			dropped = slices.Delete(dropped, at, at+1)
		}
		if err := cmp.Or(err, d.Heed(ctx, lineage)); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(diffs, func(d *Diff) bool { return d.To.Layout == nil && !slices.Contains(dropped, d) }), nil
}

// relinkedTables yields those of the later root value at either end of a foreign key that differs.
func relinkedTables(ctx *sql.Context, store table.Store, from, to chunk.Addr) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		names, err := WithChangedForeignKeys(ctx, store, from, to)
		after, openErr := table.Open(ctx, store, to)
		if err := cmp.Or(err, openErr); err != nil {
			yield("", err)
			return
		}
		for _, name := range names {
			if stored, _, err := after.Find(ctx, name); (stored != "" || err != nil) && !yield(stored, err) {
				return
			}
		}
	}
}

// ForeignKeysChanged reports whether the table has other foreign keys of its own.
func (d *Diff) ForeignKeysChanged(ctx *sql.Context) (bool, error) {
	if d.earlierKeys == d.root.ForeignKeys {
		return false, nil
	}
	own := func(addr chunk.Addr, name string) ([]serial.ForeignKey, error) {
		keys, err := d.root.LoadForeignKeys(ctx, addr)
		isOthers := func(key serial.ForeignKey) bool { return !strings.EqualFold(key.Child.Table, name) }
		return slices.DeleteFunc(slices.Clone(keys), isOthers), err
	}
	was, wasErr := own(d.earlierKeys, d.From.Name)
	is, isErr := own(d.root.ForeignKeys, d.To.Name)
	isGone := func(key serial.ForeignKey) bool { return !table.HasForeignKey(is, key) }
	return len(was) != len(is) || slices.ContainsFunc(was, isGone), cmp.Or(wasErr, isErr)
}

// formerAmong finds the table that a new one was before it was renamed, or gives -1.
func (d *Diff) formerAmong(ctx *sql.Context, dropped []*Diff, lineage *Lineage) (int, error) {
	isAlike := func(gone *Diff) bool { return table.ShareTag(gone.From.Layout, d.To.Layout) }
	if d.From.Layout != nil || !slices.ContainsFunc(dropped, isAlike) {
		return -1, nil
	}
	former, err := lineage.formerName(ctx, d.root.Store, d.To.Name)
	at := slices.IndexFunc(dropped, func(gone *Diff) bool { return gone.From.Name == former })
	if at < 0 || err != nil {
		return -1, err
	}
	k, err := lineage.relate(ctx, d.root.Store, dropped[at].From.named(), d.To.named())
	if k.passed || err != nil {
		return -1, err
	}
	return at, nil
}

func (s DiffSide) named() named { return named{s.Name, s.contents} }

// Heed has the lineage pair the columns, if their tags and their names leave a doubt.
func (d *Diff) Heed(ctx *sql.Context, lineage *Lineage) error {
	from, to := d.From.Layout, d.To.Layout
	if from == nil || to == nil || from.ID == to.ID {
		return nil
	}
	sources, paired, disagree := d.columnSources(), 0, false
	for i, source := range sources {
		if source >= 0 {
			paired++
			was, is := from.Columns[source].Name, to.Columns[i].Name
			disagree = disagree || was != is && (from.ColumnByName(is) >= 0 || to.ColumnByName(was) >= 0)
		}
	}
	if !disagree && paired == min(len(from.Columns), len(to.Columns)) {
		return nil
	}
	k, err := lineage.relate(ctx, d.root.Store, d.From.named(), d.To.named())
	d.sources = k.sources
	return err
}

// columnSources gives each column's position in the earlier version, or -1. Unless a lineage has said, that is the one with
// its tag, or else one that it has replaced under the same name.
func (d *Diff) columnSources() []int {
	if d.sources != nil {
		return d.sources
	}
	sources := pairColumns(d.From.Layout, d.To.Layout, false, nil)
	for i, column := range d.To.Layout.Columns {
		if sources[i] >= 0 {
			continue
		}
		if namesake := d.From.Layout.ColumnByName(column.Name); !slices.Contains(sources, namesake) {
			sources[i] = namesake
		}
	}
	return sources
}

// FindDiff compares the table that has a name, in any letter case, on either side.
func FindDiff(ctx *sql.Context, store table.Store, from, to chunk.Addr, lineage *Lineage, name string) (*Diff, error) {
	before, after, err := table.OpenBoth(ctx, store, from, to)
	if err != nil {
		return nil, err
	}
	fromName, _, fromErr := before.Find(ctx, name)
	toName, _, toErr := after.Find(ctx, name)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return nil, err
	} else if fromName != "" && toName != "" {
		d, err := DiffTable(ctx, store, from, to, fromName, toName)
		if err == nil && lineage != nil {
			err = d.Heed(ctx, lineage)
		}
		return d, err
	}
	diffs, err := DiffTables(ctx, store, from, to, lineage)
	for _, d := range diffs {
		if strings.EqualFold(d.From.Name, name) || strings.EqualFold(d.To.Name, name) {
			return d, nil
		}
	}
	return nil, cmp.Or(err, error(sql.ErrTableNotFound.New(name)))
}

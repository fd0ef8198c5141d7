package merge

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Diff compares two versions of a table. It is not safe for concurrent use.
type Diff struct {
	From, To DiffSide
	// ExcusesFormulas has a virtual column that cannot be computed read as NULL: see RowDiff.
	ExcusesFormulas bool
	root            *table.Root
	within          tree.Range
	// earlierKeys has the foreign keys of the earlier root value.
	earlierKeys chunk.Addr
	// sources is the result of columnSources, or nil.
	sources []int
}

// DiffSide is one version of a table. It is zero where the table does not exist.
type DiffSide struct {
	Name   string
	Addr   chunk.Addr
	Layout *layout.Layout
	// Entries counts the rows. Equal rows of a table without a key are one entry.
	Entries uint64

	contents *table.Contents
}

// RowDiff is a row that differs.
type RowDiff struct {
	// Before is nil for an inserted row, and After for a deleted one. Each has the columns of its side's layout.
	Before, After sql.Row
	// Copies is 1, unless a table without a key gained or lost several equal rows. Such a table has no updates.
	Copies uint64
	// Progress resumes the diff after this row.
	Progress tree.Progress
	// Excused is the failure of a formula whose value is NULL for that.
	Excused error
}

// ChangedTables yields the names of the tables that differ between two root values, in byte order. Dolt's own tables
// are among them. The zero address is an empty database. It opens no table, so it is safe with an unreadable one.
func ChangedTables(ctx context.Context, store table.Store, from, to chunk.Addr) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		before, after, err := table.OpenBoth(ctx, store, from, to)
		if err != nil {
			yield("", err)
			return
		}
		for table, err := range tree.Diff(ctx, before.TablesOf(before.Base), after.TablesOf(after.Base)) {
			if !yield(string(table.Key()), err) {
				return
			}
		}
	}
}

// DiffTable compares a table of one root value with a table of another. The names must be exactly as stored.
func DiffTable(ctx context.Context, store table.Store, from, to chunk.Addr, fromName, toName string) (*Diff, error) {
	before, after, err := table.OpenBoth(ctx, store, from, to)
	if err != nil {
		return nil, err
	}
	d := &Diff{root: after, earlierKeys: before.ForeignKeys}
	var fromErr, toErr error
	d.From, fromErr = diffSide(ctx, before, fromName)
	d.To, toErr = diffSide(ctx, after, toName)
	return d, cmp.Or(fromErr, toErr)
}

func diffSide(ctx context.Context, r *table.Root, name string) (DiffSide, error) {
	table, err := r.Get(ctx, name)
	if table == nil {
		return DiffSide{}, err
	}
	return DiffSide{Name: name, Addr: table.Addr, Layout: table.Layout, Entries: table.Count, contents: table}, nil
}

// SchemaChanged is also true of a table that was created or dropped.
func (d *Diff) SchemaChanged() bool {
	return d.From.Layout == nil || d.To.Layout == nil || d.From.Layout.ID != d.To.Layout.ID
}

// Likeness says whether rows can be paired by their keys, and whether equal bytes are then equal rows.
func (d *Diff) Likeness() tree.Likeness {
	from, to := d.From.Layout, d.To.Layout
	if from == nil || to == nil || from.ID == to.ID {
		return tree.SameEntries
	}
	switch {
	case !d.hasSameKey():
		return tree.Unrelated
	case (keepsFields(from, to) || keepsFields(to, from)) && !computesAnew(from, to) &&
		(d.sources == nil || slices.Equal(d.sources, pairColumns(from, to, false, nil))):
		return tree.SameEntries
	case from.Keyless:
		return tree.Unrelated
	}
	return tree.SameKeys
}

func (d *Diff) hasSameKey() bool {
	from, to, sources := d.From.Layout, d.To.Layout, d.columnSources()
	return ordersAlike(from, to) &&
		slices.EqualFunc(from.Primary.Declared, to.Primary.Declared, func(was, is int) bool { return sources[is] == was })
}

func ordersAlike(a, b *layout.Layout) bool {
	return a.Keyless == b.Keyless && (a.Keyless || slices.EqualFunc(a.Primary.Fields, b.Primary.Fields, sameKeyField))
}

func sameKeyField(a, b layout.KeyField) bool {
	return a.Codec.Encoding == b.Codec.Encoding &&
		(layout.Widens(a.Codec.Type, b.Codec.Type) || layout.Widens(b.Codec.Type, a.Codec.Type))
}

// keepsFields reports whether each column of from is in the same field of to, and is read the same way there.
func keepsFields(from, to *layout.Layout) bool {
	for _, column := range from.Columns {
		position := to.ColumnByTag(column.Tag)
		if position < 0 {
			return false
		}
		kept := to.Columns[position]
		if kept.Place != column.Place || kept.Codec.Encoding != column.Codec.Encoding ||
			!layout.Widens(column.Codec.Type, kept.Codec.Type) {
			return false
		}
	}
	return true
}

// computesAnew reports whether a virtual column is new, or has another expression, or whether a name in that means another
// column or type. No stored byte shows that.
func computesAnew(from, to *layout.Layout) bool {
	return slices.ContainsFunc(to.Columns, func(column layout.Column) bool {
		if !column.Virtual || column.SystemHidden {
			return false
		}
		isChangedInput := func(input layout.Column) bool {
			was := from.ColumnByName(input.Name)
			return (was < 0 || from.Columns[was].Tag != input.Tag || from.Columns[was].SQLType != input.SQLType) &&
				mayName(column.Default, input.Name)
		}
		earlier := from.ColumnByTag(column.Tag)
		return earlier < 0 || from.Columns[earlier].Default != column.Default || from.Columns[earlier].SQLType != column.SQLType ||
			slices.ContainsFunc(to.Columns, isChangedInput)
	})
}

// mayName reports whether a name stands in an expression as a whole word.
func mayName(expression, name string) bool {
	word, err := regexp.Compile(`(?i)(^|\W)` + regexp.QuoteMeta(strings.ReplaceAll(name, "`", "``")) + `(\W|$)`)
	return err != nil || word.MatchString(expression)
}

// Rows yields the rows that differ in key order, from the zero Progress or after the row that gave one.
// It costs what changed. Only after a change of schema that gave stored bytes another meaning does it list all rows.
func (d *Diff) Rows(ctx *sql.Context, after tree.Progress) iter.Seq2[RowDiff, error] {
	return func(yield func(RowDiff, error) bool) {
		if d.From.Layout == nil && d.To.Layout == nil {
			return
		}
		if err := d.eachRow(ctx, after, func(row RowDiff) bool { return yield(row, nil) }); err != nil {
			yield(RowDiff{}, err)
		}
	}
}

func (d *Diff) eachRow(ctx *sql.Context, after tree.Progress, visit func(RowDiff) bool) error {
	from, fromCoder, err := d.open(ctx, d.From, d.To)
	if err != nil {
		return err
	}
	to, toCoder, err := d.open(ctx, d.To, d.From)
	if err != nil {
		return err
	}
	differ, err := tree.ResumeDiffer(ctx, from, to, d.Likeness(), after)
	if err != nil {
		return err
	}
	differ.Narrow(d.within)
	changes := storedChanges(ctx, differ)
	if hasLargeValues(d.From.Layout) || hasLargeValues(d.To.Layout) {
		decode := table.InContext(ctx, func(ctx *sql.Context, p storedChange) error {
			_, _, fromErr := decodeCopies(ctx, fromCoder, d.From.Layout, p.before)
			_, _, toErr := decodeCopies(ctx, toCoder, d.To.Layout, p.after)
			return cmp.Or(fromErr, toErr)
		})
		changes = chunk.Prefetching(ctx, d.root.Store.Chunks, changes, decode)
	}
	for p, err := range changes {
		if err != nil {
			return err
		}
		row := RowDiff{Copies: 1, Progress: p.progress}
		var had, has uint64
		if row.Before, had, err = d.decode(ctx, fromCoder, p.before, &row); err != nil {
			return err
		}
		if row.After, has, err = d.decode(ctx, toCoder, p.after, &row); err != nil {
			return err
		}
		if had > has {
			row.After, row.Copies = nil, had-has
		} else if has > had {
			row.Before, row.Copies = nil, has-had
		}
		if !visit(row) {
			return nil
		}
	}
	return context.Cause(ctx)
}

// decode is decodeCopies for one side of a change.
func (d *Diff) decode(ctx *sql.Context, coder *coding.Coder, row layout.Row, change *RowDiff) (sql.Row, uint64, error) {
	l := coder.Layout
	values, copies, err := decodeCopies(ctx, coder, l, row)
	if err == nil || !d.ExcusesFormulas {
		return values, copies, err
	}
	if values, err = coder.DecodeStored(ctx, row); err != nil {
		return nil, 0, err
	}
	for i, column := range l.Columns {
		if !column.Virtual {
			continue
		}
		if values[i], err = coder.Virtual(ctx, i, values); err != nil && !column.SystemHidden {
			change.Excused = fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	if l.Keyless {
		copies = table.CopiesOf(row)
	}
	return values, copies, ctx.Err()
}

// storedChange is a row that differs, as each side stores it.
type storedChange struct {
	before, after layout.Row
	progress      tree.Progress
}

func storedChanges(ctx context.Context, differ *tree.Differ) iter.Seq2[storedChange, error] {
	return func(yield func(storedChange, error) bool) {
		for ctx.Err() == nil {
			d, found, err := differ.Next(ctx)
			next := storedChange{
				before:   layout.Row{Key: d.From.Key, Value: d.From.Value},
				after:    layout.Row{Key: d.To.Key, Value: d.To.Value},
				progress: differ.Progress(),
			}
			if !found && err == nil || !yield(next, err) || err != nil {
				return
			}
		}
	}
}

func hasLargeValues(l *layout.Layout) bool {
	return l != nil && slices.ContainsFunc(l.Columns, func(c layout.Column) bool { return c.MayBeLarge() })
}

// maxPeeked is how many rows Peek reads. A diff that has more prefetches for itself.
const maxPeeked = 256

// Peek reads the first rows that Changes would give. It is the part of a diff that a walk over many can prefetch.
func (d *Diff) Peek(ctx *sql.Context, limits []KeyLimits) error {
	count := 0
	for _, err := range d.Changes(ctx, limits) {
		if count++; err != nil || count == maxPeeked {
			return err
		}
	}
	return nil
}

// open returns a side's rows. A table that does not exist is an empty one like the other side.
func (d *Diff) open(ctx context.Context, side, other DiffSide) (tree.Tree, *coding.Coder, error) {
	contents := side.contents
	if contents == nil {
		contents = table.EmptyContents(other.Layout)
	}
	rows, err := contents.Maps[0].Tree(ctx, &d.root.Storage, contents.Layout.Primary)
	return rows, coding.NewCoder(contents.Layout, side.Name, &d.root.Storage), err
}

// decodeCopies returns a row's values, and how often its table has it.
func decodeCopies(ctx *sql.Context, coder *coding.Coder, l *layout.Layout, row layout.Row) (sql.Row, uint64, error) {
	if !row.Exists() {
		return nil, 0, nil
	}
	values, err := coder.Decode(ctx, row)
	if err != nil || !l.Keyless {
		return values, 1, err
	}
	return values, tuple.Copies(row.Value), nil
}

// AnyDiffers reports whether a chosen table differs between two root values in more than its seal.
func AnyDiffers(ctx context.Context, store table.Store, from, to chunk.Addr, isChosen func(name string) bool) (bool, error) {
	for name, err := range ChangedTables(ctx, store, from, to) {
		if err != nil {
			return false, err
		} else if !isChosen(name) {
			continue
		}
		switch d, err := DiffTable(ctx, store, from, to, name, name); {
		case err != nil && !table.IsBadDefinition(err):
			return false, err
		case err != nil || !table.SameContents(d.From.contents, d.To.contents):
			return true, nil
		}
	}
	return false, nil
}

// SameRoots reports whether two root values differ in nothing but seals.
func SameRoots(ctx context.Context, store table.Store, a, b chunk.Addr) (bool, error) {
	if a == b {
		return true, nil
	}
	first, second, err := table.OpenBoth(ctx, store, a, b)
	if err != nil || first.ForeignKeys != second.ForeignKeys || first.Collation != second.Collation {
		return false, err
	}
	differs, err := AnyDiffers(ctx, store, a, b, func(string) bool { return true })
	return !differs && err == nil, err
}

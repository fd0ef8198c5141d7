package merge

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

var errNeedsWholeTable = errors.New("the change must run on the whole table again")

// Alteration is an ALTER TABLE that has run, and whose table others have written since.
//
// Most such statements treat each row by itself. So their result on the later table is the first result, less what
// they make of the rows that have gone, plus what they make of those that have come. The statement itself is run on
// those two small tables, so that no rule of conversion, defaults or checks is stated twice.
type Alteration struct {
	// Table is its name, in any letter case.
	Table string
	// Run runs the statement on a Root.
	Run func(*sql.Context, *table.Root) error
}

// MoveTo takes altered, which the statement made of the root value base, and returns what it would make of head. It
// costs in proportion to the rows that differ. After any error, only a run on all of head can tell the outcome.
func (a Alteration) MoveTo(ctx *sql.Context, store table.Store, base, altered, head chunk.Addr) (chunk.Addr, error) {
	var roots [3]*table.Root
	var tables [3]*table.Contents
	for i, addr := range []chunk.Addr{base, altered, head} {
		var err error
		if roots[i], err = table.Open(ctx, store, addr); err != nil {
			return chunk.Addr{}, err
		}
		name, found, err := roots[i].Find(ctx, a.Table)
		if found == nil || i > 0 && name != a.Table {
			return chunk.Addr{}, errors.Join(errNeedsWholeTable, err)
		}
		a.Table, tables[i] = name, found
	}
	from, result, to, r := tables[0], tables[1], tables[2], roots[2]
	if from.Layout.Addr != to.Layout.Addr || from.Artifacts != to.Artifacts ||
		countedColumn(from.Layout) != countedColumn(result.Layout) {
		return chunk.Addr{}, errNeedsWholeTable
	}
	if err := errors.Join(r.MakeWritable(), a.checkForeignKeys(ctx, roots[0], roots[1], r)); err != nil {
		return chunk.Addr{}, err
	}
	gone, come, err := splitChanges(ctx, r, a.Table, from, to)
	if err != nil {
		return chunk.Addr{}, err
	}
	// The second run leaves r with all else that the statement changes, such as foreign keys.
	if gone, err = a.runOn(ctx, r, gone, result.Layout); err != nil {
		return chunk.Addr{}, err
	}
	if come, err = a.runOn(ctx, r, come, result.Layout); err != nil {
		return chunk.Addr{}, err
	}
	if roots[0].ForeignKeys == roots[1].ForeignKeys && r.ForeignKeys != r.Base.ForeignKeys {
		return chunk.Addr{}, errNeedsWholeTable
	}
	if result, err = exchangeRows(ctx, r, a.Table, result, gone, come); err != nil {
		return chunk.Addr{}, err
	}
	if !to.Layout.Keyless && !result.Layout.Keyless && result.Count != to.Count {
		return chunk.Addr{}, errNeedsWholeTable
	}
	r.Set(a.Table, result)
	return r.Flush(ctx)
}

// countedColumn names the AUTO_INCREMENT column, if any. The values that a new one gets depend on all other rows.
func countedColumn(l *layout.Layout) string {
	if l.AutoIncrement < 0 {
		return ""
	}
	return l.Columns[l.AutoIncrement].Name
}

// checkForeignKeys fails if the statement changed foreign keys, and the other end of one has changed since. The rows
// that stayed would then have to be checked again.
func (a Alteration) checkForeignKeys(ctx *sql.Context, base, altered, head *table.Root) error {
	if altered.ForeignKeys == base.ForeignKeys {
		return nil
	} else if head.ForeignKeys != base.ForeignKeys {
		return errNeedsWholeTable
	}
	keys, err := altered.LoadForeignKeys(ctx, altered.ForeignKeys)
	hasMoved := func(key serial.ForeignKey) bool {
		other := key.Parent.Table
		if !strings.EqualFold(key.Child.Table, a.Table) {
			if other = key.Child.Table; !strings.EqualFold(key.Parent.Table, a.Table) {
				return false
			}
		}
		_, was, wasErr := base.Find(ctx, other)
		_, is, isErr := head.Find(ctx, other)
		return wasErr != nil || isErr != nil || !table.SameContents(was, is)
	}
	if slices.ContainsFunc(keys, hasMoved) {
		return errNeedsWholeTable
	}
	return err
}

// splitChanges returns two tables like to. One has the rows that only from has, and the other those that only to has.
func splitChanges(
	ctx *sql.Context, r *table.Root, name string, from, to *table.Contents,
) (gone, come *table.Contents, err error) {
	empty := to.Copy()
	empty.Maps, empty.Count = make([]edits.Map, len(to.Maps)), 0
	writers := [2]*table.Writer{r.NewWriter(name, empty), r.NewWriter(name, empty)}
	defer writers[0].Abandon()
	defer writers[1].Abandon()
	differ, err := r.Differ(ctx, from, to)
	for found := true; err == nil && found; {
		var difference tree.Difference
		difference, found, err = differ.Next(ctx)
		for i, entry := range []tree.Entry{difference.From, difference.To} {
			if found && err == nil && entry.Key != nil {
				err = writers[i].Replace(ctx, layout.Row{}, layout.Row{Key: entry.Key, Value: entry.Value})
			}
		}
	}
	if err != nil {
		return nil, nil, err
	}
	gone, goneErr := writers[0].Finish()
	come, comeErr := writers[1].Finish()
	return gone, come, errors.Join(goneErr, comeErr)
}

// runOn runs the statement on r as it was opened, with rows in the table's place. They must end in the layout wanted.
func (a Alteration) runOn(
	ctx *sql.Context, r *table.Root, rows *table.Contents, wanted *layout.Layout,
) (*table.Contents, error) {
	rows, err := rows.Settle(ctx, &r.Storage)
	if err != nil {
		return nil, err
	}
	base := r.Base
	r.RollbackToBase()
	r.Set(a.Table, rows)
	if err := a.Run(ctx, r); err != nil {
		return nil, err
	}
	made := r.Changed[a.Table]
	if r.Base != base || len(r.Changed) > 1 || made == nil || made.Layout.Addr != wanted.Addr {
		return nil, errNeedsWholeTable
	}
	return made.Settle(ctx, &r.Storage)
}

// exchangeRows takes the rows of gone out of a table, and then puts in those of come, so that rows may have swapped
// unique values. It fails for a row that the table does not have exactly so, as after a default of UUID().
func exchangeRows(ctx *sql.Context, r *table.Root, name string, contents, gone, come *table.Contents) (*table.Contents, error) {
	w, keyless := r.NewWriter(name, contents), contents.Layout.Keyless
	defer w.Abandon()
	err := w.WithEachOf(ctx, gone, func(present, row layout.Row) error {
		switch {
		case keyless && table.CopiesOf(present) >= table.CopiesOf(row):
			return w.Replace(ctx, present, table.WithCopies(present, table.CopiesOf(present)-table.CopiesOf(row)))
		case table.SameRow(present, row):
			return w.Replace(ctx, present, layout.Row{})
		}
		return errNeedsWholeTable
	})
	if err != nil {
		return nil, err
	}
	err = w.WithEachOf(ctx, come, func(present, row layout.Row) error {
		if keyless {
			return w.Replace(ctx, present, table.WithCopies(row, table.CopiesOf(present)+table.CopiesOf(row)))
		}
		return w.InsertEncoded(ctx, row)
	})
	if err != nil {
		return nil, err
	}
	w.Table.AutoIncrement = max(w.Table.AutoIncrement, come.AutoIncrement)
	return w.Finish()
}

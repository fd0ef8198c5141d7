package table

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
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
	Run func(*sql.Context, *Root) error
}

// MoveTo takes altered, which the statement made of the root value base, and returns what it would make of head. It
// costs in proportion to the rows that differ. After any error, only a run on all of head can tell the outcome.
func (a Alteration) MoveTo(ctx *sql.Context, store Store, base, altered, head chunk.Addr) (chunk.Addr, error) {
	var roots [3]*Root
	var tables [3]*contents
	for i, addr := range []chunk.Addr{base, altered, head} {
		var err error
		if roots[i], err = Open(ctx, store, addr); err != nil {
			return chunk.Addr{}, err
		}
		name, found, err := roots[i].find(ctx, a.Table)
		if found == nil || i > 0 && name != a.Table {
			return chunk.Addr{}, errors.Join(errNeedsWholeTable, err)
		}
		a.Table, tables[i] = name, found
	}
	from, result, to, r := tables[0], tables[1], tables[2], roots[2]
	if from.layout.Addr != to.layout.Addr || from.artifacts != to.artifacts ||
		countedColumn(from.layout) != countedColumn(result.layout) {
		return chunk.Addr{}, errNeedsWholeTable
	}
	if err := errors.Join(r.makeWritable(), a.checkForeignKeys(ctx, roots[0], roots[1], r)); err != nil {
		return chunk.Addr{}, err
	}
	gone, come, err := r.splitChanges(ctx, a.Table, from, to)
	if err != nil {
		return chunk.Addr{}, err
	}
	// The second run leaves r with all else that the statement changes, such as foreign keys.
	if gone, err = a.runOn(ctx, r, gone, result.layout); err != nil {
		return chunk.Addr{}, err
	}
	if come, err = a.runOn(ctx, r, come, result.layout); err != nil {
		return chunk.Addr{}, err
	}
	if roots[0].foreignKeys == roots[1].foreignKeys && r.foreignKeys != r.base.foreignKeys {
		return chunk.Addr{}, errNeedsWholeTable
	}
	if result, err = r.exchangeRows(ctx, a.Table, result, gone, come); err != nil {
		return chunk.Addr{}, err
	}
	if !to.layout.Keyless && !result.layout.Keyless && result.count != to.count {
		return chunk.Addr{}, errNeedsWholeTable
	}
	r.set(a.Table, result)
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
func (a Alteration) checkForeignKeys(ctx *sql.Context, base, altered, head *Root) error {
	if altered.foreignKeys == base.foreignKeys {
		return nil
	} else if head.foreignKeys != base.foreignKeys {
		return errNeedsWholeTable
	}
	keys, err := altered.loadForeignKeys(ctx, altered.foreignKeys)
	hasMoved := func(key serial.ForeignKey) bool {
		other := key.Parent.Table
		if !strings.EqualFold(key.Child.Table, a.Table) {
			if other = key.Child.Table; !strings.EqualFold(key.Parent.Table, a.Table) {
				return false
			}
		}
		_, was, wasErr := base.find(ctx, other)
		_, is, isErr := head.find(ctx, other)
		return wasErr != nil || isErr != nil || !sameContents(was, is)
	}
	if slices.ContainsFunc(keys, hasMoved) {
		return errNeedsWholeTable
	}
	return err
}

// splitChanges returns two tables like to. One has the rows that only from has, and the other those that only to has.
func (r *Root) splitChanges(ctx *sql.Context, name string, from, to *contents) (gone, come *contents, err error) {
	empty := to.copy()
	empty.maps, empty.count = make([]edits.Map, len(to.maps)), 0
	writers := [2]*writer{r.newWriter(name, empty), r.newWriter(name, empty)}
	defer writers[0].abandon()
	defer writers[1].abandon()
	differ, err := r.differ(ctx, from, to)
	for found := true; err == nil && found; {
		var difference tree.Difference
		difference, found, err = differ.Next(ctx)
		for i, entry := range []tree.Entry{difference.From, difference.To} {
			if found && err == nil && entry.Key != nil {
				err = writers[i].replace(ctx, layout.Row{}, layout.Row{Key: entry.Key, Value: entry.Value})
			}
		}
	}
	if err != nil {
		return nil, nil, err
	}
	gone, goneErr := writers[0].finish()
	come, comeErr := writers[1].finish()
	return gone, come, errors.Join(goneErr, comeErr)
}

// runOn runs the statement on r as it was opened, with rows in the table's place. They must end in the layout wanted.
func (a Alteration) runOn(ctx *sql.Context, r *Root, rows *contents, wanted *layout.Layout) (*contents, error) {
	rows, err := rows.settle(ctx, &r.storage)
	if err != nil {
		return nil, err
	}
	base := r.base
	r.Rollback(Savepoint{version{base: base, collation: base.collation, foreignKeys: base.foreignKeys}})
	r.set(a.Table, rows)
	if err := a.Run(ctx, r); err != nil {
		return nil, err
	}
	made := r.changed[a.Table]
	if r.base != base || len(r.changed) > 1 || made == nil || made.layout.Addr != wanted.Addr {
		return nil, errNeedsWholeTable
	}
	return made.settle(ctx, &r.storage)
}

// exchangeRows takes the rows of gone out of a table, and then puts in those of come, so that rows may have swapped
// unique values. It fails for a row that the table does not have exactly so, as after a default of UUID().
func (r *Root) exchangeRows(ctx *sql.Context, name string, table, gone, come *contents) (*contents, error) {
	w, keyless := r.newWriter(name, table), table.layout.Keyless
	defer w.abandon()
	err := w.withEachOf(ctx, gone, func(present, row layout.Row) error {
		switch {
		case keyless && copiesOf(present) >= copiesOf(row):
			return w.replace(ctx, present, withCopies(present, copiesOf(present)-copiesOf(row)))
		case sameRow(present, row):
			return w.replace(ctx, present, layout.Row{})
		}
		return errNeedsWholeTable
	})
	if err != nil {
		return nil, err
	}
	err = w.withEachOf(ctx, come, func(present, row layout.Row) error {
		if keyless {
			return w.replace(ctx, present, withCopies(row, copiesOf(present)+copiesOf(row)))
		}
		return w.insertEncoded(ctx, row)
	})
	if err != nil {
		return nil, err
	}
	w.table.autoIncrement = max(w.table.autoIncrement, come.autoIncrement)
	return w.finish()
}

// withEachOf visits each row of a settled table of the same layout, with the writer's row of that key.
func (w *writer) withEachOf(ctx *sql.Context, other *contents, visit func(present, row layout.Row) error) error {
	rows, err := other.maps[0].Tree(ctx, w.storage, other.layout.Primary)
	if err != nil {
		return err
	}
	for entry, err := range rows.All(ctx) {
		var present layout.Row
		if err == nil {
			present, err = w.rows.Find(ctx, entry.Key)
		}
		if err == nil {
			err = visit(present, layout.Row{Key: entry.Key, Value: entry.Value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package tabledef

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A foreign key and an AUTO_INCREMENT column need an index at each step of an ALTER TABLE. Where the statement has yet
// to make theirs, they get an interim one. Its drop is refused unless another index has taken over.

// PlaceColumn is an interim column with each row's place in the order of the old primary key, counted from 1. It lets a
// new AUTO_INCREMENT column number the rows in that order after the key is gone.
const PlaceColumn = "relaychain place"

// interims makes what a statement needs only on its way.
type interims struct {
	table sqlparser.TableName
	// drops take it all away again.
	drops []*sqlparser.DDL
	// indexes are those that have been made.
	indexes []TableKey
}

func (in *interims) index(columns ...string) *sqlparser.DDL {
	name := fmt.Sprint("relaychain interim ", len(in.drops)+1)
	in.drops = append(in.drops, dropIndexClause(in.table, name))
	in.indexes = append(in.indexes, TableKey{Name: name, Columns: columns})
	var fields []sqlparser.ColIdent
	for _, column := range columns {
		fields = append(fields, sqlparser.NewColIdent(column))
	}
	return indexClause(
		in.table,
		sqlparser.IndexSpec{Action: sqlparser.CreateStr, ToName: sqlparser.NewColIdent(name)},
		fields...)
}

// replacedBy leads from the name of each interim index to that of the dropped one that it stands for.
func (a Altered) replacedBy(p phases, in *interims) map[string]string {
	names := map[string]string{}
	for _, interim := range in.indexes {
		if at := slices.IndexFunc(a.Keys, func(key TableKey) bool {
			return p.drops(key) && key.startsWith(interim.Columns)
		}); at >= 0 {
			names[interim.Name] = a.Keys[at].Name
		}
	}
	return names
}

// Restate makes the error of a step name the index that the statement drops, and not the interim one.
func (p AlterPlan) Restate(err error) error {
	const numberIndexNeeded = 1553
	if sql.ErrForeignKeyDropIndex.Is(err) {
		for interim, dropped := range p.replaced {
			if before, after, found := strings.Cut(err.Error(), "`"+interim+"`"); found {
				return mysql.NewSQLError(numberIndexNeeded, mysql.SSUnknownSQLState, "%s`%s`%s", before, dropped, after)
			}
		}
	}
	return err
}

func (key TableKey) startsWith(columns []string) bool {
	return len(key.Columns) >= len(columns) && slices.EqualFunc(key.Columns[:len(columns)], columns, strings.EqualFold)
}

func (in *interims) places() (add, drop *sqlparser.DDL) {
	name := sqlparser.NewColIdent(PlaceColumn)
	column := sqlparser.ColumnDefinition{Name: name, Type: sqlparser.ColumnType{Type: "bigint", Unsigned: true}}
	add = &sqlparser.DDL{
		Action: sqlparser.AlterStr, Table: in.table, ColumnAction: sqlparser.AddStr,
		TableSpec:   &sqlparser.TableSpec{Columns: []*sqlparser.ColumnDefinition{&column}},
		ColumnOrder: &sqlparser.ColumnOrder{First: true},
	}
	return add, &sqlparser.DDL{
		Action:       sqlparser.AlterStr,
		Table:        in.table,
		ColumnAction: sqlparser.DropStr,
		Column:       name,
	}
}

// counter names the AUTO_INCREMENT column, if there is one.
func (a Altered) counter() (name string, found bool) {
	if at := slices.IndexFunc(a.Columns, func(c *sql.Column) bool { return c.AutoIncrement }); at >= 0 {
		return a.Columns[at].Name, true
	}
	return "", false
}

// endsCounter reports whether the AUTO_INCREMENT column is dropped, or becomes a plain one.
func (a Altered) endsCounter(p phases) bool {
	name, found := a.counter()
	return found && slices.ContainsFunc(p.changes, func(c *sqlparser.DDL) bool {
		redefines := c.ColumnAction == sqlparser.ModifyStr || c.ColumnAction == sqlparser.ChangeStr
		return c.Column.EqualString(name) && (dropsColumn(c) || redefines && !definesCounter(c))
	})
}

// awaitsIndex reports whether only an index that the statement adds can be the one that starts with some columns.
func (a Altered) awaitsIndex(p phases, columns ...string) bool {
	return (p.adds(addsIndex) || p.adds(addsPrimaryKey)) && !slices.ContainsFunc(a.Keys, func(key TableKey) bool {
		return !p.drops(key) && key.startsWith(columns)
	})
}

// standIns are the interim indexes for the foreign keys and the AUTO_INCREMENT column that lose theirs.
func (a Altered) standIns(p phases, in *interims) (adds []*sqlparser.DDL) {
	var needs [][]string
	if name, found := a.counter(); found && !a.endsCounter(p) {
		needs = append(needs, []string{name})
	}
	for _, link := range a.Links {
		if !slices.ContainsFunc(p.constraintDrops, func(c *sqlparser.DDL) bool {
			return strings.EqualFold(c.TableSpec.Constraints[0].Name, link.Name)
		}) {
			needs = append(needs, link.Columns)
		}
	}
	slices.SortFunc(needs, slices.Compare)
	for _, columns := range slices.CompactFunc(needs, slices.Equal) {
		isLost := func(key TableKey) bool { return p.drops(key) && slices.Contains(key.Columns, columns[0]) }
		if slices.ContainsFunc(a.Keys, isLost) && a.awaitsIndex(p, columns...) {
			adds = append(adds, in.index(columns...))
		}
	}
	return adds
}

// withNewCounter prepares for a column that is to be AUTO_INCREMENT. The early clauses run while the old primary key
// still orders the rows.
func (a Altered) withNewCounter(p phases, in *interims) (early, changes []*sqlparser.DDL) {
	at := slices.IndexFunc(p.changes, definesCounter)
	if at < 0 {
		return nil, p.changes
	}
	clause, losesOrder := p.changes[at], len(p.primaryDrops) > 0
	if clause.ColumnAction == sqlparser.AddStr {
		var after []*sqlparser.DDL
		if !definesPrimaryKey(clause) && (p.adds(addsIndex) || p.adds(addsPrimaryKey)) {
			after = append(after, in.index(givenName(clause).String()))
		}
		if losesOrder {
			add, drop := in.places()
			early, after = append(early, add), append(after, drop)
		}
		return early, slices.Concat(p.changes[:at+1], after, p.changes[at+1:])
	}
	old := a.column(clause.Column.String())
	if old.Type == nil || old.AutoIncrement {
		return nil, p.changes
	}
	if a.awaitsIndex(p, old.Name) {
		if !types.IsInteger(old.Type) { // it may be a type that no index takes
			early = append(early, retypeClause(clause, old.Name, false))
		}
		early = append(early, in.index(old.Name))
	}
	if losesOrder {
		early = append(early, retypeClause(clause, old.Name, true))
	}
	return early, p.changes
}

// retypeClause gives a column the integer type that a clause has for it, and leaves its name, its place and its keys.
func retypeClause(clause *sqlparser.DDL, name string, counts bool) *sqlparser.DDL {
	wanted := clause.TableSpec.Columns[0].Type
	column := sqlparser.ColumnDefinition{Name: sqlparser.NewColIdent(name), Type: sqlparser.ColumnType{
		Type: wanted.Type, Unsigned: wanted.Unsigned, Autoincrement: sqlparser.BoolVal(counts),
	}}
	return &sqlparser.DDL{
		Action: sqlparser.AlterStr, Table: clause.Table, ColumnAction: sqlparser.ModifyStr, Column: clause.Column,
		TableSpec: &sqlparser.TableSpec{Columns: []*sqlparser.ColumnDefinition{&column}},
	}
}

package compat

import (
	"maps"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// MySQL builds the table that all clauses of an ALTER TABLE describe together. Here they run one after another, so they
// are put in an order in which no table on the way breaks a rule that the last one keeps.

// Altered is the table of an ALTER TABLE as it is before. It is zero if there is no such table.
type Altered struct {
	Columns sql.Schema
	// Unique has the columns of each unique index but the primary key, by its name.
	Unique map[string][]string
	// Converts is set if the statement has CONVERT TO.
	Converts bool
}

func (a Altered) column(name string) sql.Column {
	if i := a.Columns.IndexOfColName(name); i >= 0 {
		return *a.Columns[i]
	}
	return sql.Column{}
}

func dropsIndex(c *sqlparser.DDL) bool {
	return c.IndexSpec != nil && c.IndexSpec.Action == sqlparser.DropStr
}
func addsIndex(c *sqlparser.DDL) bool {
	return c.IndexSpec != nil && c.IndexSpec.Action == sqlparser.CreateStr
}
func dropsColumn(c *sqlparser.DDL) bool     { return c.ColumnAction == sqlparser.DropStr }
func dropsConstraint(c *sqlparser.DDL) bool { return c.ConstraintAction == sqlparser.DropStr }
func renamesTable(c *sqlparser.DDL) bool    { return c.Action == sqlparser.RenameStr }

func dropsPrimaryKey(c *sqlparser.DDL) bool {
	return dropsIndex(c) && c.IndexSpec.Type == sqlparser.PrimaryStr
}

func definesCounter(c *sqlparser.DDL) bool {
	return c.TableSpec != nil && len(c.TableSpec.Columns) > 0 && bool(c.TableSpec.Columns[0].Type.Autoincrement)
}

// givenName is the name that a clause gives to a column which did not have it. It may be empty.
func givenName(c *sqlparser.DDL) sqlparser.ColIdent {
	name := c.ToColumn
	switch c.ColumnAction {
	case sqlparser.AddStr:
		return c.TableSpec.Columns[0].Name
	case sqlparser.ChangeStr:
		name = c.TableSpec.Columns[0].Name
	}
	if name.Equal(c.Column) {
		return sqlparser.ColIdent{}
	}
	return name
}

func indexClause(table sqlparser.TableName, spec sqlparser.IndexSpec, columns ...sqlparser.ColIdent) *sqlparser.DDL {
	for _, column := range columns {
		spec.Fields = append(spec.Fields, &sqlparser.IndexField{Column: column})
	}
	return &sqlparser.DDL{Action: sqlparser.AlterStr, Table: table, IndexSpec: &spec}
}

func dropIndexClause(table sqlparser.TableName, name string) *sqlparser.DDL {
	return indexClause(table, sqlparser.IndexSpec{Action: sqlparser.DropStr, ToName: sqlparser.NewColIdent(name)})
}

// splitClauses keeps the order within both parts.
func splitClauses(clauses []*sqlparser.DDL, picks func(*sqlparser.DDL) bool) (picked, others []*sqlparser.DDL) {
	for _, clause := range clauses {
		if picks(clause) {
			picked = append(picked, clause)
		} else {
			others = append(others, clause)
		}
	}
	return picked, others
}

// doomedKeys takes out the drops of the unique indexes that go with the statement and whose values it changes, which
// would be tested in vain. An index goes if a clause drops it, or if all its columns go.
func (a Altered) doomedKeys(table sqlparser.TableName, clauses []*sqlparser.DDL) (drops, others []*sqlparser.DDL) {
	anyOn := func(column string, is func(*sqlparser.DDL) bool) bool {
		return slices.ContainsFunc(clauses, func(c *sqlparser.DDL) bool { return c.Column.EqualString(column) && is(c) })
	}
	changes := func(column string) bool {
		return a.Converts || anyOn(column, func(c *sqlparser.DDL) bool { return c.ColumnAction != "" })
	}
	counts := func(column string) bool { return a.column(column).AutoIncrement }
	stays := func(column string) bool {
		return !anyOn(column, dropsColumn) ||
			slices.ContainsFunc(clauses, func(c *sqlparser.DDL) bool { return givenName(c).EqualString(column) })
	}
	others = slices.Clone(clauses)
	for _, name := range slices.Sorted(maps.Keys(a.Unique)) {
		columns := a.Unique[name]
		if slices.ContainsFunc(columns, counts) || !slices.ContainsFunc(columns, changes) {
			continue
		}
		drop := slices.IndexFunc(others, func(c *sqlparser.DDL) bool {
			return dropsIndex(c) && !dropsPrimaryKey(c) && c.IndexSpec.ToName.EqualString(name)
		})
		switch {
		case drop < 0 && len(columns) > 1 && !slices.ContainsFunc(columns, stays):
			drops = append(drops, dropIndexClause(table, name))
		case drop >= 0 && !slices.ContainsFunc(others[:drop], addsIndex): // which a foreign key may need in its place
			drops = append(drops, others[drop])
			others = slices.Delete(others, drop, drop+1)
		}
	}
	if drops == nil {
		return nil, clauses
	}
	constraints, others := splitClauses(others, dropsConstraint)
	return append(constraints, drops...), others
}

// withFormulasDroppedFirst drops a generated column before those that it may read.
func (a Altered) withFormulasDroppedFirst(clauses []*sqlparser.DDL) []*sqlparser.DDL {
	first := slices.IndexFunc(clauses, dropsColumn)
	if first < 0 {
		return clauses
	}
	formulas, others := splitClauses(clauses[first:], func(c *sqlparser.DDL) bool {
		return dropsColumn(c) && a.column(c.Column.String()).Generated != nil
	})
	slices.SortStableFunc(formulas, func(c, d *sqlparser.DDL) int {
		return a.Columns.IndexOfColName(d.Column.String()) - a.Columns.IndexOfColName(c.Column.String())
	})
	return slices.Concat(clauses[:first], formulas, others)
}

// withKeysAfterTheirColumns lets a new index mean the columns that have its names after the statement.
func withKeysAfterTheirColumns(clauses []*sqlparser.DDL) []*sqlparser.DDL {
	var ordered, waiting []*sqlparser.DDL
	for i, clause := range clauses {
		var ready []*sqlparser.DDL
		waiting, ready = splitClauses(append(waiting, clause), func(key *sqlparser.DDL) bool {
			return addsIndex(key) && slices.ContainsFunc(clauses[i+1:], func(later *sqlparser.DDL) bool {
				name := givenName(later)
				return !name.IsEmpty() && slices.ContainsFunc(key.IndexSpec.Fields,
					func(field *sqlparser.IndexField) bool { return field.Column.Equal(name) })
			})
		})
		keys, others := splitClauses(ready, addsIndex)
		ordered = slices.Concat(ordered, others, keys)
	}
	return ordered
}

// interimIndex is on an AUTO_INCREMENT column, which must have an index at each step, until a later clause has made one.
const interimIndex = "relaychain interim"

// runs cuts the clauses where an interim index must come and go.
func (a Altered) runs(table sqlparser.TableName, clauses []*sqlparser.DDL) [][]*sqlparser.DDL {
	gap := a.gapForNewColumn(table, clauses)
	for _, other := range []keyGap{a.gapForOldCounter(clauses), a.gapForNewCounter(clauses)} {
		if !gap.isClosed() {
			gap = other
		}
	}
	if !gap.isClosed() {
		return [][]*sqlparser.DDL{clauses}
	}
	interim := sqlparser.IndexSpec{Action: sqlparser.CreateStr, ToName: sqlparser.NewColIdent(interimIndex)}
	return [][]*sqlparser.DDL{
		gap.before, append(gap.adding, indexClause(table, interim, gap.column)), gap.after[:1], gap.after[1:],
		{dropIndexClause(table, interimIndex)},
	}
}

// keyGap is a place among the clauses after which an AUTO_INCREMENT column would lack an index.
type keyGap struct {
	// adding has the clause that adds the column there, if it is new.
	before, adding, after []*sqlparser.DDL
	// column is its name at that place, and last its name in the end.
	column, last sqlparser.ColIdent
}

// isClosed reports whether a later clause makes the index. It is false for the zero keyGap.
func (g keyGap) isClosed() bool {
	return slices.ContainsFunc(g.after,
		func(c *sqlparser.DDL) bool { return addsIndex(c) && c.IndexSpec.Fields[0].Column.Equal(g.last) })
}

// gapForNewColumn adds an AUTO_INCREMENT column before the primary key goes, so that it numbers the rows in that order.
func (a Altered) gapForNewColumn(table sqlparser.TableName, clauses []*sqlparser.DDL) keyGap {
	drop := slices.IndexFunc(clauses, dropsPrimaryKey)
	if drop < 0 {
		return keyGap{}
	}
	after := slices.Clone(clauses[drop:])
	at := a.newCounterIn(after)
	if at < 0 {
		return keyGap{}
	}
	plain, spec, column := *after[at], *after[at].TableSpec, *after[at].TableSpec.Columns[0]
	plain.TableSpec, spec.Columns = &spec, []*sqlparser.ColumnDefinition{&column}
	if column.Type.KeyOpt == primaryKeyOption() {
		column.Type.KeyOpt, column.Type.NotNull = keyOption(""), true
		after[at] = indexClause(table, sqlparser.IndexSpec{Action: sqlparser.CreateStr, Type: sqlparser.PrimaryStr}, column.Name)
	} else {
		after = slices.Delete(after, at, at+1)
	}
	return keyGap{clauses[:drop], []*sqlparser.DDL{&plain}, after, column.Name, column.Name}
}

// gapForOldCounter is for an AUTO_INCREMENT column that stays as it is while the primary key goes.
func (a Altered) gapForOldCounter(clauses []*sqlparser.DDL) keyGap {
	drop := slices.IndexFunc(clauses, dropsPrimaryKey)
	at := slices.IndexFunc(a.Columns, func(c *sql.Column) bool { return c.AutoIncrement })
	if drop < 0 || at < 0 {
		return keyGap{}
	}
	column := sqlparser.NewColIdent(a.Columns[at].Name)
	if slices.ContainsFunc(clauses, func(c *sqlparser.DDL) bool { return c.Column.Equal(column) }) {
		return keyGap{}
	}
	return keyGap{before: clauses[:drop], after: clauses[drop:], column: column, last: column}
}

// gapForNewCounter is for a column that becomes AUTO_INCREMENT.
func (a Altered) gapForNewCounter(clauses []*sqlparser.DDL) keyGap {
	at := slices.IndexFunc(clauses, definesCounter)
	if at < 0 || clauses[at].ColumnAction == sqlparser.AddStr || !types.IsInteger(a.column(clauses[at].Column.String()).Type) {
		return keyGap{}
	}
	clause := clauses[at]
	return keyGap{before: clauses[:at], after: clauses[at:], column: clause.Column, last: clause.TableSpec.Columns[0].Name}
}

// newCounterIn finds a clause that adds an AUTO_INCREMENT column, if that can run before the others, or gives -1.
func (a Altered) newCounterIn(clauses []*sqlparser.DDL) int {
	at := slices.IndexFunc(clauses, definesCounter)
	if at < 0 || clauses[at].ColumnAction != sqlparser.AddStr || slices.ContainsFunc(clauses[:at],
		func(c *sqlparser.DDL) bool {
			isInTheWay := c.Column.Equal(givenName(clauses[at])) || a.column(c.Column.String()).AutoIncrement
			return c.ColumnAction != "" && (!dropsColumn(c) || isInTheWay)
		}) {
		return -1
	}
	return at
}

// FirstKey is the value of the clause AUTO_INCREMENT = n in the session's statement, if that is an ALTER TABLE, or 1.
func FirstKey(ctx *sql.Context) uint64 {
	first := uint64(1)
	for _, clause := range alterClauses(ctx) {
		if clause.AutoIncSpec != nil {
			given, _ := strconv.ParseUint(sqlparser.String(clause.AutoIncSpec.Value), 10, 64)
			first = max(given, 1)
		}
	}
	return first
}

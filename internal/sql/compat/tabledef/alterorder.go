package tabledef

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// MySQL builds the table that all clauses of an ALTER TABLE describe together. Here they run one after another, so they
// are put in an order in which no table on the way breaks a rule that the last one keeps.

// Altered is the table of an ALTER TABLE as it is before. It is zero if there is no such table.
type Altered struct {
	Columns sql.Schema
	// Keys are its indexes, the primary key among them.
	Keys []TableKey
	// Links are the ends that foreign keys have in it.
	Links []TableKey
	// Checks are the names of its checks.
	Checks []string
}

// TableKey is an index, or one end of a foreign key.
type TableKey struct {
	Name            string
	Columns         []string
	Primary, Unique bool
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

func dropsColumn(c *sqlparser.DDL) bool { return c.ColumnAction == sqlparser.DropStr }

func dropsConstraint(c *sqlparser.DDL) bool { return c.ConstraintAction == sqlparser.DropStr }

func renamesTable(c *sqlparser.DDL) bool { return c.Action == sqlparser.RenameStr }

func dropsPrimaryKey(c *sqlparser.DDL) bool {
	return dropsIndex(c) && c.IndexSpec.Type == sqlparser.PrimaryStr
}

func dropsOtherIndex(c *sqlparser.DDL) bool { return dropsIndex(c) && !dropsPrimaryKey(c) }

func addsConstraint(c *sqlparser.DDL) bool {
	return c.ConstraintAction == sqlparser.AddStr && c.ColumnAction == ""
}

func definesPrimaryKey(c *sqlparser.DDL) bool {
	return c.TableSpec != nil && len(c.TableSpec.Columns) > 0 &&
		c.TableSpec.Columns[0].Type.KeyOpt == syntax.PrimaryKeyOption()
}

func addsPrimaryKey(c *sqlparser.DDL) bool {
	return addsIndex(c) && c.IndexSpec.Type == sqlparser.PrimaryStr || definesPrimaryKey(c)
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

func (key TableKey) dropClause(table sqlparser.TableName) *sqlparser.DDL {
	if key.Primary {
		return indexClause(table, sqlparser.IndexSpec{Action: sqlparser.DropStr, Type: sqlparser.PrimaryStr})
	}
	return dropIndexClause(table, key.Name)
}

// phases are the clauses of a statement by their kinds, in the order in which they run.
type phases struct {
	constraintDrops, indexDrops, primaryDrops []*sqlparser.DDL
	// changes are those of the columns and of the table's options.
	changes                       []*sqlparser.DDL
	indexes, constraints, renames []*sqlparser.DDL
}

func (a Altered) phases(table sqlparser.TableName, clauses []*sqlparser.DDL) (p phases) {
	p.constraintDrops, clauses = syntax.Partition(a.withPlainKeyDrops(clauses), dropsConstraint)
	p.indexDrops, clauses = syntax.Partition(clauses, dropsOtherIndex)
	p.primaryDrops, clauses = syntax.Partition(clauses, dropsPrimaryKey)
	p.indexes, clauses = syntax.Partition(clauses, addsIndex)
	p.constraints, clauses = syntax.Partition(clauses, addsConstraint)
	p.renames, clauses = syntax.Partition(clauses, renamesTable)
	p.changes = a.withRespeltColumns(withCollationFirst(a.withFormulasDroppedFirst(clauses)))
	// A unique key that loses all its columns goes first, so that what is left of it on the way is not tested.
	for _, key := range a.Keys {
		switch {
		case p.drops(key) || slices.ContainsFunc(key.Columns, p.keepsColumn):
		case key.Primary:
			p.primaryDrops = append(p.primaryDrops, key.dropClause(table))
		case key.Unique && len(key.Columns) > 1:
			p.indexDrops = append(p.indexDrops, key.dropClause(table))
		}
	}
	return p
}

// withPlainKeyDrops gives one spelling to the drop of a key: DROP CONSTRAINT can mean a unique one, and DROP INDEX the
// primary one.
func (a Altered) withPlainKeyDrops(clauses []*sqlparser.DDL) []*sqlparser.DDL {
	clauses = slices.Clone(clauses)
	for i, c := range clauses {
		for _, key := range a.Keys {
			isNamesake := func(name string) bool { return strings.EqualFold(name, key.Name) }
			asIndex := key.Primary && dropsIndex(c) && isNamesake(c.IndexSpec.ToName.String())
			asConstraint := key.Unique && dropsConstraint(c) && c.TableSpec.Constraints[0].Details == nil &&
				isNamesake(c.TableSpec.Constraints[0].Name) && !slices.ContainsFunc(a.Checks, isNamesake) &&
				!slices.ContainsFunc(a.Links, func(link TableKey) bool { return isNamesake(link.Name) })
			if asIndex || asConstraint {
				clauses[i] = key.dropClause(c.Table)
				clauses[i].Auth = c.Auth
			}
		}
	}
	return clauses
}

func (p phases) adds(kind func(*sqlparser.DDL) bool) bool {
	return slices.ContainsFunc(p.changes, kind) || slices.ContainsFunc(p.indexes, kind)
}

func (p phases) drops(key TableKey) bool {
	if key.Primary {
		return len(p.primaryDrops) > 0
	}
	return slices.ContainsFunc(
		p.indexDrops,
		func(c *sqlparser.DDL) bool { return c.IndexSpec.ToName.EqualString(key.Name) },
	)
}

// refuseSecondPrimaryKey is for PRIMARY KEY in a column's definition, with which the engine would change the key that is
// there. It may repeat what is so already.
func (a Altered) refuseSecondPrimaryKey(p phases) error {
	defining, _ := syntax.Partition(p.changes, definesPrimaryKey)
	isSecond := len(defining) > 1
	for _, key := range a.Keys {
		if key.Primary && !p.drops(key) && len(defining) == 1 {
			isSecond = len(key.Columns) > 1 || !defining[0].Column.EqualString(key.Columns[0])
		}
	}
	if isSecond {
		return sql.ErrMultiplePrimaryKeysDefined.New()
	}
	return nil
}

func (p phases) dropsColumn(name string) bool {
	return slices.ContainsFunc(
		p.changes,
		func(c *sqlparser.DDL) bool { return dropsColumn(c) && c.Column.EqualString(name) },
	)
}

// keepsColumn reports whether a column stays, or another gets its name.
func (p phases) keepsColumn(name string) bool {
	return !p.dropsColumn(name) ||
		slices.ContainsFunc(p.changes, func(c *sqlparser.DDL) bool { return givenName(c).EqualString(name) })
}

// withFormulasDroppedFirst drops a generated column before those that it may read.
func (a Altered) withFormulasDroppedFirst(clauses []*sqlparser.DDL) []*sqlparser.DDL {
	first := slices.IndexFunc(clauses, dropsColumn)
	if first < 0 {
		return clauses
	}
	formulas, others := syntax.Partition(clauses[first:], func(c *sqlparser.DDL) bool {
		return dropsColumn(c) && a.column(c.Column.String()).Generated != nil
	})
	slices.SortStableFunc(formulas, func(c, d *sqlparser.DDL) int {
		return a.Columns.IndexOfColName(d.Column.String()) - a.Columns.IndexOfColName(c.Column.String())
	})
	return slices.Concat(clauses[:first], formulas, others)
}

type firstKey struct{}

// WithFirstKey sets FirstKey for a statement that names none.
func WithFirstKey(ctx *sql.Context, first uint64) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, firstKey{}, first))
}

// FirstKey is where a new AUTO_INCREMENT column begins. That is the n of an ALTER TABLE's clause AUTO_INCREMENT = n.
func FirstKey(ctx *sql.Context) uint64 {
	first, _ := ctx.Value(firstKey{}).(uint64)
	for _, clause := range alterClauses(ctx) {
		if clause.AutoIncSpec != nil {
			first, _ = strconv.ParseUint(sqlparser.String(clause.AutoIncSpec.Value), 10, 64)
		}
	}
	return max(first, 1)
}

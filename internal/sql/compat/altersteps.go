package compat

import (
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine plans all clauses of an ALTER TABLE at once, and does not foresee where the earlier ones leave the
// columns, or under which names. A later clause then copies values into the wrong column.
func init() {
	register(Correction{Name: "altersteps", Statement: refuseTangledClauses, Node: keepColumnOrder})
}

// AlterSteps cuts an ALTER TABLE into statements that the engine gets right, to be run in turn.
func AlterSteps(alter *sqlparser.AlterTable) []*sqlparser.AlterTable {
	var steps []*sqlparser.AlterTable
	rest := *alter
	rest.Statements = withUniqueClauses(alter)
	for i := 1; i < len(rest.Statements); i++ {
		if earlier := rest.Statements[:i]; needsNewPlan(earlier, rest.Statements[i]) {
			step := rest
			step.Statements, rest.Statements, i = earlier, rest.Statements[i:], 0
			steps = append(steps, &step)
		}
	}
	return append(steps, &rest)
}

// needsNewPlan leaves most clauses about keys with the ones before, since an AUTO_INCREMENT column is valid only with
// its key, and an index may be dropped together with its column.
func needsNewPlan(earlier []*sqlparser.DDL, clause *sqlparser.DDL) bool {
	if clause.IndexSpec == nil {
		return slices.ContainsFunc(earlier, rearrangesColumns)
	}
	counts := func(c *sqlparser.DDL) bool {
		return c.TableSpec != nil && len(c.TableSpec.Columns) > 0 && bool(c.TableSpec.Columns[0].Type.Autoincrement)
	}
	renames := func(c *sqlparser.DDL) bool {
		return c.ColumnAction == sqlparser.ChangeStr || c.ColumnAction == sqlparser.RenameStr
	}
	return clause.IndexSpec.Action == sqlparser.CreateStr && slices.ContainsFunc(earlier, renames) &&
		!slices.ContainsFunc(earlier, counts)
}

// withUniqueClauses moves the word UNIQUE from a column's definition to a clause of its own. The engine would give the
// index the column's name even if that is taken.
func withUniqueClauses(alter *sqlparser.AlterTable) (clauses []*sqlparser.DDL) {
	for _, clause := range alter.Statements {
		if clause.TableSpec == nil || len(clause.TableSpec.Columns) != 1 ||
			!slices.Contains(uniqueOptions(), clause.TableSpec.Columns[0].Type.KeyOpt) {
			clauses = append(clauses, clause)
			continue
		}
		plain, spec, column := *clause, *clause.TableSpec, *clause.TableSpec.Columns[0]
		plain.TableSpec, spec.Columns, column.Type.KeyOpt = &spec, []*sqlparser.ColumnDefinition{&column}, keyOption("")
		clauses = append(clauses, &plain, &sqlparser.DDL{
			Action: sqlparser.AlterStr, Table: clause.Table, IndexSpec: &sqlparser.IndexSpec{
				Action: sqlparser.CreateStr, Type: sqlparser.UniqueStr,
				Fields: []*sqlparser.IndexField{{Column: column.Name}},
			},
		})
	}
	return clauses
}

var uniqueOptions = sync.OnceValue(func() []sqlparser.ColumnKeyOption {
	return []sqlparser.ColumnKeyOption{keyOption("UNIQUE"), keyOption("UNIQUE KEY")}
})

// keepColumnOrder shows a change of the primary key the columns in the order that the clause before has left them in.
func keepColumnOrder(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	key, ok := node.(*plan.AlterPK)
	if !ok {
		return node, transform.SameTree, nil
	}
	table, found, err := key.Database().GetTableInsensitive(ctx, key.Table.(sql.Nameable).Name())
	if !found || err != nil {
		return node, transform.SameTree, err
	}
	present := table.Schema(ctx)
	byPlace := func(a, b *sql.Column) int { return present.IndexOfColName(a.Name) - present.IndexOfColName(b.Name) }
	if slices.IsSortedFunc(key.TargetSchema(), byPlace) {
		return node, transform.SameTree, nil
	}
	ordered, err := key.WithTargetSchema(slices.SortedStableFunc(slices.Values(key.TargetSchema()), byPlace))
	return ordered, transform.NewTree, err
}

func rearrangesColumns(clause *sqlparser.DDL) bool {
	return clause.ColumnOrder != nil ||
		slices.Contains([]string{sqlparser.RenameStr, sqlparser.ChangeStr, sqlparser.DropStr}, clause.ColumnAction)
}

// refuseTangledClauses keeps the steps from acting on a column under its new name. In MySQL a clause means the column
// that had the name before the statement.
func refuseTangledClauses(statement sqlparser.Statement) (sqlparser.Statement, error) {
	alter, ok := statement.(*sqlparser.AlterTable)
	if !ok {
		return statement, nil
	}
	var newNames []sqlparser.ColIdent
	for _, clause := range alter.Statements {
		if clause.ColumnAction != sqlparser.AddStr && slices.ContainsFunc(newNames, clause.Column.Equal) {
			return nil, Unsupported("an ALTER TABLE cannot both give a column the name %s and change a column of that "+
				"name; use two statements", clause.Column.String())
		}
		name := clause.ToColumn
		if clause.ColumnAction == sqlparser.ChangeStr {
			name = clause.TableSpec.Columns[0].Name
		}
		if !name.IsEmpty() && !name.Equal(clause.Column) {
			newNames = append(newNames, name)
		}
	}
	return statement, nil
}

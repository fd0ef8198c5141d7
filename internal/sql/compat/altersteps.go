package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine plans all clauses of an ALTER TABLE at once, and does not foresee where the earlier ones leave the columns,
// or under which names. A later clause then copies values into the wrong column.
func init() {
	Register(Correction{Name: "altersteps", Statement: refuseTangledClauses, Node: keepColumnOrder})
}

// AlterSteps cuts an ALTER TABLE into statements that the engine gets right, to be run in turn.
// A clause about a key stays with the one before, since an AUTO_INCREMENT column is valid only with its key.
func AlterSteps(alter *sqlparser.AlterTable) []*sqlparser.AlterTable {
	var steps []*sqlparser.AlterTable
	rest := *alter
	for i := 1; i < len(rest.Statements); i++ {
		earlier, isKey := rest.Statements[:i], rest.Statements[i].IndexSpec != nil
		if !isKey && slices.ContainsFunc(earlier, rearrangesColumns) {
			step := rest
			step.Statements, rest.Statements, i = earlier, rest.Statements[i:], 0
			steps = append(steps, &step)
		}
	}
	return append(steps, &rest)
}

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

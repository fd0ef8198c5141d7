package naming

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// ColumnsBehind gives the column of a table that each result of a query is, under whatever alias, or nil for one that is
// computed. The engine's schema forgets the column at an alias. It is for a plan that has not been optimized, and gives
// nothing if no column has an alias.
func ColumnsBehind(ctx *sql.Context, query sql.Node) []*sql.Column {
	aliased, tables := make(map[sql.ColumnId]sql.ColumnId), []plan.TableIdNode(nil)
	var visit func(sql.Node)
	visit = func(node sql.Node) {
		if table, ok := node.(plan.TableIdNode); ok { // which a set operation is too
			tables = append(tables, table)
			return
		}
		for _, child := range node.Children() {
			visit(child)
		}
		for _, e := range plantree.ExpressionsOf(node) {
			if field, ok := plantree.WithoutAlias(e).(*expression.GetField); ok && plantree.IsOfType[*expression.Alias](e) {
				aliased[plantree.ColumnID(e)] = field.Id()
			}
		}
	}
	results := plantree.SelectList(query)
	if results != nil {
		visit(query)
	}
	if len(aliased) == 0 {
		return nil
	}
	columns := make(map[sql.ColumnId]*sql.Column)
	for _, table := range tables {
		schema := table.Schema(ctx)
		for i, field := range plantree.FieldsOf(ctx, table) {
			columns[plantree.ColumnID(field)] = schema[i]
		}
	}
	behind := make([]*sql.Column, len(results))
	for i, e := range results {
		if field, ok := plantree.WithoutAlias(e).(*expression.GetField); ok && field.Id() != 0 {
			if behind[i] = columns[field.Id()]; behind[i] == nil {
				behind[i] = columns[aliased[field.Id()]]
			}
		}
	}
	return behind
}

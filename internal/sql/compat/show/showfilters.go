package show

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine drops the WHERE of SHOW INDEX and a LIKE with an empty pattern, and minds the case of a column's name.
// It gives the WHERE of SHOW VARIABLES no value to look at.
func Filters() hook.Correction {
	return hook.Correction{
		Name: "showfilters", Statement: keepShowFilter, Node: filterVariables, Iterator: runShowIndexes,
	}
}

func keepShowFilter(statement sqlparser.Statement) (sqlparser.Statement, error) {
	show, ok := statement.(*sqlparser.Show)
	if !ok {
		return statement, nil
	}
	if show.ShowIndexFilterOpt != nil {
		return selectIndexes(show)
	}
	filter := show.Filter
	if show.ShowTablesOpt != nil {
		filter = show.ShowTablesOpt.Filter
	}
	switch kind := strings.ToLower(show.Type); {
	case filter == nil:
	case filter.Filter == nil && filter.Like == "":
		filter.Filter = sqlparser.BoolVal(false)
	case kind == "columns" || kind == "fields":
		if filter.Filter == nil {
			pattern := sqlparser.NewStrVal([]byte(filter.Like))
			filter.Filter = &sqlparser.ComparisonExpr{
				Left: sqlparser.NewColName("Field"), Operator: sqlparser.LikeStr, Right: pattern,
			}
			filter.Like = ""
		}
		return show, syntax.RewriteSyntax(&filter.Filter, ignoringCaseOf("Field"))
	}
	return show, nil
}

func filterVariables(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	show, ok := node.(*plan.ShowVariables)
	readsValue := func(_ *sql.Context, e sql.Expression) bool {
		field, ok := e.(*expression.GetField)
		return ok && strings.EqualFold(field.Name(), "value")
	}
	if !ok || show.Filter == nil || !transform.InspectExpr(ctx, show.Filter, readsValue) {
		return node, transform.SameTree, nil
	}
	return plan.NewFilter(ctx, show.Filter, plan.NewShowVariables(nil, show.Global)), transform.NewTree, nil
}

func ignoringCaseOf(columns ...string) syntax.SyntaxRewrite {
	return func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if column, ok := node.(*sqlparser.ColName); ok && slices.ContainsFunc(columns, column.Name.EqualString) {
			return &sqlparser.CollateExpr{Expr: column, Collation: "utf8mb4_0900_as_ci"}, nil
		}
		return node, nil
	}
}

// indexesTable is a derived table that stands for SHOW INDEX of the table that it reads. The condition is a HAVING,
// which the planner does not move inside.
const indexesTable = "relaychain_indexes"

func selectIndexes(show *sqlparser.Show) (sqlparser.Statement, error) {
	table := show.Table
	if show.Database != "" {
		table.DbQualifier = sqlparser.NewTableIdent(show.Database)
	}
	inner := &sqlparser.Select{From: sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: table}}}
	for _, column := range new(plan.ShowIndexes).Schema(nil) {
		value := syntax.Apply("concat", sqlparser.NewStrVal(nil))
		if types.IsNumber(column.Type) {
			value = syntax.Apply("abs", syntax.Integer(0))
		}
		inner.SelectExprs = append(inner.SelectExprs, &sqlparser.AliasedExpr{
			Expr: value, As: sqlparser.NewColIdent(column.Name),
		})
	}
	derived := &sqlparser.AliasedTableExpr{
		Expr: &sqlparser.Subquery{Select: inner}, As: sqlparser.NewTableIdent(indexesTable),
	}
	query := &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From:        sqlparser.TableExprs{derived},
		Having:      sqlparser.NewWhere(sqlparser.HavingStr, show.ShowIndexFilterOpt),
	}
	return query, syntax.RewriteSyntax(&query.Having.Expr, ignoringCaseOf("Key_name", "Column_name"))
}

func runShowIndexes(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	derived, ok := node.(*plan.SubqueryAlias)
	if !ok || derived.Name() != indexesTable {
		return nil, nil
	}
	var read *plan.ResolvedTable
	transform.Inspect(derived.Child, func(node sql.Node) bool {
		if table, ok := node.(*plan.ResolvedTable); ok {
			read = table
		}
		_, view := node.(*plan.SubqueryAlias)
		return !view
	})
	if read == nil {
		return sql.RowsToRowIter(), nil
	}
	// The table is opened again for the columns that the planner has left out.
	whole, _, err := read.Database().GetTableInsensitive(ctx, read.Name())
	table, indexed := whole.(sql.IndexAddressable)
	if !indexed || err != nil {
		return sql.RowsToRowIter(), err
	}
	indexes, err := table.GetIndexes(ctx)
	if err != nil {
		return nil, err
	}
	show := plan.NewShowIndexes(plan.NewResolvedTable(whole, read.Database(), nil))
	show.IndexesToShow = slices.DeleteFunc(slices.Clone(indexes), sql.Index.IsGenerated)
	return executor.Build(ctx, show, row)
}

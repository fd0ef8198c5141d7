package plantree

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// Draws reports whether an expression, apart from its subqueries, has another value at each evaluation.
func Draws(e sql.Expression) bool {
	return e != nil && (IsVolatileExpression(e) || slices.ContainsFunc(e.Children(), Draws))
}

// IsVolatile reports whether two runs with the same parameters may differ.
func IsVolatile(ctx *sql.Context, node sql.Node) bool {
	if IsOfNodeType[*DrawnTable](node) && !DependsOnRun(ctx, node) {
		return false
	}
	return slices.ContainsFunc(ExpressionsOf(node), func(e sql.Expression) bool {
		return HasPart(ctx, e, IsVolatileExpression)
	}) || slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return IsVolatile(ctx, child) })
}

var VolatileFunctions = []string{"rand", "uuid", "uuid_short", "random_bytes", "sleep"}

func IsVolatileExpression(e sql.Expression) bool {
	switch e := e.(type) {
	case subqueryRunner:
		return e.Query().Volatile
	case sql.FunctionExpression:
		return slices.Contains(VolatileFunctions, strings.ToLower(e.FunctionName()))
	}
	return false
}

// DependsOnRun reports whether a node reads an outer row, or a round of a recursion.
func DependsOnRun(ctx *sql.Context, node sql.Node) bool {
	return HasExpression(ctx, node, IsOfType[*Parameter]) || ReadsWorkingTable(node)
}

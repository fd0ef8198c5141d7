package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// An average is rounded as soon as it is computed. Inside an expression MySQL keeps its further places, as it does
// those of a quotient. So there it is one.
func init() { register(Correction{Name: "averagedigits", Order: -2, Syntax: divideAverages}) }

func divideAverages(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.BinaryExpr:
		n.Left, n.Right = asQuotient(n.Left), asQuotient(n.Right)
	case *sqlparser.ComparisonExpr:
		n.Left, n.Right = asQuotient(n.Left), asQuotient(n.Right)
	case *sqlparser.UnaryExpr:
		n.Expr = asQuotient(n.Expr)
	case *sqlparser.ConvertExpr:
		n.Expr = asQuotient(n.Expr)
	case *sqlparser.FuncExpr:
		for _, argument := range n.Exprs {
			if aliased, ok := argument.(*sqlparser.AliasedExpr); ok {
				aliased.Expr = asQuotient(aliased.Expr)
			}
		}
	}
	return node, nil
}

// asQuotient leaves an average alone whose argument must not be evaluated twice, or has a subquery, whose copies would
// double with each level.
func asQuotient(e sqlparser.Expr) sqlparser.Expr {
	average, ok := withoutParentheses(e).(*sqlparser.FuncExpr)
	if !ok || average.Name.Lowered() != "avg" || !isRepeatable(average.Exprs) || hasSubquery(average) {
		return e
	}
	sum, count := copySyntax(average), copySyntax(average)
	sum.Name, count.Name = sqlparser.NewColIdent("sum"), sqlparser.NewColIdent("count")
	return apply(operators[sqlparser.DivStr].names, sum, count)
}

func hasSubquery(root sqlparser.SQLNode) (found bool) {
	eachSyntaxNode(root, func(*sqlparser.Subquery) { found = true })
	return found
}

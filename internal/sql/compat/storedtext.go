package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const parenthesesFunction = "relaychain_parentheses"

// A check, a default, a generated column or an index on an expression is stored as the engine prints it, and that text
// may mean something else. It lacks the parentheses around IS and LIKE, so a = (b IS NULL) comes back as
// (a = b) IS NULL. It also lacks any ESCAPE clause.
func init() {
	register(Correction{
		Name: "storedtext", Syntax: mendStoredText, Definition: keepParentheses,
		Functions: []sql.Function{sql.Function1{Name: parenthesesFunction, Fn: inParentheses}},
	})
}

func mendStoredText(node sqlparser.SQLNode) (_ sqlparser.SQLNode, err error) {
	var fields []*sqlparser.IndexField
	switch n := node.(type) {
	case *sqlparser.IndexSpec:
		fields = n.Fields
	case *sqlparser.IndexDefinition:
		fields = n.Fields
	case *sqlparser.DefaultSpec:
		keepParentheses(n)
	case *sqlparser.ColumnDefinition, *sqlparser.ConstraintDefinition:
	default:
		return node, nil
	}
	eachSyntaxNode(node, func(like *sqlparser.ComparisonExpr) {
		if escape, ok := like.Escape.(*sqlparser.SQLVal); like.Escape != nil && (!ok || string(escape.Val) != `\`) {
			err = Unsupported("a LIKE in a table's definition cannot have an ESCAPE clause; escape with a backslash")
		}
	})
	for _, field := range fields {
		if field.Expression != nil {
			keepParentheses(field.Expression)
		}
	}
	return node, err
}

func keepParentheses(definition sqlparser.SQLNode) {
	eachSyntaxNode(definition, func(e sqlparser.Expr) {
		var operands []*sqlparser.Expr
		switch e := e.(type) {
		case *sqlparser.BinaryExpr:
			operands = append(operands, &e.Left, &e.Right)
		case *sqlparser.ComparisonExpr:
			operands = append(operands, &e.Left, &e.Right)
		case *sqlparser.RangeCond:
			operands = append(operands, &e.Left, &e.From, &e.To)
		case *sqlparser.UnaryExpr:
			operands = append(operands, &e.Expr)
		case *sqlparser.FuncExpr: // which may stand for an operator by now
			for _, argument := range e.Exprs {
				if plain, ok := argument.(*sqlparser.AliasedExpr); ok && !e.Name.EqualString(parenthesesFunction) {
					operands = append(operands, &plain.Expr)
				}
			}
		}
		for _, operand := range operands {
			if pair, ok := (*operand).(*sqlparser.ParenExpr); ok && printsBare(pair) {
				*operand = apply(parenthesesFunction, *operand)
			}
		}
	})
}

// printsBare reports whether the engine prints a condition without parentheses around it.
func printsBare(e sqlparser.Expr) bool {
	switch e := e.(type) {
	case *sqlparser.ParenExpr:
		return printsBare(e.Expr)
	case *sqlparser.IsExpr:
		return slices.Contains([]string{sqlparser.IsNullStr, sqlparser.IsTrueStr, sqlparser.IsFalseStr}, e.Operator)
	case *sqlparser.ComparisonExpr:
		return e.Operator == sqlparser.LikeStr
	}
	return false
}

type parenthesized struct{ sql.Expression }

func inParentheses(_ *sql.Context, e sql.Expression) sql.Expression { return &parenthesized{e} }

func (p *parenthesized) String() string             { return "(" + p.Expression.String() + ")" }
func (p *parenthesized) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p *parenthesized) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return inParentheses(ctx, children[0]), nil
}

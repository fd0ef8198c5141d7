package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

const (
	operandFunction    = "relaychain_operand"
	comparisonFunction = "relaychain_comparison"
)

func Definitions() hook.Correction {
	return hook.Correction{
		Name: "definitions", Definition: mendDefinition,
		Functions: []sql.Function{
			sql.Function1{Name: operandFunction, Fn: typing.WithAllDigits},
			sql.Function1{Name: comparisonFunction, Fn: asDefinedComparison},
		},
	}
}

// Checks, defaults and generated columns are evaluated outside the nodes of a plan, where nothing corrects them later.
// No index serves them either, so their comparisons are mended while they are built.

// mendDefinition passes each comparison through asDefinedComparison, and keeps its DECIMAL operands from rounding the
// others.
func mendDefinition(definition sqlparser.SQLNode) {
	_ = syntax.RewriteSyntax(&definition, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		switch n := node.(type) {
		case *sqlparser.ComparisonExpr:
			n.Left, n.Right = asOperand(n.Left), asOperand(n.Right)
		case *sqlparser.RangeCond:
			n.Left, n.From, n.To = asOperand(n.Left), asOperand(n.From), asOperand(n.To)
		case *sqlparser.CaseExpr:
			n.Expr = asOperand(n.Expr)
		default:
			return node, nil
		}
		return syntax.Apply(comparisonFunction, node.(sqlparser.Expr)), nil
	})
}

// definedComparison is stored as it was written, and evaluated as corrected.
type definedComparison struct {
	sql.Expression
	corrected sql.Expression
}

func asDefinedComparison(ctx *sql.Context, written sql.Expression) sql.Expression {
	if !written.Resolved() {
		return written
	}
	corrected, allSame := written, transform.SameTree
	for _, correct := range []transform.ExprFunc{
		typing.CastOperandsToBytes, typing.PlanDatesOfExpression, underListedCollation, typing.FitConstants, typing.ExactIn,
		functions.SettleChoices, inheritCollation, typing.WeighRows, typing.CompareInTextOrder,
	} {
		next, same, err := transform.Expr(ctx, corrected, correct)
		if err != nil {
			return written
		}
		corrected, allSame = next, allSame && same
	}
	if allSame == transform.SameTree {
		return written
	}
	return &definedComparison{written, corrected}
}

func (c *definedComparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return c.corrected.Eval(ctx, row)
}

func (c *definedComparison) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *definedComparison) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return asDefinedComparison(ctx, children[0]), nil
}

func asOperand(e sqlparser.Expr) sqlparser.Expr {
	switch e := e.(type) {
	case nil, *sqlparser.Subquery:
		return e
	case sqlparser.ValTuple:
		for i := range e {
			e[i] = asOperand(e[i])
		}
		return e
	}
	return syntax.Apply(operandFunction, e)
}

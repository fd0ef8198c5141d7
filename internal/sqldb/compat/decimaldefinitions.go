package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const operandFunction = "relaychain_operand"

func init() {
	Register(Correction{
		Name: "decimaldefinitions", Order: orderOfDigits, Definition: mendDefinition,
		Functions: []sql.Function{sql.Function1{Name: operandFunction, Fn: withAllDigits}},
	})
}

// Checks, defaults and generated columns are evaluated outside the nodes of a plan, where nothing corrects them later.
// No index serves them either, so their comparisons are mended while they are built.

// mendDefinition keeps the DECIMAL operands of comparisons from rounding the others.
func mendDefinition(definition sqlparser.SQLNode) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.ComparisonExpr:
			n.Left, n.Right = asOperand(n.Left), asOperand(n.Right)
		case *sqlparser.RangeCond:
			n.Left, n.From, n.To = asOperand(n.Left), asOperand(n.From), asOperand(n.To)
		case *sqlparser.CaseExpr:
			n.Expr = asOperand(n.Expr)
		}
		return true, nil
	}, definition)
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
	return apply(operandFunction, e)
}

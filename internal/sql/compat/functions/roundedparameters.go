package functions

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

const roundedFunction = "relaychain_rounded"

// MySQL's ROUND and TRUNCATE take an integer parameter for a DECIMAL, which has a sign whatever it is then added to.
func RoundedParameters() hook.Correction {
	return hook.Correction{
		Name: "roundedparameters", Syntax: markRounded,
		Functions: []sql.Function{sql.Function1{Name: roundedFunction, Fn: newRounded}},
	}
}

func markRounded(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	call, ok := node.(*sqlparser.FuncExpr)
	if !ok || len(call.Exprs) == 0 || !call.Name.EqualString("round") && !call.Name.EqualString("truncate") {
		return node, nil
	}
	if first, ok := call.Exprs[0].(*sqlparser.AliasedExpr); ok &&
		syntax.ParameterName(syntax.WithoutParentheses(first.Expr)) != "" {
		first.Expr = syntax.Apply(roundedFunction, first.Expr)
	}
	return node, nil
}

func newRounded(ctx *sql.Context, argument sql.Expression) sql.Expression {
	if literal, isBound := argument.(*expression.Literal); isBound && types.IsInteger(literal.Type(ctx)) {
		const digitsOfAnInteger = 20
		return scalar.CastTo(literal, types.MustCreateDecimalType(digitsOfAnInteger, 0))
	}
	return argument
}

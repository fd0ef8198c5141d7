package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine plans ANY_VALUE as an aggregate, and so fails on one in a WHERE or an ON. There it is just its argument.
func AnyValue() hook.Correction {
	return hook.Correction{Name: "anyvalue", Syntax: dropAnyValueOfRows}
}

func dropAnyValueOfRows(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var condition *sqlparser.Expr
	switch n := node.(type) {
	case *sqlparser.Where:
		if n.Type == sqlparser.WhereStr {
			condition = &n.Expr
		}
	case *sqlparser.JoinTableExpr:
		condition = &n.Condition.On
	}
	if condition == nil {
		return node, nil
	}
	arguments := make(map[*sqlparser.FuncExpr]*sqlparser.AliasedExpr)
	WalkWhole(*condition, func(part sqlparser.SQLNode) bool {
		if call, ok := part.(*sqlparser.FuncExpr); ok && OnlyArgument(call, "any_value") != nil {
			arguments[call] = OnlyArgument(call, "any_value")
		}
		_, nested := part.(*sqlparser.Subquery)
		return !nested
	})
	if len(arguments) == 0 {
		return node, nil
	}
	return node, RewriteSyntax(condition, func(part sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if call, ok := part.(*sqlparser.FuncExpr); ok && arguments[call] != nil {
			return &sqlparser.ParenExpr{Expr: arguments[call].Expr}, nil
		}
		return part, nil
	})
}

package functions

import (
	"bytes"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The planner computes only one of the calls that print alike in lower case. That joins SUM(grade = 'a') with
// SUM(grade = 'A'), and it prints all frames that begin at UNBOUNDED PRECEDING the same. So wherever several calls have
// a text, a parameter or a window, each but the first gets a number into its first argument. So do the keys
// of windows and orders that have a text.
func AlikeCalls() hook.Correction {
	return hook.Correction{Name: "alikecalls", Statement: tagAlikeCalls, Functions: []sql.Function{
		sql.Function2{Name: plantree.TagFunction, Fn: func(_ *sql.Context, e, tag sql.Expression) sql.Expression {
			return plantree.Tagged{Expression: e, Tag: tag.String()}
		}},
		sql.Function1{Name: "ntile", Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
			return ntile{window.NewNTile(ctx, e).(sql.WindowAdaptableExpression), e.String()}
		}},
	}}
}

func tagAlikeCalls(statement sqlparser.Statement) (sqlparser.Statement, error) {
	var arguments []sqlparser.SelectExprs
	var keys []*sqlparser.Expr
	noteKeys := func(order sqlparser.OrderBy, partition sqlparser.Exprs) {
		for i := range partition {
			keys = append(keys, &partition[i])
		}
		for _, key := range order {
			keys = append(keys, &key.Expr)
		}
	}
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.ColumnDefinition, *sqlparser.ConstraintDefinition:
			return false
		case *sqlparser.Select:
			noteKeys(n.OrderBy[min(1, len(n.OrderBy)):], nil)
		case *sqlparser.WindowDef:
			noteKeys(n.OrderBy, n.PartitionBy)
		case *sqlparser.Over:
			noteKeys(n.OrderBy, n.PartitionBy)
		case *sqlparser.GroupConcatExpr:
			arguments = append(arguments, n.Exprs)
		case *sqlparser.FuncExpr:
			aggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, n.Name.Lowered())
			if len(n.Exprs) > 0 && (n.Over != nil || aggregate && (hasText(n.Exprs) || namesDatabase(n.Exprs))) {
				arguments = append(arguments, n.Exprs)
			}
		}
		return true
	})
	for i, key := range keys {
		if _, constant := syntax.WithoutParentheses(*key).(*sqlparser.SQLVal); !constant && hasText(*key) {
			*key = syntax.Apply(plantree.TagFunction, *key, syntax.Integer(i+1))
		}
	}
	for i, list := range arguments {
		if i > 0 || hasValue(list, isDouble) {
			TagFirst(list, i+1)
		}
	}
	return statement, nil
}

func hasText(root sqlparser.SQLNode) bool {
	return hasValue(root, func(value *sqlparser.SQLVal) bool {
		return value.Type == sqlparser.StrVal || value.Type == sqlparser.ValArg || isDouble(value)
	})
}

// namesDatabase looks for a table of a subquery, which prints without its database.
func namesDatabase(root sqlparser.SQLNode) (found bool) {
	syntax.EachSyntaxNode(root, func(table sqlparser.TableName) { found = found || !table.DbQualifier.IsEmpty() })
	return found
}

// isDouble picks a number such as 3e0, which prints as 3 does.
func isDouble(value *sqlparser.SQLVal) bool {
	return value.Type == sqlparser.FloatVal && bytes.ContainsAny(value.Val, "eE")
}

func hasValue(root sqlparser.SQLNode, is func(*sqlparser.SQLVal) bool) (found bool) {
	syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
		value, ok := node.(*sqlparser.SQLVal)
		found = found || ok && is(value)
		return !found
	})
	return found
}

func TagFirst(arguments sqlparser.SelectExprs, number int) {
	first := syntax.Integer(1)
	if argument, ok := arguments[0].(*sqlparser.AliasedExpr); ok { // or else COUNT(*)
		first = argument.Expr
	}
	arguments[0] = &sqlparser.AliasedExpr{Expr: syntax.Apply(plantree.TagFunction, first, syntax.Integer(number))}
}

// ntile is the engine's, but prints its argument and is an integer.
type ntile struct {
	sql.WindowAdaptableExpression
	buckets string
}

func (n ntile) String() string { return n.WindowAdaptableExpression.String() + " into " + n.buckets }

func (n ntile) Type(*sql.Context) sql.Type { return types.Uint64 }

func (n ntile) around(e sql.Expression) ntile {
	return ntile{e.(sql.WindowAdaptableExpression), n.buckets}
}

func (n ntile) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := n.WindowAdaptableExpression.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return n.around(e), nil
}

func (n ntile) WithId(id sql.ColumnId) sql.IdExpression {
	return n.around(n.WindowAdaptableExpression.WithId(id))
}

func (n ntile) WithWindow(ctx *sql.Context, definition *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return n.around(n.WindowAdaptableExpression.WithWindow(ctx, definition))
}

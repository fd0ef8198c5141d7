package functions

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The planner ignores the OVER of the aggregates of bits and of JSON_OBJECTAGG.
func WindowAggregates() hook.Correction {
	return hook.Correction{
		Name: "windowaggregates", Syntax: renameWindowedObject,
		Functions: []sql.Function{sql.Function2{Name: windowedObjectFunction, Fn: newWindowedObject}},
		Globals: func() {
			planbuilder.IsWindowFunc = func(ctx *sql.Context, name string) (bool, error) {
				if slices.Contains([]string{"bit_and", "bit_or", "bit_xor", windowedObjectFunction}, name) {
					return true, nil
				}
				return planbuilder.IsMySQLWindowFuncName(ctx, name)
			}
		},
	}
}

const windowedObjectFunction = "relaychain_json_objectagg"

func renameWindowedObject(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if call, ok := node.(*sqlparser.FuncExpr); ok && call.Over != nil && call.Name.EqualString("json_objectagg") {
		call.Name = sqlparser.NewColIdent(windowedObjectFunction)
	}
	return node, nil
}

// WindowedObject is JSON_OBJECTAGG with a window. The engine's has that neither among its children nor in its text.
type WindowedObject struct{ *aggregation.JSONObjectAgg }

func newWindowedObject(ctx *sql.Context, key, value sql.Expression) sql.Expression {
	return WindowedObject{aggregation.NewJSONObjectAgg(ctx, key, value).(*aggregation.JSONObjectAgg)}
}

func (o WindowedObject) String() string { return fmt.Sprint(o.JSONObjectAgg, " ", o.Window()) }

func (o WindowedObject) Children() []sql.Expression {
	return append(o.JSONObjectAgg.Children(), o.Window().ToExpressions()...)
}

func (o WindowedObject) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	window, err := o.Window().FromExpressions(ctx, children[2:])
	if err != nil {
		return nil, err
	}
	return newWindowedObject(ctx, children[0], children[1]).(WindowedObject).WithWindow(ctx, window).WithId(o.Id()), nil
}

func (o WindowedObject) WithId(id sql.ColumnId) sql.IdExpression {
	return WindowedObject{o.JSONObjectAgg.WithId(id).(*aggregation.JSONObjectAgg)}
}

func (o WindowedObject) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return WindowedObject{o.JSONObjectAgg.WithWindow(ctx, window).(*aggregation.JSONObjectAgg)}
}

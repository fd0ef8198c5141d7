package compat

import (
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const tagFunction = "relaychain_tag"

// The planner computes only one of the calls that print alike in lower case. That joins SUM(grade = 'a') with
// SUM(grade = 'A'), and it prints all frames that begin at UNBOUNDED PRECEDING the same. So wherever several calls have
// a text, a parameter or a window, each but the first gets a number into its first argument.
func init() {
	register(Correction{Name: "alikecalls", Order: orderOfTags, Statement: tagAlikeCalls, Functions: []sql.Function{
		sql.Function2{Name: tagFunction, Fn: func(_ *sql.Context, e, tag sql.Expression) sql.Expression {
			return tagged{e, tag.String()}
		}},
		sql.Function1{Name: "ntile", Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
			return ntile{window.NewNTile(ctx, e).(sql.WindowAdaptableExpression), e.String()}
		}},
	}})
}

func tagAlikeCalls(statement sqlparser.Statement) (sqlparser.Statement, error) {
	var arguments []sqlparser.SelectExprs
	var visit sqlparser.Visit
	visit = func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.SetOp:
			return true, sqlparser.Walk(visit, n.With) // which a walk passes by
		case *sqlparser.GroupConcatExpr:
			arguments = append(arguments, n.Exprs)
		case *sqlparser.FuncExpr:
			aggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, n.Name.Lowered())
			if len(n.Exprs) > 0 && (n.Over != nil || aggregate && hasText(n)) {
				arguments = append(arguments, n.Exprs)
			}
		}
		return true, nil
	}
	err := sqlparser.Walk(visit, statement)
	for i := 1; i < len(arguments); i++ {
		tagFirst(arguments[i], i)
	}
	return statement, err
}

func hasText(call *sqlparser.FuncExpr) (found bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if value, ok := node.(*sqlparser.SQLVal); ok &&
			(value.Type == sqlparser.StrVal || value.Type == sqlparser.ValArg) {
			found = true
		}
		return !found, nil
	}, call.Exprs)
	return found
}

func tagFirst(arguments sqlparser.SelectExprs, number int) {
	first := integer(1)
	if argument, ok := arguments[0].(*sqlparser.AliasedExpr); ok { // or else COUNT(*)
		first = argument.Expr
	}
	arguments[0] = &sqlparser.AliasedExpr{Expr: apply(tagFunction, first, integer(number))}
}

func apply(name string, arguments ...sqlparser.Expr) sqlparser.Expr {
	call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, argument := range arguments {
		call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: argument})
	}
	return call
}

func integer(n int) sqlparser.Expr { return sqlparser.NewIntVal([]byte(strconv.Itoa(n))) }

// tagged is an expression that differs from another only in how it prints.
type tagged struct {
	sql.Expression
	tag string
}

// String leaves out a tag of 0, since a table's definition is stored as it prints.
func (t tagged) String() string {
	if t.tag == "0" {
		return t.Expression.String()
	}
	return t.Expression.String() + " /* " + t.tag + " */"
}

func (t tagged) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t tagged) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return tagged{children[0], t.tag}, nil
}

func (t tagged) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, t.Expression)
}

// ntile is the engine's, but prints its argument.
type ntile struct {
	sql.WindowAdaptableExpression
	buckets string
}

func (n ntile) String() string { return n.WindowAdaptableExpression.String() + " into " + n.buckets }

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

package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// WholeParameters names the parameters of a planned statement that are amounts among integers, as in `total + ?`.
// MySQL describes those as integers. A driver for JavaScript otherwise sends a DOUBLE, and a large sum loses digits.
func WholeParameters(ctx *sql.Context, statement sqlparser.Statement, root sql.Node) map[string]bool {
	w := wholeParameters{ctx: ctx, amounts: make(map[string]bool)}
	walkSyntax(statement, func(node sqlparser.SQLNode) bool {
		if call, ok := node.(*sqlparser.FuncExpr); ok && call.Name.EqualString(amountFunction) && len(call.Exprs) > 0 {
			if first, ok := call.Exprs[0].(*sqlparser.AliasedExpr); ok && isParameter(first.Expr) {
				w.amounts[string(withoutParentheses(first.Expr).(*sqlparser.SQLVal).Val[1:])] = false
			}
		}
		return true
	})
	if len(w.amounts) > 0 {
		w.inPlan(root)
	}
	return w.amounts
}

type wholeParameters struct {
	ctx     *sql.Context
	amounts map[string]bool
}

func (w wholeParameters) inPlan(root sql.Node) {
	transform.InspectWithOpaque(w.ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if insert, ok := node.(*plan.InsertInto); ok {
			w.inPlan(insert.Source)
		}
		if holder, ok := node.(sql.Expressioner); ok {
			for _, e := range holder.Expressions() {
				w.inExpression(e)
			}
		}
		return true
	})
}

// inExpression reports whether the value is an integer, given that the parameters which it finds are.
func (w wholeParameters) inExpression(e sql.Expression) (whole bool) {
	if e == nil {
		return false
	}
	if subquery, ok := e.(*plan.Subquery); ok {
		w.inPlan(subquery.Query)
	}
	var operands []string
	known, allWhole := false, true
	for _, child := range e.Children() {
		if parameter, ok := child.(*expression.BindVar); ok {
			operands = append(operands, parameter.Name)
		} else {
			known, allWhole = true, w.inExpression(child) && allWhole
		}
	}
	for _, name := range operands {
		if _, isAmount := w.amounts[name]; isAmount && known && allWhole {
			w.amounts[name], whole = true, true
		}
	}
	return whole || len(operands) == 0 && e.Resolved() && types.IsInteger(e.Type(w.ctx))
}

package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// WholeParameters gives the types of the parameters of a planned statement that are amounts among integers, as in `total + ?`.
// MySQL describes those as integers. A driver for JavaScript otherwise sends a DOUBLE, which makes one of the whole
// expression, and a large value loses digits.
func WholeParameters(ctx *sql.Context, root sql.Node) map[string]sql.Type {
	w := wholeParameters{ctx: ctx, found: make(map[string]sql.Type)}
	w.inPlan(root)
	return w.found
}

type wholeParameters struct {
	ctx   *sql.Context
	found map[string]sql.Type
}

// amounts sums up the operands from which an expression has its type.
type amounts struct {
	hasWhole, hasUnsigned, hasOther bool
	// open are parameters with no other operand beside them, which take their type from further out.
	open []string
}

func (w wholeParameters) inPlan(root sql.Node) {
	transform.InspectWithOpaque(w.ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if insert, ok := node.(*plan.InsertInto); ok {
			w.inPlan(insert.Source)
			w.inRows(insert)
		}
		if holder, ok := node.(sql.Expressioner); ok {
			w.inEach(holder.Expressions())
		}
		return true
	})
}

// inRows gives a value such as `? * ?` the type of its column.
func (w wholeParameters) inRows(insert *plan.InsertInto) {
	rows, listed := insert.Source.(*plan.Values)
	if !listed {
		return
	}
	schema := insert.Destination.Schema(w.ctx)
	for i, name := range insert.ColumnNames {
		column := schema.IndexOfColName(name)
		for _, row := range rows.ExpressionTuples {
			if column >= 0 && i < len(row) && len(row[i].Children()) > 0 {
				w.among([]sql.Expression{expression.NewLiteral(nil, schema[column].Type), row[i]})
			}
		}
	}
}

// inEach takes expressions that say nothing of each other's types.
func (w wholeParameters) inEach(exprs []sql.Expression) {
	for _, e := range exprs {
		if e == nil {
			continue
		}
		if subquery, ok := e.(*plan.Subquery); ok {
			w.inPlan(subquery.Query)
		}
		operands, others := typedAlike(e)
		w.among(operands)
		w.inEach(others)
	}
}

func (w wholeParameters) among(operands []sql.Expression) (all amounts) {
	for _, operand := range operands {
		one := w.amountsOf(operand)
		all = amounts{
			all.hasWhole || one.hasWhole, all.hasUnsigned || one.hasUnsigned, all.hasOther || one.hasOther,
			append(all.open, one.open...),
		}
	}
	if all.hasWhole || all.hasOther {
		for _, name := range all.open {
			switch {
			case all.hasOther:
				delete(w.found, name)
			case all.hasUnsigned:
				w.found[name] = types.Uint64
			default:
				w.found[name] = types.Int64
			}
		}
		all.open = nil
	}
	return all
}

func (w wholeParameters) amountsOf(e sql.Expression) amounts {
	if parameter, ok := e.(*expression.BindVar); ok {
		return amounts{open: []string{parameter.Name}}
	}
	if operands, others := typedAlike(e); len(operands) > 0 && !plantree.IsOfType[expression.Comparer](e) {
		w.inEach(others)
		return w.among(operands)
	}
	w.inEach([]sql.Expression{e})
	if !e.Resolved() || e.Type(w.ctx) == types.Null {
		return amounts{}
	}
	whole := types.IsInteger(e.Type(w.ctx))
	return amounts{
		hasWhole:    whole,
		hasUnsigned: types.IsUnsigned(e.Type(w.ctx)) && !scalar.IsConstant(w.ctx, e),
		hasOther:    !whole,
	}
}

// typedAlike splits an expression's children into those that are brought to one type, and the others. A parameter that
// is compared or assigned as it stands loses nothing, and is among the others.
func typedAlike(e sql.Expression) (operands, others []sql.Expression) {
	children := e.Children()
	switch e := e.(type) {
	case *expression.Case:
		for _, branch := range e.Branches {
			others = append(others, branch.Cond)
		}
		return ResultsOfCase(e), append(others, e.Expr)
	case *window.Lag:
		return e.ChildExpressions, nil
	case *window.Lead:
		return e.ChildExpressions, nil
	case *expression.SetField, expression.Comparer:
		if !slices.ContainsFunc(children, plantree.IsOfType[*expression.BindVar]) {
			return children, nil
		}
	case *expression.UnaryMinus, expression.ArithmeticOp, *expression.Alias:
		return children, nil
	case sql.FunctionExpression:
		switch name := e.FunctionName(); {
		case name == "if":
			return children[1:], children[:1]
		case name == "round" || name == "truncate":
			return children[:1], children[1:]
		case slices.Contains(choosingFunctions, name), slices.Contains(typeKeepingFunctions, name), isOperator(name):
			return children, nil
		}
	}
	return nil, children
}

var typeKeepingFunctions = []string{"abs", "mod", "floor", "ceil", "ceiling", "min", "max", NegationFunction}

func isOperator(function string) bool {
	for _, operator := range Operators {
		if operator.Names == function {
			return true
		}
	}
	return false
}

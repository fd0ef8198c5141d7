package scalar

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// SubqueryCall is what the expressions that run a subquery have in common. Its children are the outer references,
// so the optimizer knows which columns it needs and where it may be moved.
type SubqueryCall struct {
	Isolated  *plantree.IsolatedQuery
	Arguments []sql.Expression
	Marker    sql.Expression
}

func (c SubqueryCall) Query() *plantree.IsolatedQuery { return c.Isolated }

func (c SubqueryCall) Resolved() bool { return true }

func (c SubqueryCall) IsNullable(*sql.Context) bool { return true }

func (c SubqueryCall) String() string { return "Subquery(" + c.Isolated.Text + ")" }

func (c SubqueryCall) Children() []sql.Expression {
	return append(slices.Clip(c.Arguments), c.Marker)
}

func (c SubqueryCall) With(children []sql.Expression) SubqueryCall {
	last := len(children) - 1
	return SubqueryCall{c.Isolated, children[:last], children[last]}
}

// Describe shows the subquery's plan in EXPLAIN.
func (c SubqueryCall) Describe(ctx *sql.Context, options sql.DescribeOptions) string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Subquery")
	_ = printer.WriteChildren(sql.Describe(ctx, c.Isolated.Plan, options))
	return printer.String()
}

// AnswerFor calls compute, unless the last answer still holds.
func (c SubqueryCall) AnswerFor(ctx *sql.Context, row sql.Row, compute func(sql.Row) (any, error)) (any, error) {
	q := c.Isolated
	arguments, err := plantree.Evaluate(ctx, nil, c.Arguments, row)
	if err != nil {
		return nil, err
	}
	if q.Answered && slices.EqualFunc(arguments, q.Asked, plantree.IsSameScalar) {
		return q.Answer, nil
	}
	q.Answer, err = compute(arguments)
	q.Asked, q.Answered = arguments, err == nil && !q.Volatile
	return q.Answer, err
}

// ValueCall is a subquery that stands for a value, or for a row.
type ValueCall struct {
	SubqueryCall
	// Column picks one value of a row, unless it is WholeRow.
	Column int
}

const WholeRow = -1

func (c ValueCall) Type(*sql.Context) sql.Type {
	if c.Column != WholeRow {
		return c.Isolated.Typ.(types.TupleType)[c.Column]
	}
	return c.Isolated.Typ
}

func (c ValueCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := c.Type(ctx).CollationCoercibility(ctx)
	if !IsText(ctx, c) {
		return collation, coercibility
	}
	return collation, OfColumn
}

func (c ValueCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return ValueCall{c.With(children), c.Column}, nil
}

func (c ValueCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	answer, err := c.AnswerFor(ctx, row, func(arguments sql.Row) (any, error) {
		only, found := make(sql.Row, types.NumColumns(c.Isolated.Typ)), false
		err := c.Isolated.Each(ctx, arguments, func(row sql.Row) (bool, error) {
			if found {
				return false, sql.ErrExpectedSingleRow.New()
			}
			copy(only, row)
			found = true
			return true, nil
		})
		if !found {
			return nil, err
		}
		if len(only) == 1 {
			return only[0], err
		}
		return []any(only), err
	})
	if c.Column == WholeRow || answer == nil || err != nil {
		return answer, err
	}
	return answer.([]any)[c.Column], nil
}

// PartsOfRow gives an expression for each value of a row.
func PartsOfRow(ctx *sql.Context, e sql.Expression) []sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	call, ok := e.(ValueCall)
	if !ok || !types.IsTuple(call.Type(ctx)) {
		return []sql.Expression{e}
	}
	parts := make([]sql.Expression, types.NumColumns(call.Type(ctx)))
	for i := range parts {
		parts[i] = ValueCall{call.SubqueryCall, i}
	}
	return parts
}

func (c SubqueryCall) IsConstant() bool { return len(c.Arguments) == 0 && !c.Isolated.Volatile }

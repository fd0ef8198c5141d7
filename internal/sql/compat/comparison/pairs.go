package comparison

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// pairRule says what two operands are compared as.
type pairRule func(ctx *sql.Context, left, right sql.Expression) pair

// pair is what takes the place of two operands. The zero value leaves them as they are.
type pair struct {
	left, right sql.Expression
	// refusal says why the two cannot be compared.
	refusal error
}

func pairOf(left, right sql.Expression) pair { return pair{left: left, right: right} }

func (p pair) changed() bool { return p.left != nil }

func (p pair) swapped() pair { return pair{p.right, p.left, p.refusal} }

// or gives the new operands, or the old ones if they stay.
func (p pair) or(left, right sql.Expression) (_, _ sql.Expression) {
	if p.changed() {
		return p.left, p.right
	}
	return left, right
}

// eitherWay is for a rule that expects its operands in one order.
func eitherWay(convert pairRule) pairRule {
	return func(ctx *sql.Context, left, right sql.Expression) pair {
		if p := convert(ctx, left, right); p.changed() {
			return p
		}
		return convert(ctx, right, left).swapped()
	}
}

// inRows applies a rule to two values, or to each pair of them in two rows.
func inRows(ctx *sql.Context, left, right sql.Expression, convert pairRule) (rows pair) {
	leftRow, rightRow := rowsOf(left, right)
	if leftRow == nil {
		return convert(ctx, left, right)
	}
	leftRow, rightRow = slices.Clone(leftRow), slices.Clone(rightRow)
	for i := range leftRow {
		if p := inRows(ctx, leftRow[i], rightRow[i], convert); p.changed() {
			leftRow[i], rightRow[i] = p.left, p.right
			rows = pair{leftRow, rightRow, cmp.Or(p.refusal, rows.refusal)}
		}
	}
	return rows
}

// EachPair visits two values, or each pair of them in two rows.
func EachPair(left, right sql.Expression, visit func(left, right sql.Expression)) {
	leftRow, rightRow := rowsOf(left, right)
	if leftRow == nil {
		visit(left, right)
	}
	for i := range leftRow {
		EachPair(leftRow[i], rightRow[i], visit)
	}
}

// rowsOf gives nil unless both operands are rows, of one length.
func rowsOf(left, right sql.Expression) (_, _ expression.Tuple) {
	leftRow, _ := left.(expression.Tuple)
	rightRow, _ := right.(expression.Tuple)
	if len(leftRow) == 0 || len(leftRow) != len(rightRow) {
		return nil, nil
	}
	return leftRow, rightRow
}

func ColumnsOfRow(e sql.Expression) []sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	return []sql.Expression{e}
}

// asRow lets each value of a row subquery have its own collation.
func asRow(ctx *sql.Context, e sql.Expression) sql.Expression {
	if parts := scalar.PartsOfRow(ctx, e); len(parts) > 1 && !plantree.HasPart(ctx, e, plantree.IsVolatileExpression) {
		return expression.Tuple(parts)
	}
	return e
}

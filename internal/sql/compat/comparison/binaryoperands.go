package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// castToBytes is needed since the engine compares a column with BINARY 'text' under the column's collation. It comes
// before an index is chosen, since that is in the collation's order.
func castToBytes(ctx *sql.Context, c test) (sql.Expression, error) {
	operands := c.Children()
	if !c.Resolved() || !slices.ContainsFunc(operands, func(operand sql.Expression) bool { return forcesBytes(ctx, operand) }) {
		return nil, nil
	}
	operands, changed := slices.Clone(operands), false
	hasNumber := slices.ContainsFunc(operands,
		func(operand sql.Expression) bool { return types.IsNumber(operand.Type(ctx)) })
	for i, operand := range operands {
		typ := operand.Type(ctx)
		if _, computed := operand.(sql.FunctionExpression); computed && hasNumber && forcesBytes(ctx, operand) {
			// The planner would fold it into a constant, whose bytes are read as those of x'31' are.
			operands[i], changed = expression.NewConvert(operand, expression.ConvertToChar), true
		}
		if _, strength := sql.GetCoercibility(ctx, operand); strength == scalar.OfColumn && types.IsTextOnly(typ) &&
			(c.form == like || scalar.IsLenient(typ)) {
			operands[i], changed = expression.NewBinary(operand), true
		}
	}
	if !changed {
		return nil, nil
	}
	return c.WithChildren(ctx, operands...)
}

// forcesBytes is false for a constant such as x'41', which takes the collation of the column beside it.
func forcesBytes(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Literal, *expression.BindVar:
		return false
	case expression.Tuple:
		return slices.ContainsFunc(e, func(member sql.Expression) bool { return forcesBytes(ctx, member) })
	}
	typ := e.Type(ctx)
	return typ != nil && types.IsText(typ) && types.IsBinaryType(typ)
}

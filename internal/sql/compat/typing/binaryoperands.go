package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine compares a column with BINARY 'text' under the column's collation. MySQL compares their bytes.
// This is mended before an index is chosen, since that is in the collation's order.
func BinaryOperands() hook.Correction {
	return hook.Correction{Name: "binaryoperands", Plan: hook.OverPlan(compareAsBytes), PlansSimpleWrites: true}
}

func compareAsBytes(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeExprsWithOpaque(ctx, node, CastOperandsToBytes)
}

func CastOperandsToBytes(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	_, isLike := e.(*expression.Like)
	if !isLike && !plantree.IsOfType[expression.Comparer](e) && !plantree.IsOfType[*expression.Between](e) ||
		!e.Resolved() {
		return e, transform.SameTree, nil
	}
	operands := e.Children()
	if !slices.ContainsFunc(operands, func(operand sql.Expression) bool { return forcesBytes(ctx, operand) }) {
		return e, transform.SameTree, nil
	}
	operands, same := slices.Clone(operands), transform.SameTree
	hasNumber := slices.ContainsFunc(operands,
		func(operand sql.Expression) bool { return types.IsNumber(operand.Type(ctx)) })
	for i, operand := range operands {
		typ := operand.Type(ctx)
		if _, computed := operand.(sql.FunctionExpression); computed && hasNumber && forcesBytes(ctx, operand) {
			// The planner would fold it into a constant, whose bytes are read as those of x'31' are.
			operands[i], same = expression.NewConvert(operand, expression.ConvertToChar), transform.NewTree
		}
		if _, strength := sql.GetCoercibility(ctx, operand); strength == scalar.OfColumn && types.IsTextOnly(typ) &&
			(isLike || scalar.IsLenient(typ)) {
			operands[i], same = expression.NewBinary(operand), transform.NewTree
		}
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	cast, err := e.WithChildren(ctx, operands...)
	return cast, same, err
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

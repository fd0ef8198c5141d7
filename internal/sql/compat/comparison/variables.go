package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine converts whatever is compared with a constant ENUM or SET to that type, so that '2' may be the second
// member. Only a procedure's variable is such a constant.

func hasHeldMember(_ *sql.Context, c test) bool {
	return slices.ContainsFunc(c.Children(), holdsMember)
}

func hasVariable(_ *sql.Context, c test) bool {
	return holdsMember(c.sought) || holdsMember(c.other) || isComparedApart(c.sought) || isComparedApart(c.other)
}

func holdsMember(operand sql.Expression) bool {
	row, _ := operand.(expression.Tuple)
	return heldMember(operand) != nil || slices.ContainsFunc(row, holdsMember)
}

func variablePair(ctx *sql.Context, left, right sql.Expression) pair {
	if !isComparedApart(left) && !isComparedApart(right) {
		return pair{}
	}
	return pairOf(comparedVariable(ctx, left, right), comparedVariable(ctx, right, left))
}

func heldMemberBesideText(ctx *sql.Context, member, text sql.Expression) pair {
	if heldMember(member) == nil || !scalar.IsText(ctx, text) {
		return pair{}
	}
	return variablePair(ctx, member, text)
}

func isComparedApart(e sql.Expression) bool {
	return heldMember(e) != nil || plantree.IsOfType[naming.PlacedVariable](e)
}

func heldMember(e sql.Expression) *naming.HeldValue {
	if held, ok := e.(*naming.HeldValue); ok && coerce.IsMember(held.Typ) {
		return held
	}
	return nil
}

// comparedVariable gives an ENUM or a SET as its number beside a number, and otherwise as its name. A FLOAT that
// declares its places is rounded to them beside an exact number.
func comparedVariable(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if placed, ok := e.(naming.PlacedVariable); ok {
		if typ := other.Type(ctx); types.IsDecimal(typ) || types.IsInteger(typ) {
			return WithPlaces{Expression: placed.Expression, Places: placed.Places, Typ: types.Float64}
		}
		return placed.Expression
	}
	held := heldMember(e)
	switch {
	case held == nil:
		return e
	case held.Value == nil:
		return expression.NewLiteral(nil, types.Null)
	case types.IsNumber(other.Type(ctx)):
		number, _, _ := types.Uint64.Convert(ctx, held.Value) // which is an unsigned integer
		return expression.NewLiteral(number, types.Uint64)
	}
	name, _ := coerce.Text(ctx, held.Value, held.Typ) // which is a value of the type
	return &naming.HeldValue{Value: name, Typ: types.CreateLongText(scalar.TextCollation(held.Typ))}
}

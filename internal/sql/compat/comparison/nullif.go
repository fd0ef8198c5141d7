package comparison

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// NullIf is the engine's, but does not round one argument to the scale of the other, and compares texts, years, dates
// and times as = does.
type NullIf struct {
	*function.NullIf
	// typ is nil until the value is resolved. The engine asks the value twice for its type and twice for its result,
	// which would double the work with each NULLIF around another.
	typ sql.Type
	// rounding is set if the two are compared to so many places, as floats that declare some are.
	rounding *[2]WithPlaces
	// numbersMember is set if one is an ENUM or a SET that is compared by its number.
	numbersMember bool
}

func newNullIf(ctx *sql.Context, value, unwanted sql.Expression) sql.Expression {
	n := NullIf{NullIf: function.NewNullIf(ctx, value, unwanted).(*function.NullIf)}
	if value.Resolved() {
		n.typ = n.NullIf.Type(ctx)
	}
	return n
}

func (n NullIf) Type(ctx *sql.Context) sql.Type {
	if n.typ == nil {
		return n.NullIf.Type(ctx)
	}
	return n.typ
}

func (n NullIf) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := newNullIf(ctx, children[0], children[1]).(NullIf)
	changed.rounding, changed.numbersMember = n.rounding, n.numbersMember
	return changed, nil
}

func (n NullIf) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value := n.LeftChild
	if plantree.HasPart(ctx, value, plantree.IsOfType[NullIf]) {
		result, err := value.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		value = evaluated{value, result}
	}
	var compared pair
	switch {
	case n.numbersMember:
		compared = numberBesideFraction(ctx, value, n.RightChild)
	case n.rounding != nil:
		compared = pairOf(n.rounding[0].Of(value), n.rounding[1].Of(n.RightChild))
	default:
		compared = pairOfNullIf(ctx, value, n.RightChild)
	}
	if compared.changed() {
		equal := expression.NewEquals(compared.left, compared.right)
		return function.NewIf(ctx, equal, expression.NewLiteral(nil, types.Null), value).Eval(ctx, row)
	}
	result, err := function.NewNullIf(ctx, WithAllDigits(ctx, value), WithAllDigits(ctx, n.RightChild)).Eval(ctx, row)
	if exact, isExact := result.(*apd.Decimal); isExact && hasScale(ctx, value) {
		return coerce.Round(exact, int32(value.Type(ctx).(sql.DecimalType).Scale()), apd.RoundHalfUp), err
	}
	return result, err
}

// evaluated stands for an expression whose result for the present row is known.
type evaluated struct {
	sql.Expression
	result any
}

func (e evaluated) Eval(*sql.Context, sql.Row) (any, error) { return e.result, nil }

func (e evaluated) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return scalar.CoercibilityOf(ctx, e.Expression)
}

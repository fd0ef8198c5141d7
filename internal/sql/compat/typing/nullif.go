package typing

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

func NullIf() hook.Correction {
	return hook.Correction{Name: "nullif", Functions: []sql.Function{sql.Function2{Name: "nullif", Fn: newNullIf}}}
}

// nullIf is the engine's, but does not round one argument to the scale of the other, and compares texts, years, dates
// and times as = does.
type nullIf struct {
	*function.NullIf
	// typ is nil until the value is resolved. The engine asks the value twice for its type and twice for its result,
	// which would double the work with each NULLIF around another.
	typ sql.Type
	// rounding is set if the two are compared to so many places, as floats that declare some are.
	rounding *[2]withPlaces
	// pairsNumbers is set by NumberPairs.
	pairsNumbers bool
}

func newNullIf(ctx *sql.Context, value, unwanted sql.Expression) sql.Expression {
	n := nullIf{NullIf: function.NewNullIf(ctx, value, unwanted).(*function.NullIf)}
	if value.Resolved() {
		n.typ = n.NullIf.Type(ctx)
	}
	return n
}

func (n nullIf) Type(ctx *sql.Context) sql.Type {
	if n.typ == nil {
		return n.NullIf.Type(ctx)
	}
	return n.typ
}

func (n nullIf) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := newNullIf(ctx, children[0], children[1]).(nullIf)
	changed.rounding, changed.pairsNumbers = n.rounding, n.pairsNumbers
	return changed, nil
}

func (n nullIf) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value := n.LeftChild
	if plantree.HasPart(ctx, value, plantree.IsOfType[nullIf]) {
		result, err := value.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		value = evaluated{value, result}
	}
	left, right, same := namedPair(ctx)(value, n.RightChild)
	if n.rounding != nil {
		left, right = n.rounding[0].of(value), n.rounding[1].of(n.RightChild)
		same = transform.NewTree
	}
	if same == transform.SameTree {
		left, right, same = orderedPairs(ctx, value, n.RightChild)
	}
	if same == transform.SameTree {
		left, right, same = fitPair(ctx)(left, right)
	}
	if same == transform.SameTree {
		left, right, same = datePair(ctx, false, nil)(left, right)
	}
	if n.pairsNumbers {
		if a, b, pair := asOneNumberType(ctx, left, right); pair == transform.NewTree {
			left, right, same = a, b, pair
		}
	}
	if same == transform.NewTree {
		return function.NewIf(ctx, expression.NewEquals(left, right), expression.NewLiteral(nil, types.Null), value).
			Eval(ctx, row)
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

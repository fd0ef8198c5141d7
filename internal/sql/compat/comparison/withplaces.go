package comparison

import (
	"fmt"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// Places are the digits that all values of a number have after the point. Those of a FLOAT(M,D) are not in its type.
type Places struct {
	Count int
	// Known is false for a number that may have any count of them, and for what is no number.
	Known bool
	// Stored is set for a table's floats, which have been rounded to them.
	Stored bool
	Origin coerce.Origin
}

// Round gives another count of places to a number that has these. If it declares no more than that, it keeps any further ones
// that Dolt has stored.
func (p Places) Round(number sql.Expression, count int) WithPlaces {
	result := WithPlaces{Expression: number, Places: count, Typ: types.Float64}
	if p.Known && p.Count <= count {
		result.Origin = p.Origin
	}
	return result
}

// WithPlaces is a number with so many places, as a text or as a DOUBLE.
type WithPlaces struct {
	sql.Expression
	Places int
	Typ    sql.Type
	Origin coerce.Origin
}

// Of rounds another expression that has the same values.
func (t WithPlaces) Of(number sql.Expression) WithPlaces {
	t.Expression = number
	return t
}

// String differs from a compared value's, since the planner finds an index by how an operand prints.
func (t WithPlaces) String() string {
	if t.Typ == types.Float64 {
		return fmt.Sprintf("round(%s, %d)", t.Expression, t.Places)
	}
	return t.Expression.String()
}

func (t WithPlaces) Type(*sql.Context) sql.Type { return t.Typ }

func (t WithPlaces) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t WithPlaces) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return t.Of(children[0]), nil
}

func (t WithPlaces) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	const ofNumber = 5
	return ctx.GetCollation(), ofNumber
}

func (t WithPlaces) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := t.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	number, err := coerce.NumberOf(ctx, value, t.Expression.Type(ctx))
	if err != nil {
		return nil, err
	}
	text, _ := t.Origin.Text(number.Float(ctx), t.Places)
	if t.Typ == types.Float64 {
		return strconv.ParseFloat(text, 64)
	}
	return text, nil
}

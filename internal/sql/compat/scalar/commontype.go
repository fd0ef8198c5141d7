package scalar

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// CommonType is that of a column which takes the values of two others, as in a UNION. The collation of a text is for
// package derive to say.
func CommonType(a, b sql.Type) sql.Type {
	if types.IsNullType(a) {
		a = b
	} else if types.IsNullType(b) {
		b = a
	}
	both := func(is func(sql.Type) bool) bool { return is(a) && is(b) }
	either := func(is func(sql.Type) bool) bool { return is(a) || is(b) }
	switch {
	case IsSameType(a, b) && !coerce.IsMember(a):
		return a
	case both(func(typ sql.Type) bool { return types.IsNumber(typ) || types.IsYear(typ) || types.IsBit(typ) }):
		return commonNumber(a, b)
	case both(coerce.IsTimespan):
		return coerce.TimeOf(max(digitsOfMoment(a), digitsOfMoment(b)))
	case both(IsMoment):
		return DatetimeType(max(digitsOfMoment(a), digitsOfMoment(b)))
	case both(types.IsGeometry):
		return types.GeometryType{}
	case either(types.IsGeometry), either(types.IsBit), either(IsBytes):
		return types.LongBlob
	}
	return types.LongText
}

// IsSameType tells a BOOLEAN from another TINYINT, as drivers do and the engine does not.
func IsSameType(a, b sql.Type) bool { return a.Equals(b) && IsBoolean(a) == IsBoolean(b) }

// IsBoolean holds for TINYINT(1).
func IsBoolean(typ sql.Type) bool {
	number, ok := typ.(sql.NumberType)
	return ok && number.DisplayWidth() == 1
}

func IsBytes(typ sql.Type) bool { return types.IsText(typ) && !types.IsTextOnly(typ) }

func HasCollation(typ sql.Type) bool { return types.IsTextOnly(typ) || coerce.IsMember(typ) }

func commonNumber(a, b sql.Type) sql.Type {
	switch {
	case types.IsFloat(a) || types.IsFloat(b):
		return types.Float64
	case needsDecimal(a, b) || needsDecimal(b, a):
		scale := uint8(0)
		for _, typ := range []sql.Type{a, b} {
			if decimal, ok := typ.(sql.DecimalType); ok {
				scale = max(scale, decimal.Scale())
			}
		}
		return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, scale)
	case isLarge(a) || isLarge(b):
		return types.Uint64
	}
	return types.Int64
}

func isLarge(typ sql.Type) bool {
	bits, ok := typ.(types.BitType)
	return typ.Equals(types.Uint64) || ok && bits.NumberOfBits() == 64
}

func needsDecimal(a, b sql.Type) bool {
	return types.IsDecimal(a) || isLarge(a) && types.IsSigned(b)
}

// Cast converts a value to a type that can hold it. It prints as the value does.
type Cast struct {
	expression.UnaryExpressionStub
	Typ sql.Type
}

func CastTo(e sql.Expression, typ sql.Type) sql.Expression {
	return &Cast{expression.UnaryExpressionStub{Child: e}, typ}
}

func (c *Cast) String() string { return c.Child.String() }

func (c *Cast) Type(*sql.Context) sql.Type { return c.Typ }

func (c *Cast) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.Typ.CollationCoercibility(ctx)
	if from := c.Child.Type(ctx); !types.IsText(from) && !coerce.IsMember(from) {
		return collation, OfNumber
	}
	return collation, OfColumn
}

func (c *Cast) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.Child.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	return CastValue(ctx, value, c.Child.Type(ctx), c.Typ)
}

func CastValue(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
	switch {
	case types.IsTextOnly(to):
		return coerce.Text(ctx, value, from)
	case types.IsText(to):
		data, err := coerce.Bytes(ctx, value, from)
		return []byte(data), err
	case types.IsDecimal(to):
		// The engine's type for a computed decimal may have too few places, so a value only ever gains some.
		n, err := coerce.NumberOf(ctx, value, from)
		d := n.Decimal(ctx)
		if places, known := coerce.Places(to); known && places > -d.Exponent {
			d = coerce.Round(d, places, apd.RoundHalfUp)
		}
		return d, err
	case types.IsTime(to) && coerce.IsTimespan(from):
		reading, _ := Operand{value, from}.ParseDate(ctx)
		return reading.Date, nil
	case to == types.Float64:
		n, err := coerce.NumberOf(ctx, value, from)
		return n.Float(ctx), err
	}
	if digitsOfMoment(to) < calendar.MaxDigits { // or nothing is rounded
		value = coerce.AsShown(value, from)
	}
	value, _, err := to.Convert(ctx, value)
	return value, err
}

func (c *Cast) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return CastTo(children[0], c.Typ), nil
}

// IsRecoded picks a text, an ENUM or a SET whose bytes are not the UTF-8 in which the engine holds it.
func IsRecoded(typ sql.Type) bool {
	if !HasCollation(typ) {
		return false
	}
	switch TextCollation(typ).CharacterSet() {
	case sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3, sql.CharacterSet_ascii, sql.CharacterSet_binary:
		return false
	}
	return true
}

// TextCollation takes a text, an ENUM or a SET.
func TextCollation(typ sql.Type) sql.CollationID {
	return typ.(interface{ Collation() sql.CollationID }).Collation()
}

func digitsOfMoment(typ sql.Type) int {
	if places, known := coerce.Places(typ); known {
		return int(places)
	}
	return calendar.MaxDigits
}

func IsMoment(typ sql.Type) bool { return types.IsTime(typ) || coerce.IsTimespan(typ) }

func IsConstant(ctx *sql.Context, e sql.Expression) bool {
	return !transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		switch e.(type) {
		case *expression.GetField, *plan.Subquery, *expression.BindVar, NewValue:
			return true
		}
		return false
	})
}

// WithCollation gives a type of text that can hold the values of another type.
func WithCollation(typ sql.Type, collation sql.CollationID) sql.Type {
	if text, ok := typ.(sql.StringType); ok && types.IsTextOnly(typ) {
		if text.Collation() == collation {
			return typ
		} else if fitting, err := coerce.WithCollation(typ, collation); err == nil {
			return fitting
		}
	}
	return types.CreateLongText(collation)
}

package compat

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// commonType is that of a column which takes the values of two others, as in a UNION.
func commonType(a, b operandColumn) sql.Type {
	if types.IsNullType(a.typ) {
		a = b
	} else if types.IsNullType(b.typ) {
		b = a
	}
	both := func(is func(sql.Type) bool) bool { return is(a.typ) && is(b.typ) }
	either := func(is func(sql.Type) bool) bool { return is(a.typ) || is(b.typ) }
	switch {
	case a.typ.Equals(b.typ) && !coerce.IsMember(a.typ):
		return a.typ
	case both(func(typ sql.Type) bool { return types.IsNumber(typ) || types.IsYear(typ) || types.IsBit(typ) }):
		return commonNumber(a.typ, b.typ)
	case both(coerce.IsTimespan):
		return types.Time
	case both(isMoment):
		return datetimeType(max(digitsOfMoment(a.typ), digitsOfMoment(b.typ)))
	case both(types.IsGeometry):
		return types.GeometryType{}
	case either(types.IsGeometry), either(types.IsBit), either(isBytes):
		return types.LongBlob
	case both(hasCollation):
		collation, _ := stronger(textCollation(a.typ), a.coercibility, textCollation(b.typ),
			b.coercibility)
		return types.CreateLongText(collation)
	case hasCollation(a.typ):
		return types.CreateLongText(textCollation(a.typ))
	case hasCollation(b.typ):
		return types.CreateLongText(textCollation(b.typ))
	}
	return types.LongText
}

func isBytes(typ sql.Type) bool      { return types.IsText(typ) && !types.IsTextOnly(typ) }
func hasCollation(typ sql.Type) bool { return types.IsTextOnly(typ) || coerce.IsMember(typ) }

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

// cast converts a value to a type that can hold it. It prints as the value does.
type cast struct {
	expression.UnaryExpressionStub
	typ sql.Type
}

func castTo(e sql.Expression, typ sql.Type) sql.Expression {
	return &cast{expression.UnaryExpressionStub{Child: e}, typ}
}

func (c *cast) String() string             { return c.Child.String() }
func (c *cast) Type(*sql.Context) sql.Type { return c.typ }

func (c *cast) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := c.typ.CollationCoercibility(ctx)
	if from := c.Child.Type(ctx); !types.IsText(from) && !coerce.IsMember(from) {
		return collation, ofNumber
	}
	return collation, ofColumn
}

func (c *cast) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.Child.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	return castValue(ctx, value, c.Child.Type(ctx), c.typ)
}

func castValue(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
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
		reading, _ := operand{value, from}.parseDate(ctx)
		return reading.Date, nil
	case to == types.Float64:
		n, err := coerce.NumberOf(ctx, value, from)
		return n.Float(ctx), err
	}
	value, _, err := to.Convert(ctx, value)
	return value, err
}

func (c *cast) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return castTo(children[0], c.typ), nil
}

// textCollation takes a text, an ENUM or a SET.
func textCollation(typ sql.Type) sql.CollationID {
	return typ.(interface{ Collation() sql.CollationID }).Collation()
}

func digitsOfMoment(typ sql.Type) int {
	if places, known := coerce.Places(typ); known {
		return int(places)
	}
	return calendar.MaxDigits
}

// Package parameters gives the parameters of prepared statements their types.
//
// A parameter is one value of the type in which it was sent. Texts and bytes are the exception, since drivers send in
// them whatever their language has no type for. Each is converted once, to the type that the statement's plan gives its
// place, as in MySQL.
package parameters

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Bindings are the values of a statement's parameters, named v1, v2 and so on. An integer, a double, a text and NULL
// are the parser's literals, and any other value is a Typed.
type Bindings = map[string]sqlparser.Expr

// Typed is a value whose type no literal of the parser keeps.
type Typed struct {
	Type sql.Type
	// literal has that type, or else is a text that is to be cast to it.
	literal *expression.Literal
	isCast  bool
	// hasOpenPlaces is set by withOpenPlaces.
	hasOpenPlaces bool
}

func typed(value any, typ sql.Type) sqlparser.Expr {
	return sqlparser.InjectedExpr{Expression: &Typed{Type: typ, literal: expression.NewLiteral(value, typ)}}
}

func castText(text string, to sql.Type) sqlparser.Expr {
	return sqlparser.InjectedExpr{
		Expression: &Typed{Type: to, literal: expression.NewLiteral(text, types.LongText), isCast: true},
	}
}

// TypedOf is nil for a binding that is a literal.
func TypedOf(binding sqlparser.Expr) *Typed {
	injected, _ := binding.(sqlparser.InjectedExpr)
	value, _ := injected.Expression.(*Typed)
	return value
}

// Planned is what stands for the value in a plan. For a date that is just what DATE '2024-01-31' becomes.
func (t *Typed) Planned(ctx *sql.Context) (sql.Expression, error) {
	if t.isCast {
		return functions.Cast(ctx, t.literal, t.Type)
	} else if t.hasOpenPlaces {
		return functions.WithOpenPlaces(t.literal.Value()), nil
	}
	return t.literal, nil
}

// WithResolvedChildren implements sqlparser.Injectable, for the planner.
func (t *Typed) WithResolvedChildren(ctx context.Context, _ []any) (any, error) {
	return t.Planned(ctx.(*sql.Context))
}

func (t *Typed) String() string { return fmt.Sprintf("%s as %s", t.literal, t.Type) }

// FromWire binds a value of the binary protocol.
func FromWire(value sqltypes.Value) (sqlparser.Expr, error) {
	switch value.Type() {
	case sqltypes.Decimal:
		number, _ := coerce.LeadingNumber(value.ToString())
		return exact(number), nil
	case sqltypes.Date, sqltypes.Datetime:
		return moment(value.ToString(), types.Date), nil
	case sqltypes.Time:
		return moment(value.ToString(), types.Time), nil
	case sqltypes.VarBinary:
		return bytes(value.Raw()), nil
	}
	if value.IsQuoted() && !utf8.Valid(value.Raw()) { // Go's driver sends bytes as a text
		return bytes(value.Raw()), nil
	}
	return sqlparser.ExprFromValue(value)
}

// FromVariable binds the value of a user variable, for EXECUTE.
func FromVariable(ctx *sql.Context, name string) (sqlparser.Expr, error) {
	typ, value, err := ctx.GetUserVariable(ctx, name)
	if value == nil || err != nil {
		return &sqlparser.NullVal{}, err
	}
	if types.IsText(typ) {
		text, err := coerce.Text(ctx, value, typ)
		if !types.IsTextOnly(typ) || !utf8.ValidString(text) {
			return bytes([]byte(text)), err
		}
		return sqlparser.NewStrVal([]byte(text)), err
	}
	value, _, err = typ.Promote().Convert(ctx, value)
	return typed(value, typ), err
}

// bytes avoids the form of a literal such as 0x41, which may be a number: a LONGBLOB, and to the engine's own functions any
// slice. So what could be digits is held as a Go string, as _binary '10' is.
func bytes(data []byte) sqlparser.Expr {
	typ := types.MediumBlob
	if int64(len(data)) > typ.MaxByteLength() {
		typ = types.LongBlob
	}
	if utf8.Valid(data) && !slices.Contains(data, 0) {
		return typed(string(data), typ)
	}
	return typed(data, typ)
}

// exact gives a DECIMAL, unless the number is so large or so small that a DOUBLE keeps more of it.
func exact(number *apd.Decimal) sqlparser.Expr {
	const digitsOfADouble = 17
	whole := max(number.NumDigits()+int64(number.Exponent), 0)
	if number.IsZero() {
		whole = 0
	}
	places := min(max(-int64(number.Exponent), 0), types.DecimalTypeMaxScale, types.DecimalTypeMaxPrecision-whole)
	if places < 0 {
		return double(number)
	}
	rounded := coerce.Round(number, int32(places), apd.RoundHalfUp) //nolint:gosec // at most 30
	if rounded.Cmp(number) != 0 && rounded.NumDigits() < digitsOfADouble {
		return double(number)
	}
	digits := max(whole+places, 1)
	return typed(rounded, types.CreateLiteralDecimalType(uint8(digits), uint8(places))) //nolint:gosec // at most 65
}

func double(number *apd.Decimal) sqlparser.Expr {
	n, _ := coerce.NumberOf(nil, number, types.InternalDecimalType) // which takes any decimal
	return sqlparser.NewFloatVal(strconv.AppendFloat(nil, n.Float(nil), 'e', -1, 64))
}

// moment gives a TIME if like is one, and otherwise a DATE or a DATETIME, by the parts that the text has. What is not
// wholly one stays a text, for the statement to refuse as it refuses such a literal.
func moment(text string, like sql.Type) sqlparser.Expr {
	if coerce.IsTimespan(like) {
		if r, ok := calendar.ParseTime(text); ok && !r.Truncated {
			return castText(text, coerce.TimeOf(r.Digits))
		}
	} else if r, ok := calendar.ParseDate(text); ok && !r.Truncated && !r.Date.Equal(calendar.Zero) {
		if r.HasTime {
			return castText(text, types.MustCreateDatetimeType(sqltypes.Datetime, r.Digits))
		}
		return castText(text, types.Date)
	}
	return sqlparser.NewStrVal([]byte(text))
}

// contentOf finds what a text or some bytes have.
func contentOf(binding sqlparser.Expr) (content []byte, isBytes, found bool) {
	if literal, ok := binding.(*sqlparser.SQLVal); ok {
		return literal.Val, false, literal.Type == sqlparser.StrVal
	}
	if value := TypedOf(binding); value != nil && types.IsText(value.Type) {
		if text, isString := value.literal.Value().(string); isString {
			return []byte(text), true, true
		}
		content, found = value.literal.Value().([]byte)
	}
	return content, found, found
}

// spellingOf gives the text of a date or a time, and its type, which is nil for any other value.
func spellingOf(binding sqlparser.Expr) (string, sql.Type) {
	if value := TypedOf(binding); value != nil && value.isCast && scalar.IsMoment(value.Type) {
		return value.literal.Value().(string), value.Type
	}
	return "", nil
}

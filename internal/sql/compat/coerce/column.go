package coerce

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// ForColumn gives what a column of another type holds in a value's place, or an error if it cannot hold the value.
// It is MySQL's conversion in strict mode, as when ALTER TABLE changes the type.
func ForColumn(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
	if value == nil {
		return nil, nil
	}
	if value == uint16(0) && types.IsEnum(from) && types.IsEnum(to) { // which marks a value that was no member
		return value, nil
	}
	prepared, err := prepare(ctx, value, from, to)
	if err != nil {
		return nil, err
	}
	converted, inRange, err := CountingCharacters(to).Convert(ctx, prepared)
	if err != nil && types.IsGeometry(to) {
		return nil, err
	}
	if err != nil || inRange != sql.InRange || converted == nil {
		return nil, errUnfit(ctx, value, from, to)
	}
	return converted, nil
}

// UnfitError is about a value that a type cannot hold.
type UnfitError struct{ message string }

func (e *UnfitError) Error() string { return e.message }

func errUnfit(ctx *sql.Context, value any, from, to sql.Type) error {
	text, _ := Text(ctx, value, from)
	return &UnfitError{fmt.Sprintf("the value %.64q does not fit the type %s", text, to)}
}

// prepare gives a value that the engine converts correctly.
func prepare(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
	counted := types.IsNumber(from) || types.IsYear(from) || types.IsBit(from)
	switch {
	case types.IsDateType(to) && hasFraction(value):
		return value.(time.Time).Round(time.Second), nil
	case types.IsGeometry(to), types.IsJSON(from) && types.IsJSON(to), types.IsTime(from) && types.IsTime(to):
		return value, nil
	case types.IsBit(from) && types.IsText(to) && !types.IsTextBlob(to):
		from = types.Uint64
	case types.IsJSON(to) && (isTemporal(from) || IsBinary(from)):
		return nil, errUnfit(ctx, value, from, to)
	case isTemporal(to) && !types.IsText(from) && !IsMember(from) && !(IsTimespan(from) && IsTimespan(to)),
		types.IsYear(to) && isTemporal(from), types.IsBit(to) && !types.IsInteger(from) && !types.IsBit(from),
		IsMember(to) && counted && !types.IsInteger(from), types.IsNumber(to) && hasFraction(value):
		return nil, errNotConverted(from, to)
	case types.IsNumber(to), types.IsYear(to), types.IsBit(to), IsMember(to) && counted:
		return prepareNumber(ctx, value, from, to)
	}
	if IsBinary(to) {
		data, err := Bytes(ctx, value, from)
		return []byte(data), err
	}
	text, err := Text(ctx, value, from)
	if err != nil {
		return nil, err
	}
	if collated, ok := to.(sql.TypeWithCollation); ok && IsBinary(from) {
		var valid bool
		if text, valid = Decoded(text, collated.Collation().CharacterSet()); !valid {
			return nil, errUnfit(ctx, value, from, to)
		}
	}
	if !utf8.ValidString(text) {
		return nil, errUnfit(ctx, value, from, to)
	}
	if err := CheckCharacters(text, to); err != nil {
		return nil, err
	}
	if types.IsJSON(to) {
		document, err := jsondoc.Parse(text)
		return jsondoc.Document{Value: document}, err
	}
	if (types.IsSet(to) || types.IsEnum(to) && IsMember(from)) && !HasMembers(ctx, to, text) {
		if _, numeral := prefix(leadingInteger, text); numeral { // which MySQL would take for the place of a member
			return nil, errNotConverted(from, to)
		}
		return nil, errUnfit(ctx, value, from, to)
	}
	if to.Type() == sqltypes.Char || IsMember(to) {
		text = strings.TrimRight(text, " ")
	}
	return text, nil
}

func errNotConverted(from, to sql.Type) error {
	return mysql.NewSQLError(mysql.ERNotSupportedYet, "42000",
		"this %s is not converted to %s: add a column, and fill it with an UPDATE", from, to)
}

func hasFraction(value any) bool {
	moment, ok := value.(time.Time)
	return ok && moment.Nanosecond() != 0
}

func isTemporal(typ sql.Type) bool { return types.IsTime(typ) || IsTimespan(typ) }

// HasMembers reports whether a text names a member of an ENUM, or only members of a SET.
func HasMembers(ctx *sql.Context, typ sql.Type, text string) bool {
	names, members := []string{text}, typ.(interface{ Values() []string }).Values()
	if types.IsSet(typ) {
		if text = strings.TrimRight(text, " "); text == "" {
			return true
		}
		names = strings.Split(text, ",")
	}
	comparer := types.CreateLongText(typ.(sql.TypeWithCollation).Collation())
	for _, name := range names {
		if !slices.ContainsFunc(members, func(member string) bool {
			order, err := comparer.Compare(ctx, member, name)
			return order == 0 && err == nil
		}) {
			return false
		}
	}
	return true
}

func prepareNumber(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
	n, err := NumberOf(ctx, value, from)
	if err != nil {
		return nil, err
	}
	text, isText := n.value.(string)
	if _, whole := prefix(leadingNumber, text); isText && !whole {
		if types.IsDecimal(to) && types.IsTextBlob(from) { // of which MySQL may keep the first digits
			return nil, errNotConverted(from, to)
		}
		return nil, errUnfit(ctx, value, from, to)
	}
	switch f, isFloat := n.value.(float64); {
	case types.IsFloat(to):
		return n.Float(ctx), nil
	case types.IsDecimal(to):
		return Round(n.Decimal(ctx), int32(to.(sql.DecimalType).Scale()), apd.RoundHalfUp), nil
	case isFloat:
		n = Number{strconv.FormatFloat(math.RoundToEven(f), 'f', 0, 64)}
	}
	whole, fits := IntegerOf(Round(n.Decimal(ctx), 0, apd.RoundHalfUp), ClassOf(to) != Signed)
	if !fits {
		return nil, errUnfit(ctx, value, from, to)
	}
	if name := fmt.Sprint(whole); types.IsEnum(to) && HasMembers(ctx, to, name) {
		return name, nil
	}
	if types.IsEnum(to) && whole == int64(0) || types.IsEnum(to) && whole == uint64(0) {
		// MySQL stores a value that is no member
		return nil, errNotConverted(from, to)
	}
	if types.IsYear(to) && isText && whole == uint64(0) && len(text) < len("0000") {
		return "0", nil // which is 2000, unlike the number
	}
	return whole, nil
}

// IntegerOf gives a decimal without places as an int64 or a uint64, if it is in that range.
func IntegerOf(d *apd.Decimal, unsigned bool) (_ any, fits bool) {
	if unsigned {
		return d.Coeff.Uint64(), d.Coeff.IsUint64() && d.Sign() >= 0
	}
	n, err := d.Int64()
	return n, err == nil
}

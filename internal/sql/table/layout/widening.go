package layout

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// integerBits leaves out the sign.
var integerBits = map[sql.Type]int{
	types.Int8: 7, types.Int16: 15, types.Int24: 23, types.Int32: 31, types.Int64: 63, types.Boolean: 7,
	types.Uint8: 8, types.Uint16: 16, types.Uint24: 24, types.Uint32: 32, types.Uint64: 64,
}

// membered is an ENUM or a SET.
type membered interface {
	Values() []string
	Collation() sql.CollationID
}

// Holds reports whether type to has every value of type from. Unlike with Widens, it may store them otherwise.
func Holds(to, from sql.Type) bool {
	switch {
	case Widens(from, to):
		return true
	case types.IsInteger(from) && types.IsInteger(to):
		return integerBits[from] <= integerBits[to] && (types.IsUnsigned(from) || !types.IsUnsigned(to))
	case from.Type() == sqltypes.Float32:
		return to.Type() == sqltypes.Float64
	case from == coerce.WholeTime:
		return coerce.IsTimespan(to)
	}
	if short, ok := from.(sql.StringType); ok {
		long, ok := to.(sql.StringType)
		pads := to.Type() == sqltypes.Binary || to.Type() == sqltypes.Char
		return ok && !pads && short.Collation() == long.Collation() && short.MaxByteLength() <= long.MaxByteLength()
	}
	if from.Type() != to.Type() {
		return false
	}
	switch narrow := from.(type) {
	case sql.DecimalType:
		wide := to.(sql.DecimalType)
		return narrow.Scale() <= wide.Scale() && narrow.Precision()-narrow.Scale() <= wide.Precision()-wide.Scale()
	case sql.DatetimeType:
		return narrow.Precision() <= to.(sql.DatetimeType).Precision()
	case types.BitType:
		return narrow.NumberOfBits() <= to.(types.BitType).NumberOfBits()
	case membered:
		few, many := narrow.Values(), to.(membered).Values()
		return narrow.Collation() == to.(membered).Collation() && slices.Equal(few, many[:min(len(few), len(many))])
	}
	return false
}

// Refit gives a value of one type as one of another, where either type holds the other. ok is false if that would
// change it.
func Refit(ctx *sql.Context, value any, from, to sql.Type) (_ any, ok bool) {
	if value == nil || from.Equals(to) {
		return value, true
	}
	fitted, fit, err := to.Convert(ctx, value)
	if err != nil || fit != sql.InRange {
		return nil, false
	}
	fitted = coerce.WithDeclaredDigits(fitted, to)
	if Holds(to, from) {
		return fitted, true
	}
	order, err := from.Compare(ctx, value, fitted)
	return fitted, err == nil && order == 0
}

package layout

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// integerBits leaves out the sign.
var integerBits = map[query.Type]int{
	sqltypes.Int8: 7, sqltypes.Int16: 15, sqltypes.Int24: 23, sqltypes.Int32: 31, sqltypes.Int64: 63,
	sqltypes.Uint8: 8, sqltypes.Uint16: 16, sqltypes.Uint24: 24, sqltypes.Uint32: 32, sqltypes.Uint64: 64,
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
		return integerBits[from.Type()] <= integerBits[to.Type()] && (types.IsUnsigned(from) || !types.IsUnsigned(to))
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
		wide := to.(membered)
		return narrow.Collation() == wide.Collation() && len(membersBeyond(narrow, wide)) == 0
	}
	return false
}

func membersBeyond(of, other membered) []string {
	return slices.DeleteFunc(slices.Clone(of.Values()), func(m string) bool { return slices.Contains(other.Values(), m) })
}

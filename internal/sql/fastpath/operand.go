package fastpath

import (
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// operand is a literal that is compared with a column, and so is encoded as that column's fields are.
type operand struct {
	slot     slot
	register register
	codec    layout.Codec
}

// isComparable picks the types whose fields compare with an encoded literal as the engine compares their values.
func isComparable(c layout.Codec) bool {
	return types.IsInteger(c.Type) || c.Encoding == tuple.Float64 || isText(c) && c.Type.Type() == sqltypes.VarChar
}

// isSortable picks the types whose fields are in the order that the engine gives their values.
func isSortable(c layout.Codec) bool {
	// A TIMESTAMP is sorted by the clock of the session's zone.
	return types.IsNumber(c.Type) || isText(c) || c.Type.Type() == sqltypes.Date || c.Type.Type() == sqltypes.Datetime
}

// isText leaves out a text that SQL orders otherwise than its fields are.
func isText(c layout.Codec) bool {
	text, ok := c.Type.(sql.StringType)
	return ok && c.Encoding == tuple.Text && text.CharacterSet() == sql.CharacterSet_utf8mb4 &&
		!scalar.OrdersUnlikeKeys(c.Type)
}

// encode reports false for a literal that is not a value of its column's type.
func (o *operand) encode(ctx *sql.Context, dst []byte, l *literal) (_ []byte, ok bool) {
	var value any
	switch text, isText := o.codec.Type.(sql.StringType); {
	case isText:
		value, ok = l.text, !l.number && utf8.ValidString(l.text) && int64(len(l.text)) <= text.MaxCharacterLength()
	case o.codec.Encoding == tuple.Float64:
		value, ok = l.float()
	default:
		n, err := strconv.ParseInt(l.text, 10, 64)
		if !l.number || err != nil {
			return dst, false
		}
		converted, fit, err := o.codec.Type.Convert(ctx, n)
		value, ok = converted, err == nil && fit == sql.InRange
	}
	if !ok {
		return dst, false
	}
	dst, err := o.codec.Append(ctx, nil, dst, value)
	return dst, err == nil
}

// float reads a number that every way to a double takes to the same one.
func (l *literal) float() (float64, bool) {
	const mostDigits, exactIntegers = 30, 1 << 53
	x, err := strconv.ParseFloat(l.text, 64)
	return x, l.number && err == nil && len(l.text) <= mostDigits && math.Abs(x) < exactIntegers
}

// collationOf is zero for a number.
func collationOf(c layout.Codec) (collation sql.CollationID) {
	if text, ok := c.Type.(sql.StringType); ok {
		collation = text.Collation()
	}
	return collation
}

package fastpath

import (
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// operand is a literal that is compared with a column, and so is encoded as that column's fields are.
type operand struct {
	slot     slot
	register register
	codec    layout.Codec
}

// isComparable picks the types whose fields compare with an encoded literal as the engine compares their values.
func isComparable(c layout.Codec) bool {
	return types.IsInteger(c.Type) || c.Encoding == tuple.Float64 || pushdown.IsPlainText(c) && c.Type.Type() == sqltypes.VarChar
}

// encode reports false for a literal that is not a value of its column's type.
func (r *run) encode(codec layout.Codec, l *literal) (field []byte, ok bool) {
	var value any
	switch text, isText := codec.Type.(sql.StringType); {
	case isText:
		value, ok = l.text, !l.number && utf8.ValidString(l.text) && int64(len(l.text)) <= text.MaxCharacterLength()
	case codec.Encoding == tuple.Float64:
		value, ok = l.float()
	default:
		n, err := strconv.ParseInt(l.text, 10, 64)
		if !l.number || err != nil {
			return nil, false
		}
		converted, fit, err := codec.Type.Convert(r.ctx, n)
		value, ok = converted, err == nil && fit == sql.InRange
	}
	if !ok {
		return nil, false
	}
	encoded, err := codec.Append(r.ctx, nil, r.encoded, value)
	if err != nil {
		return nil, false
	}
	field, r.encoded = encoded[len(r.encoded):], encoded
	return field, true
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

package scalar

import (
	"math"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// fitPlainly is Fit for the commonest values that need no thought. It gives nil for any other.
func (d Destination) fitPlainly(value any, from sql.Type) any {
	switch v := value.(type) {
	case int32:
		if d.Type.Type() == sqltypes.Int32 {
			return value
		}
	case int64:
		if to := d.Type.Type(); to == sqltypes.Int64 {
			return value
		} else if to == sqltypes.Int32 && v >= math.MinInt32 && v <= math.MaxInt32 {
			return int32(v)
		}
	case *jsondoc.Stored:
		if types.IsJSON(d.Type) && types.IsJSON(from) {
			return value
		}
	case string:
		column, isText := d.Type.(types.StringType)
		if _, fromText := from.(types.StringType); isText && fromText && holdsAsItIs(column, v) {
			return value
		}
	}
	return nil
}

func holdsAsItIs(column types.StringType, text string) bool {
	return (column.Type() == sqltypes.VarChar || column.Type() == sqltypes.Text) &&
		column.CharacterSet() == sql.CharacterSet_utf8mb4 &&
		int64(len(text)) <= column.MaxCharacterLength() && utf8.ValidString(text)
}

package loaddata

import (
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
)

// shortcut gives what convert would for a field that plainly fits its column, and nil for any other.
type shortcut func(text string) any

// shortcutFor returns nil for a type that has none.
func shortcutFor(typ sql.Type) shortcut {
	switch typ.Type() {
	case sqltypes.Int32:
		return integerOf[int32](32)
	case sqltypes.Int64:
		return integerOf[int64](64)
	case sqltypes.VarChar:
		column, ok := typ.(sql.StringType)
		if !ok || column.CharacterSet() != sql.CharacterSet_utf8mb4 {
			return nil
		}
		return func(text string) any {
			if int64(len(text)) > column.MaxCharacterLength() || !utf8.ValidString(text) {
				return nil
			}
			return text
		}
	}
	return nil
}

func integerOf[T int32 | int64](bits int) shortcut {
	return func(text string) any {
		n, err := strconv.ParseInt(text, 10, bits)
		if err != nil {
			return nil
		}
		return T(n)
	}
}

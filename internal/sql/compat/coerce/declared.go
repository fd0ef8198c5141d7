package coerce

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
)

// WholeTime is a TIME without a fraction of a second. The engine's only TIME is TIME(6), as which Dolt reads this one.
var WholeTime sql.Type = wholeTime{}

type wholeTime struct{ types.TimespanType_ }

func (wholeTime) String() string             { return "time" }
func (wholeTime) Equals(other sql.Type) bool { return other == WholeTime }

// IsTimespan reports whether a type is a TIME of either precision.
func IsTimespan(typ sql.Type) bool { return typ == WholeTime || types.IsTimespan(typ) }

// QuotedDefault makes a text of the constant default of a WholeTime, which the engine would print without quotes.
func QuotedDefault(value *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if value == nil || value.OutType != WholeTime || !value.IsLiteral() {
		return value
	}
	constant, _ := value.Eval(sql.NewEmptyContext(), nil) // one that fails stays as it is
	clock, ok := WithDeclaredDigits(constant, WholeTime).(types.Timespan)
	if !ok {
		return value
	}
	quoted := *value
	quoted.Expr = expression.NewLiteral(strings.TrimSuffix(clock.String(), ".000000"), types.LongText)
	return &quoted
}

// WithDeclaredDigits gives a decimal or a TIME the places of its type. The engine takes 3e2 for a number that has two
// places already.
func WithDeclaredDigits(value any, typ sql.Type) any {
	switch v := value.(type) {
	case *apd.Decimal:
		if places, known := Places(typ); known && v.Exponent > 0 && types.IsDecimal(typ) {
			return Round(v, places, apd.RoundHalfUp)
		}
	case types.Timespan:
		if typ == WholeTime {
			return types.Timespan(v.AsTimeDuration().Round(time.Second).Microseconds())
		}
	}
	return value
}

// CheckCharacters refuses a text that the character set of a type cannot hold. The engine takes any UTF-8.
func CheckCharacters(text string, typ sql.Type) error {
	column, ok := typ.(sql.StringType)
	if !ok || column.CharacterSet() == sql.CharacterSet_utf8mb4 || IsBinary(typ) {
		return nil
	}
	charset := column.CharacterSet()
	for _, r := range text {
		if r < utf8.RuneSelf {
			continue
		}
		replaced := charset.Encoder().EncodeReplaceUnknown([]byte(string(r)))
		if kept, _ := charset.Encoder().Decode(replaced); string(kept) != string(r) {
			return mysql.NewSQLError(mysql.ERTruncatedWrongValueForField, mysql.SSUnknownSQLState,
				"the character set %s has no %q; convert the column to utf8mb4", charset, r)
		}
	}
	return nil
}

// WithCollation gives a type of text, an ENUM or a SET another collation, and room for as many characters as before.
func WithCollation(typ sql.Type, collation sql.CollationID) (sql.Type, error) {
	switch {
	case types.IsTextOnly(typ) && types.IsTextBlob(typ):
		bytes := typ.(sql.StringType).MaxCharacterLength() * collation.CharacterSet().MaxLength()
		for _, size := range []sql.Type{types.TinyText, types.Text, types.MediumText} {
			if room := size.(sql.StringType).MaxByteLength(); bytes <= room {
				return types.CreateString(sqltypes.Text, room/collation.CharacterSet().MaxLength(), collation)
			}
		}
		return types.CreateLongText(collation), nil
	case types.IsTextOnly(typ):
		return types.CreateString(typ.Type(), typ.(sql.StringType).Length(), collation)
	case IsMember(typ):
		return typ.(sql.TypeWithCollation).WithNewCollation(collation)
	}
	return typ, nil
}

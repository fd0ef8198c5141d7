package coerce

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
)

// roundedTime is a TIME with fewer digits of a second than the engine's only one, TIME(6).
type roundedTime struct {
	types.TimespanType_
	digits int
}

// WholeTime is a TIME without a fraction of a second.
var WholeTime = TimeOf(0)

// TimeOf gives the type TIME(digits).
func TimeOf(digits int) sql.Type {
	if digits >= calendar.MaxDigits {
		return types.Time
	}
	return roundedTime{digits: digits}
}

// DeclaredTime gives the type of a TIME column, and nil for any other, or for a precision that none has.
func DeclaredTime(declared *sqlparser.ColumnType) sql.Type {
	precision := cmp.Or(declared.Length, declared.Scale)
	if !strings.EqualFold(declared.Type, "time") {
		return nil
	} else if precision == nil {
		return WholeTime
	}
	digits, err := strconv.Atoi(string(precision.Val))
	if err != nil || digits > calendar.MaxDigits {
		return nil
	}
	return TimeOf(digits)
}

func (t roundedTime) String() string {
	if t.digits == 0 {
		return "time"
	}
	return fmt.Sprintf("time(%d)", t.digits)
}

func (t roundedTime) Equals(other sql.Type) bool { return other == t }

// TimeDigits gives the digits of a TIME that has fewer than six.
func TimeDigits(typ sql.Type) (digits int, rounded bool) {
	t, rounded := typ.(roundedTime)
	return t.digits, rounded
}

// IsRoundedTime reports whether a type is a TIME that the engine does not know.
func IsRoundedTime(typ sql.Type) bool {
	_, rounded := TimeDigits(typ)
	return rounded
}

// IsTimespan reports whether a type is a TIME of any precision.
func IsTimespan(typ sql.Type) bool { return IsRoundedTime(typ) || types.IsTimespan(typ) }

// AppendTime appends a TIME with the digits of its type. Where that does not say, it has all six or none.
func AppendTime(dst []byte, value types.Timespan, typ sql.Type) []byte {
	clock := value.AsTimeDuration()
	digits, _ := TimeDigits(typ)
	if clock%calendar.Unit(digits) != 0 {
		digits = calendar.MaxDigits
	}
	return calendar.AppendTime(dst, clock, digits)
}

// QuotedDefault makes a text of the constant default of a rounded TIME, which the engine would print without quotes.
func QuotedDefault(value *sql.ColumnDefaultValue) *sql.ColumnDefaultValue {
	if value == nil || !IsRoundedTime(value.OutType) || !value.IsLiteral() {
		return value
	}
	constant, _ := value.Eval(sql.NewEmptyContext(), nil) // one that fails stays as it is
	clock, ok := WithDeclaredDigits(constant, value.OutType).(types.Timespan)
	if !ok {
		return value
	}
	quoted := *value
	quoted.Expr = expression.NewLiteral(string(AppendTime(nil, clock, value.OutType)), types.LongText)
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
		if digits, rounded := TimeDigits(typ); rounded {
			return types.Timespan(v.AsTimeDuration().Round(calendar.Unit(digits)).Microseconds())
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
		if kept, _ := charset.Encoder().Decode(Encoded(string(r), charset)); string(kept) != string(r) {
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

package coerce

import (
	"cmp"
	"regexp"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

var clock = regexp.MustCompile(`(?i)^(?:current_timestamp|now)(?:\((\d*)\))?$`)

func takesBareClock(typ sql.Type) bool {
	return types.IsDatetimeType(typ) || types.IsTimestampType(typ)
}

// SuitsClock takes a default or an ON UPDATE. The bare clock must have just the digits of the column.
func SuitsClock(expression string, typ sql.Type) bool {
	match := clock.FindStringSubmatch(expression)
	return match == nil || takesBareClock(typ) && cmp.Or(match[1], "0") == strconv.Itoa(typ.(sql.DatetimeType).Precision())
}

// DeclaredDefault gives a stored default as CREATE TABLE takes it. The engine and Dolt print the clock without the brackets
// that it needs in a column of another type.
func DeclaredDefault(stored string, typ sql.Type) string {
	if stored != "" && !takesBareClock(typ) && clock.MatchString(stored) {
		return "(" + stored + ")"
	}
	return stored
}

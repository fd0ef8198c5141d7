package coerce

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Bounds are what a DECIMAL, FLOAT or DOUBLE column declares beyond the engine's type, spelt as they follow that type:
// "(8,2)", " unsigned", both or neither. The engine carries them in a column's Extra. Dolt reads them, and ignores
// them.
type Bounds string

const unsignedBound = " unsigned"

// NewBounds takes the digits and places of a FLOAT or a DOUBLE, which may be empty.
func NewBounds(digits, places string, unsigned bool) (b Bounds) {
	if places != "" {
		b = Bounds("(" + digits + "," + places + ")")
	}
	if unsigned {
		b += unsignedBound
	}
	return b
}

// BoundsIn finds those in the stored text of a type.
func BoundsIn(text string, typ sql.Type) Bounds {
	rest, _ := strings.CutPrefix(text, typ.String())
	return BoundsOf(&sql.Column{Type: typ, Extra: rest})
}

// BoundsOf gives those of one of the engine's columns.
func BoundsOf(column *sql.Column) Bounds {
	isFloat := types.IsFloat(column.Type)
	if isFloat && strings.HasPrefix(column.Extra, "(") ||
		column.Extra == unsignedBound && (isFloat || types.IsDecimal(column.Type)) {
		return Bounds(column.Extra)
	}
	return ""
}

// Places gives the digits and the places of a FLOAT or a DOUBLE that declares them.
func (b Bounds) Places() (digits, places int, declared bool) {
	if b == "" {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(string(b), "(%d,%d)", &digits, &places)
	return digits, places, err == nil
}

// Fit rounds a value that FitNumber has given. Beside an error it gives the nearest value within the bounds.
func (b Bounds) Fit(value any, typ sql.Type) (any, error) {
	unsigned := strings.HasSuffix(string(b), unsignedBound)
	var f float64
	switch v := value.(type) {
	case *apd.Decimal:
		if unsigned && v.Sign() < 0 {
			return apd.New(0, v.Exponent), sql.ErrValueOutOfRange.New(value, typ.String()+string(b))
		}
		return value, nil
	case float32:
		f = float64(v)
	case float64:
		f = v
	default:
		return value, nil
	}
	least, greatest := math.Inf(-1), math.Inf(1)
	isNegative := f < 0
	if digits, places, declared := b.Places(); declared {
		unit := math.Pow10(places)
		f = AsWritten(math.Floor(f)+math.RoundToEven((f-math.Floor(f))*unit)/unit, places)
		greatest = AsWritten(math.Pow10(digits-places)-1/unit, places)
		if _, isSingle := value.(float32); isSingle { // which may hold its greatest value only as a greater one
			greatest = max(greatest, float64(float32(greatest)))
		}
		least = -greatest
	}
	if unsigned {
		least = 0
	}
	var err error
	if f < least || f > greatest || unsigned && isNegative {
		f, err = min(max(f, least), greatest), sql.ErrValueOutOfRange.New(value, typ.String()+string(b))
	}
	if _, isSingle := value.(float32); isSingle {
		return float32(f), err
	}
	return f, err
}

// Text gives a value with the places that its column declares, if that does.
func (b Bounds) Text(value any) (_ string, declared bool) {
	_, places, declared := b.Places()
	f, isFloat := value.(float64)
	origin := StoredDouble
	if single, isSingle := value.(float32); isSingle {
		f, origin, isFloat = float64(single), StoredFloat, true
	}
	if !declared || !isFloat {
		return "", false
	}
	text, _ := origin.Text(f, places)
	return text, true
}

// AsWritten gives the double that a number's text with so many places means. MySQL's rounding may end one step beside
// it, which MySQL hides by printing only those places.
func AsWritten(f float64, places int) float64 {
	f, _ = strconv.ParseFloat(strconv.FormatFloat(f, 'f', places, 64), 64)
	return f
}

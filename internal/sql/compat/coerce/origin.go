package coerce

import (
	"strconv"
	"strings"
)

// Origin says where the values of a float with fixed places come from. Dolt may have stored further places, and a value
// that is only passed on keeps them. A choice among values has the least of their origins.
type Origin uint8

// The origins. Rounded is that of an integer or a decimal, or of a result that has been rounded.
const (
	Computed Origin = iota
	StoredFloat
	StoredDouble
	Rounded
)

// Text spells a number with so many places, or with further ones if it was stored with those.
func (o Origin) Text(f float64, places int) (text string, hasFurther bool) {
	text = strconv.FormatFloat(f, 'f', places, 64)
	if o == Computed || o == Rounded {
		return text, false
	}
	bits := 64
	if o == StoredFloat && float64(float32(f)) == f {
		bits = 32
	}
	if meant, _ := strconv.ParseFloat(text, bits); meant != f {
		return strconv.FormatFloat(f, 'f', -1, bits), true
	}
	return text, false
}

// originMarks end the Bounds of a query's result, for which the engine's columns have no other room.
var originMarks = [Rounded + 1]Bounds{StoredFloat: " stored float", StoredDouble: " stored double"}

// From gives the bounds of a result that a client is sent.
func (b Bounds) From(origin Origin) Bounds { return b + originMarks[origin] }

// Origin undoes From, but gives Computed for Rounded.
func (b Bounds) Origin() Origin {
	for _, origin := range []Origin{StoredFloat, StoredDouble} {
		if strings.HasSuffix(string(b), string(originMarks[origin])) {
			return origin
		}
	}
	return Computed
}

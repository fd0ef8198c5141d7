package table

import (
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

// Span is a set of an index's keys: an interval for each of their leading fields.
type Span struct {
	fields []Interval
	// contiguous is how many of the intervals decide where the span starts and ends. The others only filter.
	contiguous int
	// box, if not nil, selects the cells of a spatial index instead.
	box *cellSearch
	// recheck, if not nil, says that the keys are only candidates: a row must also lie in one of these ranges.
	recheck []sql.MySQLRange
	// spelt, if not zero, is how many leading points must yet be looked up in the index, since it may spell their texts
	// otherwise. spellings are those that are left to read after the present one.
	spelt     int
	spellings [][][]byte
	// entries is the tree to read, once prepare has chosen it. Most spans need no choice.
	entries *tree.Tree
	// key is room for OnlyKey.
	key tuple.Tuple
}

// Interval is a range of one field's values.
type Interval struct {
	Order     tuple.FieldOrder
	Low, High Edge
	// Runes, if not negative, is how much of a text field to compare.
	Runes int
	// texts, if not nil, says that the interval has been widened from this one, which a text must also lie in.
	texts *textInterval
}

// Edge is an end of an interval. The zero edge is open; one that is set with no field is NULL.
type Edge struct {
	Field          []byte
	Set, Inclusive bool
}

// Where a key lies relative to a span or an interval.
const (
	below  = -1
	inside = 0
	above  = 1
)

func (iv *Interval) locate(field []byte) int {
	if iv.Runes >= 0 {
		field = leadingRunes(field, iv.Runes)
	}
	if iv.Low.Set {
		if order := iv.Order.Compare(field, iv.Low.Field); order < 0 || order == 0 && !iv.Low.Inclusive {
			return below
		}
	}
	if iv.High.Set {
		if order := iv.Order.Compare(field, iv.High.Field); order > 0 || order == 0 && !iv.High.Inclusive {
			return above
		}
	}
	return inside
}

// leadingRunes shortens a text field. Comparisons ignore a text's last byte, so it need not be zero.
func leadingRunes(field []byte, runes int) []byte {
	if len(field) == 0 {
		return field
	}
	end := 0
	for ; runes > 0 && end < len(field)-1; runes-- {
		_, size := utf8.DecodeRune(field[end : len(field)-1])
		end += size
	}
	return field[:end+1]
}

func (iv *Interval) isPoint() bool {
	return iv.Runes < 0 && iv.Low.Inclusive && iv.High.Inclusive && iv.Order.Compare(iv.Low.Field, iv.High.Field) == 0
}

// NewSpan takes an interval for each leading field of an index.
func NewSpan(fields []Interval) Span {
	points := 0
	for points < len(fields) && fields[points].isPoint() {
		points++
	}
	return Span{fields: fields, contiguous: min(points+1, len(fields))}
}

// locate is inside for all keys from the span's first to its last.
func (s *Span) locate(key tuple.Tuple) int {
	for i := range s.fields[:s.contiguous] {
		if where := s.fields[i].locate(key.Field(i)); where != inside {
			return where
		}
	}
	return inside
}

// admits finishes the test of a key that locate found inside.
func (s *Span) admits(key tuple.Tuple) bool {
	for i := range s.fields {
		iv := &s.fields[i]
		if i >= s.contiguous && iv.locate(key.Field(i)) != inside ||
			iv.texts != nil && !iv.texts.holds(key.Field(i)) {
			return false
		}
	}
	return true
}

// OnlyKey returns the key that the span consists of, if it fixes all of the count fields; otherwise nil.
func (s *Span) OnlyKey(count int) tuple.Tuple {
	if count == 0 || s.spelt > 0 || s.contiguous != count || !s.fields[count-1].isPoint() {
		return nil
	}
	fields := make([][]byte, 0, 4)
	for _, iv := range s.fields {
		fields = append(fields, iv.Low.Field)
	}
	size := tuple.Size(fields)
	if size > tuple.MaxSize {
		return nil
	}
	s.key = tuple.Append(slices.Grow(s.key[:0], size), fields...)
	return s.key
}

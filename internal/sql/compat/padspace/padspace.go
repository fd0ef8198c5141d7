// Package padspace orders texts as MySQL's PAD SPACE collations do: as if endless spaces followed each. So 'a' equals
// 'a ', and comes after 'a\t', whose tab is lighter than a space.
package padspace

import (
	"cmp"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// Applies reports whether a collation pads.
func Applies(collation sql.CollationID) bool {
	return collation.PadAttribute() == "PAD SPACE" && collation.Sorter() != nil
}

// Order is that of one collation. A space is any character that weighs as much as ' '.
type Order struct {
	weight sql.CollationSorter
	space  int32
}

// Of returns the order of a collation that pads.
func Of(collation sql.CollationID) Order {
	weight := collation.Sorter()
	return Order{weight, weight(' ')}
}

func (o Order) isSpace(r rune) bool { return o.weight(r) == o.space }

// Trim removes trailing spaces.
func (o Order) Trim(text string) string { return strings.TrimRightFunc(text, o.isSpace) }

// Padding counts trailing spaces.
func (o Order) Padding(text string) int { return utf8.RuneCountInString(text[len(o.Trim(text)):]) }

// SpacesAfter counts the spaces that follow start in text, if text begins with characters that weigh as those of start.
func (o Order) SpacesAfter(start, text string) int {
	for _, r := range start {
		weight, rest := o.next(text)
		if text == "" || weight != o.weight(r) {
			return 0
		}
		text = rest
	}
	return utf8.RuneCountInString(text[:len(text)-len(strings.TrimLeftFunc(text, o.isSpace))])
}

func (o Order) next(text string) (weight int32, rest string) {
	if text == "" {
		return o.space, ""
	}
	r, size := utf8.DecodeRuneInString(text)
	return o.weight(r), text[size:]
}

// Compare orders two texts.
func (o Order) Compare(a, b string) int {
	var weightA, weightB int32
	for weightA == weightB && (a != "" || b != "") {
		weightA, a = o.next(a)
		weightB, b = o.next(b)
	}
	return cmp.Compare(weightA, weightB)
}

// AppendKey appends bytes that order as Compare does. Each character but a space is written with the number of spaces
// before it: the more of them, the closer the text is to the one that ends there.
func (o Order) AppendKey(key []byte, text string) []byte {
	const lighter, end, heavierAfterSpaces, heavier = 1, 2, 3, 4
	var spaces uint32
	for _, r := range text {
		weight := o.weight(r)
		switch {
		case weight == o.space:
			spaces++
			continue
		case weight < o.space:
			key = binary.BigEndian.AppendUint32(append(key, lighter), spaces)
		case spaces > 0:
			key = binary.BigEndian.AppendUint32(append(key, heavierAfterSpaces), ^spaces)
		default:
			key = append(key, heavier)
		}
		key, spaces = binary.BigEndian.AppendUint32(key, uint32(weight)), 0 //nolint:gosec // weights are not negative
	}
	return append(key, end)
}

// Floor returns a text that, without padding, comes after none that Compare puts at or after the given one.
func (o Order) Floor(text string) string {
	if light := strings.IndexFunc(text, func(r rune) bool { return o.weight(r) < o.space }); light >= 0 {
		text = text[:light]
	}
	return o.Trim(text)
}

// Ceiling returns a text that, without padding, comes after all that Compare puts at or before the given one.
func (o Order) Ceiling(text string) string {
	heavier := '!'
	for o.weight(heavier) <= o.space {
		heavier++
	}
	return text + string(heavier)
}

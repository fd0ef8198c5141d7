// Package textorder has MySQL's order of texts, where it differs from that of stored keys. The engine and Dolt give
// each character one weight, and let trailing spaces count. MySQL differs in two ways:
//
//   - A PAD SPACE collation compares as if endless spaces followed each text. So 'a' equals 'a ', and comes after 'a\t',
//     whose tab is lighter than a space.
//   - Under a Unicode collation a character may weigh as several do ('ß' as 'ss'), or nothing (a combining accent).
//
// Keys stay in Dolt's order. Spellings and Stretches say where the texts lie there that MySQL's order puts together.
package textorder

import (
	"cmp"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// Differs reports whether a collation orders texts otherwise than their keys are stored.
func Differs(collation sql.CollationID) bool {
	return pads(collation) || expansionsOf[collation] != nil
}

func pads(collation sql.CollationID) bool {
	return collation.PadAttribute() == "PAD SPACE" && collation.Sorter() != nil
}

// Order is that of one collation.
type Order struct {
	weight sql.CollationSorter
	pads   bool
	// space is the weight of ' '. Any character of that weight counts as one.
	space int32
	// expansions is nil where each character has one weight.
	expansions *expansions
}

// Of returns the order of a collation of texts.
func Of(collation sql.CollationID) Order {
	o := Order{weight: collation.Sorter(), pads: pads(collation)}
	if o.pads {
		o.space = o.weight(' ')
	}
	if load := expansionsOf[collation]; load != nil {
		o.expansions = load()
	}
	return o
}

// Pads reports whether trailing spaces do not count.
func (o Order) Pads() bool { return o.pads }

// Plain returns the spelling of a text that the stored order can judge: two texts are equal just if it finds their
// plain spellings equal. Most texts are plain already, and cost no copy.
func (o Order) Plain(text string) string { return o.trim(o.Respell(text)) }

func (o Order) trim(text string) string {
	if !o.pads {
		return text
	}
	return strings.TrimRightFunc(text, func(r rune) bool { return o.weight(r) == o.space })
}

// next gives the end of a text the weight of a space, or else one below every character's.
func (o Order) next(text string) (weight int32, rest string) {
	switch {
	case text != "":
		r, size := utf8.DecodeRuneInString(text)
		return o.weight(r), text[size:]
	case o.pads:
		return o.space, ""
	default:
		return -1, ""
	}
}

// Compare orders two texts.
func (o Order) Compare(a, b string) int { return o.compareWeights(o.Respell(a), o.Respell(b)) }

func (o Order) compareWeights(a, b string) int {
	var weightA, weightB int32
	for weightA == weightB && (a != "" || b != "") {
		weightA, a = o.next(a)
		weightB, b = o.next(b)
	}
	return cmp.Compare(weightA, weightB)
}

func (o Order) compareStored(a, b string) int { return Order{weight: o.weight}.compareWeights(a, b) }

// AppendKey appends bytes that order as Compare does.
func (o Order) AppendKey(key []byte, text string) []byte {
	text = o.Respell(text)
	if o.pads {
		return o.appendPadded(key, text)
	}
	for _, r := range text {
		key = binary.BigEndian.AppendUint32(key, uint32(o.weight(r))) //nolint:gosec // weights are not negative
	}
	return key
}

// appendPadded writes each character but a space with the number of spaces before it: the more of them, the closer the
// text is to the one that ends there.
func (o Order) appendPadded(key []byte, text string) []byte {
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

// CharacterWeights returns the weights by which LIKE matches one character with another. The engine's do, except that
// they may take a character without weight for a space.
func (o Order) CharacterWeights() sql.CollationSorter {
	if o.expansions == nil || !o.pads {
		return o.weight
	}
	return func(r rune) int32 {
		if o.expansions.lists(r) && o.expansions.spellings[r] == "" {
			return -1
		}
		return o.weight(r)
	}
}

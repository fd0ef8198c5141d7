// Package textorder has MySQL's order of texts, where it differs from that of stored keys. The engine and Dolt give
// each character one weight, and let trailing spaces count. MySQL differs in three ways:
//
//   - A PAD SPACE collation compares as if endless spaces followed each text. So 'a' equals 'a ', and comes after 'a\t',
//     whose tab is lighter than a space.
//   - Under a Unicode collation a character may weigh as several do ('ß' as 'ss'), or nothing (a combining accent).
//   - Some of those collations take several characters for one letter ('ch' in Czech), or heed accents and case only
//     between texts whose letters are all the same.
//
// Keys stay in Dolt's order. Spellings and Stretches say where the texts lie there that MySQL's order puts together.
package textorder

import (
	"bytes"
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
func (o Order) Plain(text string) string { return o.trim(o.respell(text)) }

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
func (o Order) Compare(a, b string) int {
	if o.HasLetters() {
		var roomA, roomB [256]byte
		return bytes.Compare(o.AppendKey(roomA[:0], a), o.AppendKey(roomB[:0], b))
	}
	return o.compareWeights(o.Expand(a), o.Expand(b))
}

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
	var room [64]int32
	weights := room[:0]
	for _, r := range o.Plain(text) {
		weights = append(weights, o.weight(r))
	}
	if o.HasLetters() { // the weights then settle only what the letters leave equal, so that Plain says what is equal
		key = o.appendLetters(key, weights)
	} else if o.pads {
		return appendPadded(key, weights, o.space)
	}
	return appendWeights(key, weights)
}

func appendWeights(key []byte, weights []int32) []byte {
	for _, weight := range weights {
		key = binary.BigEndian.AppendUint32(key, uint32(weight)) //nolint:gosec // weights are not negative
	}
	return key
}

// appendPadded writes each character but a space with the number of spaces before it: the more of them, the closer the
// text is to the one that ends there.
func appendPadded(key []byte, weights []int32, space int32) []byte {
	const lighter, end, heavierAfterSpaces, heavier = 1, 2, 3, 4
	var spaces uint32
	for _, weight := range weights {
		switch {
		case weight == space:
			spaces++
			continue
		case weight < space:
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

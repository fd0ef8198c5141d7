package coerce

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// FromLatin1 gives UTF-8. MySQL's latin1 is Windows-1252, with the five unused bytes standing for the control characters
// of their numbers.
func FromLatin1(text string) string {
	var decoded strings.Builder
	decoded.Grow(len(text))
	for _, b := range []byte(text) {
		r := charmap.Windows1252.DecodeByte(b)
		if r == utf8.RuneError {
			r = rune(b)
		}
		decoded.WriteRune(r)
	}
	return decoded.String()
}

// ToLatin1 undoes FromLatin1. As in MySQL, a character that latin1 lacks becomes a question mark.
func ToLatin1(text string) string {
	var encoded []byte
	for _, r := range text {
		b, found := charmap.Windows1252.EncodeRune(r)
		if !found && r <= 0xff && charmap.Windows1252.DecodeByte(byte(r)) == utf8.RuneError {
			b = byte(r)
		} else if !found {
			b = '?'
		}
		encoded = append(encoded, b)
	}
	return string(encoded)
}

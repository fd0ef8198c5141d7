package textorder

import "unicode/utf8"

// In Japanese, a length mark or an iteration mark takes its weights from the kana before it. MySQL reads a text once for
// each level, and still has the last character in mind when it starts again. So a mark that begins a text takes its
// accents and its case from a kana that ends it. Such a text is a ring.

// ring has the weights of the two ends.
type ring struct{ mark, kana letter }

// addRing takes a kana with a mark after it, and the letter that they make.
func (l *letters) addRing(o Order, written string, both letter) {
	alone := func(r rune) letter { return l.levelsOf(weightsOf(o.weight, o.Expand(string(r))), false) }
	kana, mark := alone([]rune(written)[0]), alone([]rune(written)[1])
	mark.accents, mark.cases = both.accents[len(kana.accents):], both.cases[len(kana.cases):]
	mark.kinds = both.kinds[len(kana.kinds):]
	l.rings[[2]int32(both.characters)] = ring{mark, kana}
}

// cutRing takes the ends off a text, if it is a ring.
func (l *letters) cutRing(text string) (mark, inner, kana string) {
	_, first := utf8.DecodeRuneInString(text)
	_, last := utf8.DecodeLastRuneInString(text[first:])
	mark, inner, kana = text[:first], text[first:len(text)-last], text[len(text)-last:]
	if len(l.rings) == 0 || l.spellings[kana+mark] == nil {
		return "", text, ""
	}
	return mark, inner, kana
}

// ringOf takes the weights of a plain text.
func (l *letters) ringOf(characters []int32) (ends ring, found bool) {
	if len(characters) > 1 {
		ends, found = l.rings[[2]int32{characters[len(characters)-1], characters[0]}]
	}
	return ends, found
}

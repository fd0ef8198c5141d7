package textorder

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// MySQL knows a letter such as Czech 'ch' by its very characters. 'ćh' is two letters, although each character weighs as
// one of 'ch' does. The stored order cannot tell them apart, so a plain spelling has a divider there.

// divider has several weights, and so is in no plain spelling for any other reason. Right after the start of a compound
// letter it is taken for a divider in any text, so that a plain spelling is its own.
const divider = '\ufdfa'

// maxCompound is the length of the longest, Hungarian 'ddzs'.
const maxCompound = 4

// compoundAt gives the compound letter that a text begins with, if any, and its plain spelling.
func (l *letters) compoundAt(text string) (written, plain string) {
	for length := min(len(text), maxCompound); length > 1; length-- {
		if plain, found := l.spellings[text[:length]]; found {
			return text[:length], plain
		}
	}
	return "", ""
}

// eachLetter visits the letters of a text, as Expand gives those that are no compounds. A doubled one counts as two.
func (o Order) eachLetter(text string, visit func(letter string)) {
	l := o.expansions.letters
	for mayDivide := false; text != ""; {
		r, size := utf8.DecodeRuneInString(text)
		written, plain := l.compoundAt(text)
		switch {
		case len(plain) > len(written):
			visit(plain[:len(plain)/2])
			visit(plain[len(plain)/2:])
		case written != "":
			visit(plain)
		case r != divider || !mayDivide:
			expanded := o.Expand(text[:size])
			for at, part := range expanded {
				visit(expanded[at : at+max(utf8.RuneLen(part), 1)])
			}
			if expanded != "" {
				r, _ = utf8.DecodeLastRuneInString(expanded)
			}
		}
		text, mayDivide = text[max(len(written), size):], l.compound[o.weight(r)] != nil
	}
}

// divided is Expand, and puts a divider after each letter that the weights alone would join with the next.
func (o Order) divided(text string) string {
	var parts []string
	weights := make([]int32, 0, len(text))
	o.eachLetter(text, func(letter string) {
		parts = append(parts, letter)
		for _, r := range letter {
			weights = append(weights, o.weight(r))
		}
	})
	var plain strings.Builder
	for _, part := range parts {
		length := utf8.RuneCountInString(part)
		plain.WriteString(part)
		if slices.ContainsFunc(o.expansions.letters.compound[weights[0]], func(compound letter) bool {
			return compound.exact && len(compound.characters) > length && begins(weights, compound.characters)
		}) {
			plain.WriteRune(divider)
		}
		weights = weights[length:]
	}
	return plain.String()
}

func begins(weights, start []int32) bool {
	return len(start) <= len(weights) && slices.Equal(weights[:len(start)], start)
}

func (o Order) hasCompounds() bool { return o.HasLetters() && len(o.expansions.letters.spellings) > 0 }

// BeginsWithLetters is for a text whose first characters weigh as those of start do. It reports whether they also make
// the same letters. As in MySQL, under a 0900_ai_ci collation a last letter is also the start of one that is sorted right
// after it, as 'c' is of Spanish 'ch'.
func (o Order) BeginsWithLetters(text []rune, start string) bool {
	if !o.hasCompounds() {
		return true
	}
	firstLevel := func(text string) []int32 {
		return o.expansions.letters.levelsOf(weightsOf(o.weight, o.divided(text)), true).first
	}
	found, wanted := firstLevel(string(text[:min(len(text), len(start)+maxCompound)])), firstLevel(start)
	if last := len(wanted) - 1; last >= 0 && last < len(found) && !o.pads && len(o.expansions.letters.usual.cases) == 0 &&
		found[last] > wanted[last] && found[last]/spaced(0) == wanted[last]/spaced(0) {
		found[last] = wanted[last]
	}
	return begins(found, wanted)
}

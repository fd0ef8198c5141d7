package textorder

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// MySQL knows a letter such as Czech 'ch' by its very characters. 'ćh' is two letters, although each character weighs as
// one of 'ch' does. The stored order cannot tell them apart, so a plain spelling has a divider there.

// divider has no weight, so a plain spelling equals its text. The collations that pad store it as a space. There 'c h'
// gets one too, and thus stays apart from 'ćh'.
const divider = weightless

// maxCompound is the number of bytes of the longest, which has two kana or two Chinese characters.
const maxCompound = 6

// needsDivider takes the weights of a letter, and of what follows it.
func (l *letters) needsDivider(start, rest []int32) bool {
	longer := l.compound[start[0]]
	for l.pads && len(longer) > 0 && len(rest) > 0 && rest[0] == l.dividerWeight {
		rest = rest[1:]
	}
	return slices.ContainsFunc(longer, func(compound letter) bool {
		return len(compound.characters) > len(start) && begins(compound.characters, start) &&
			begins(rest, compound.characters[len(start):])
	})
}

// compoundAt gives the compound letter that a text begins with, if any, and the letters of its plain spelling.
func (l *letters) compoundAt(text string) (written string, plain []string) {
	for length := min(len(text), maxCompound); length > 1; length-- {
		if plain, found := l.spellings[text[:length]]; found {
			return text[:length], plain
		}
	}
	return "", nil
}

// lettersOf splits a text, and gives the letters that are no compounds as Expand does. A doubled one counts as two.
func (o Order) lettersOf(text string) (parts []string) {
	for text != "" {
		_, size := utf8.DecodeRuneInString(text)
		written, plain := o.expansions.letters.compoundAt(text)
		if written == "" {
			parts = slices.AppendSeq(parts, strings.SplitSeq(o.Expand(text[:size]), ""))
		}
		parts, text = append(parts, plain...), text[max(len(written), size):]
	}
	return parts
}

// divided is Expand, and puts a divider after each letter that the weights alone would join with the next.
func (o Order) divided(text string) string {
	l := o.expansions.letters
	mark, inner, kana := l.cutRing(text)
	parts := o.lettersOf(inner)
	if mark != "" {
		parts = slices.Concat([]string{mark}, parts, []string{kana})
	}
	weights := weightsOf(o.weight, strings.Join(parts, ""))
	_, weighsAsRing := l.ringOf(weights)
	var plain strings.Builder
	for _, part := range parts {
		length := utf8.RuneCountInString(part)
		plain.WriteString(part)
		if l.needsDivider(weights[:length], weights[length:]) {
			plain.WriteRune(divider)
		}
		weights = weights[length:]
	}
	if weighsAsRing && mark == "" {
		plain.WriteRune(divider)
	}
	return plain.String()
}

func begins(weights, start []int32) bool {
	return len(start) <= len(weights) && slices.Equal(weights[:len(start)], start)
}

func (o Order) hasCompounds() bool { return o.HasLetters() && len(o.expansions.letters.spellings) > 0 }

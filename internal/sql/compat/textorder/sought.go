package textorder

import (
	"iter"
	"slices"
	"unicode/utf8"
)

// Sought is a text that LOCATE looks for. MySQL finds it at the first character from which, at each level, the weights
// of the rest begin with its own. So it finds 'a' in 'á' even where accents count, and 'a' but not 'e' in 'æ'.
type Sought struct {
	order  Order
	levels letter
	// openers has the weights of the characters that may begin its first letter without being stored under it.
	openers []int32
}

// Seeking prepares a text for being looked for.
func (o Order) Seeking(text string) Sought {
	if !o.HasLetters() {
		return Sought{order: o, levels: letter{first: weightsOf(o.weight, o.Expand(text))}}
	}
	s := Sought{order: o, levels: o.levelsOf(text)}
	for _, moved := range o.expansions.letters.moved {
		if len(s.levels.first) > 0 && s.fits(0, moved.first) {
			s.openers = append(s.openers, o.weight(moved.start))
		}
	}
	return s
}

func (o Order) levelsOf(text string) letter {
	return o.expansions.letters.levelsOf(weightsOf(o.weight, o.respell(text)), true)
}

// fits reports whether a first-level weight will do for the sought one at a place.
func (s Sought) fits(at int, weight int32) bool {
	wanted, e := s.levels.first, s.order.expansions
	if weight == wanted[at] || e == nil || at < len(wanted)-1 {
		return weight == wanted[at]
	}
	stem, added := e.stems[weight]
	return added && s.fits(at, stem)
}

// In reports for each character of a text, in turn, whether it is found from there. It is exact up to the first find.
func (s Sought) In(text string) iter.Seq[bool] {
	return func(yield func(bool) bool) {
		e, ignored := s.order.expansions, 0
		for at, r := range text {
			if ignored++; e == nil || !e.lists(r) || e.spellings[r] != "" {
				ignored = 0
			}
			if !yield(ignored <= 1 && s.begins(text[at:])) { // a run without weight is tried once
				return
			}
		}
	}
}

func (s Sought) begins(text string) bool {
	if s.order.HasLetters() {
		return s.mayOpen(text) && s.beginsByLevels(text)
	}
	at := 0
	for text != "" && at < len(s.levels.first) {
		_, size := utf8.DecodeRuneInString(text)
		for _, r := range s.order.Expand(text[:size]) {
			if at < len(s.levels.first) && !s.fits(at, s.order.weight(r)) {
				return false
			}
			at++
		}
		text = text[size:]
	}
	return at >= len(s.levels.first)
}

// mayOpen rules out most texts cheaply, by their first character.
func (s Sought) mayOpen(text string) bool {
	r, _ := utf8.DecodeRuneInString(text)
	weight, e := s.order.weight(r), s.order.expansions
	if len(s.levels.first) == 0 || e.lists(r) || slices.Contains(s.openers, weight) {
		return true
	}
	if single, listed := e.letters.single[weight]; listed {
		return len(single.first) == 0 || s.fits(0, single.first[0])
	}
	return s.fits(0, spaced(weight))
}

// beginsByLevels weighs ever longer starts of the text, until the rest can change nothing.
func (s Sought) beginsByLevels(text string) bool {
	// margin bounds the last weights of a level that a cut may change, together with those of a ring's kana.
	const margin = 8
	mark, inner, kana := s.order.expansions.letters.cutRing(text)
	if mark == "" && len(s.order.expansions.letters.rings) > 0 {
		kana = string(weightless) // so that no cut makes a ring
	}
	for length := 2 * margin; ; length *= 2 {
		start := firstRunes(inner, length)
		found, wanted, whole := s.order.levelsOf(mark+start+kana), s.levels, len(start) == len(inner)
		unsettled := margin
		if whole {
			unsettled = 0
		}
		for at := range min(len(found.first)-unsettled, len(wanted.first)) {
			if !s.fits(at, found.first[at]) {
				return false
			}
		}
		enough := len(found.first)-unsettled >= len(wanted.first)
		for _, level := range [][2][]int32{
			{found.accents, wanted.accents}, {found.cases, wanted.cases}, {found.kinds, wanted.kinds},
		} {
			known := min(max(len(level[0])-unsettled, 0), len(level[1]))
			if !begins(level[0], level[1][:known]) {
				return false
			}
			enough = enough && known == len(level[1])
		}
		if enough || whole {
			return enough
		}
	}
}

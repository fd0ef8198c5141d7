package textorder

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Seek returns the first of some texts, in the stored order, that does not come before the given one.
type Seek func(from string) (text string, found bool, err error)

// Spellings lists those of some stored texts that may equal the given one, in the stored order. It has all that do. It
// may have others, where the stored order takes a character without weight for a space, or two others for a pair.
//
// From each text that it meets it leaps to the next that could be a spelling. So it seeks about once for each character
// that tells the stored texts apart, however many ways there are to spell the text.
func (o Order) Spellings(text string, seek Seek) (spellings []string, _ error) {
	s := o.spellerOf(o.Plain(text))
	for from, more := s.completed("", []int{0}), true; more; {
		stored, found, err := seek(from)
		if !found || err != nil {
			return spellings, err
		}
		steps := s.follow(stored)
		if last := steps[len(steps)-1]; last.end == len(stored) && slices.Contains(last.places, len(s.runes)) {
			spellings = append(spellings, stored)
		}
		from, more = s.after(stored, steps)
	}
	return spellings, nil
}

// Starts visits the ways in which a spelling of a plain text may begin, in the stored order, in which no two are equal. They
// may be endless, so it goes on only from those for which visit returns true.
func (o Order) Starts(plain string, visit func(start string, isWhole bool) bool) {
	o.spellerOf(plain).startsFrom("", []int{0}, visit)
}

func (s speller) startsFrom(start string, places []int, visit func(string, bool) bool) {
	if !visit(start, slices.Contains(places, len(s.runes))) {
		return
	}
	var characters []rune
	placesAfter := make(map[int32][]int)
	s.moves(places, func(r rune, to int) {
		weight := s.weight(r)
		if placesAfter[weight] == nil {
			characters = append(characters, r)
		}
		if !slices.Contains(placesAfter[weight], to) {
			placesAfter[weight] = append(placesAfter[weight], to)
		}
	})
	slices.SortFunc(characters, func(a, b rune) int { return cmp.Compare(s.weight(a), s.weight(b)) })
	for _, r := range characters {
		s.startsFrom(start+string(r), placesAfter[s.weight(r)], visit)
	}
}

// speller matches stored texts with a plain one. A place is a number of the plain text's characters, or a greater one
// for the middle of a pair.
type speller struct {
	Order
	runes   []rune
	weights []int32
	// halves has the characters of pairs, and of doubled letters, that may follow each place.
	halves map[int][]move
}

type move struct {
	character rune
	to        int
}

func (o Order) spellerOf(plain string) speller {
	if o.hasCompounds() {
		plain = o.Expand(plain)
	}
	s := speller{Order: o, runes: []rune(plain), weights: weightsOf(o.weight, plain)}
	if o.hasCompounds() {
		s.halves = s.doubledLetters()
	}
	if o.expansions == nil || len(o.expansions.pairs) == 0 {
		return s
	}
	s.halves = make(map[int][]move)
	middle := len(s.runes)
	for pair, single := range o.expansions.pairs {
		for at, weight := range s.weights {
			if weight == o.weight(single) {
				middle++
				s.halves[at], s.halves[middle] = append(s.halves[at], move{pair[0], middle}), []move{{pair[1], at + 1}}
			}
		}
	}
	return s
}

// doubledLetters lets the first character of a doubled compound stand for the first of its two letters.
func (s speller) doubledLetters() map[int][]move {
	moves := make(map[int][]move)
	for written, plain := range s.expansions.letters.spellings {
		if len(plain) == 1 || written != strings.ToLower(written) {
			continue
		}
		twice := weightsOf(s.weight, strings.Join(plain, ""))
		for at := range s.weights {
			if begins(s.weights[at:], twice) {
				moves[at] = append(moves[at], move{rune(written[0]), at + len(twice)/2})
			}
		}
	}
	return moves
}

// step says which places the start of a stored text, up to the byte end, may stand for.
type step struct {
	end    int
	places []int
}

// moves visits one character of each weight that can follow a place, with the place after it.
func (s speller) moves(places []int, visit func(r rune, to int)) {
	for _, at := range places {
		for _, half := range s.halves[at] {
			visit(half.character, half.to)
		}
		if at > len(s.runes) {
			continue
		}
		if at < len(s.runes) {
			visit(s.runes[at], at+1)
		} else if s.pads {
			visit(' ', at)
		}
		if s.expansions == nil {
			continue
		}
		visit(weightless, at)
		if rest := s.weights[at:]; len(rest) >= 2 {
			for _, x := range s.expansions.byStart[[2]int32(rest)] {
				if len(x.weights) <= len(rest) && slices.Equal(x.weights, rest[:len(x.weights)]) {
					visit(x.character, at+len(x.weights))
				}
			}
		}
	}
}

// follow has a step for each start of a stored text that a spelling may have, from the empty one on.
func (s speller) follow(stored string) []step {
	steps, room := append(make([]step, 0, len(s.runes)+1), step{0, []int{0}}), make([]int, 0, len(s.runes))
	for last := steps[0]; last.end < len(stored); steps = append(steps, last) {
		r, size := utf8.DecodeRuneInString(stored[last.end:])
		weight := s.weight(r)
		room = room[len(room):]
		s.moves(last.places, func(r rune, to int) {
			if s.weight(r) == weight && !slices.Contains(room, to) {
				room = append(room, to)
			}
		})
		if len(room) == 0 {
			break
		}
		last = step{last.end + size, room}
	}
	return steps
}

// after returns a text that comes after a stored one, and not after any later spelling.
func (s speller) after(stored string, steps []step) (_ string, found bool) {
	for _, step := range slices.Backward(steps) {
		passed := int32(-1)
		if step.end < len(stored) {
			passed, _ = s.next(stored[step.end:])
		}
		var lightest rune
		var places []int
		s.moves(step.places, func(r rune, to int) {
			switch weight := s.weight(r); {
			case weight <= passed:
			case places == nil || weight < s.weight(lightest):
				lightest, places = r, []int{to}
			case weight == s.weight(lightest):
				places = append(places, to)
			}
		})
		if places != nil {
			return s.completed(stored[:step.end]+string(lightest), places), true
		}
	}
	return "", false
}

// completed adds to the start of a spelling what must follow it.
func (s speller) completed(start string, places []int) string {
	if s.expansions != nil {
		return start
	}
	return start + string(s.runes[places[0]:])
}

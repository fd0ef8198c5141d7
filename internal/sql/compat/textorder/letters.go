package textorder

import (
	"math"
	"slices"
	"sort"
	"strings"
)

// letters has the order of a collation that does not go character by character. It compares the first-level weights of
// two whole texts, then their accents, and then their cases. A letter may be several characters.
//
// In a plain text, letters are known by the engine's weights of their characters.
type letters struct {
	single map[int32]letter
	// compound has those of several characters, by the first, and the longest first.
	compound map[int32][]letter
	// spellings has the compounds as they are written, each with its plain letters. That is itself, or for a doubled
	// one, such as Hungarian 'ccs', the two that it equals.
	spellings map[string][]string
	// rings has the ends that a ring may have, by the weights of the kana and the mark.
	rings map[[2]int32]ring
	// pads is set where dividerWeight is also that of a space.
	pads          bool
	dividerWeight int32
	// usual has the accents and the case of a character that is not listed. Its first-level weight is its own.
	usual letter
	// moved has the compound letters and the pairs, which are stored under their first character and may belong elsewhere.
	moved []movedLetter
}

type letter struct {
	characters, first, accents, cases []int32
	// kinds tells hiragana from katakana, where the collation does.
	kinds []int32
}

type movedLetter struct {
	start rune
	first int32
}

// spaced leaves room for seven letters after each of the engine's weights, and 0 for the end of a level.
func spaced(weight int32) int32 { return (min(weight, math.MaxInt32/8-1) + 1) * 8 }

func newLetters(o Order, table recording) *letters {
	weight := o.weight
	l := &letters{
		single: make(map[int32]letter), compound: make(map[int32][]letter), spellings: make(map[string][]string),
		rings: make(map[[2]int32]ring), pads: o.pads, dividerWeight: weight(divider),
	}
	marked := make(map[string]letter)
	for _, recorded := range table.letters {
		made := letter{
			characters: weightsOf(weight, recorded.text), accents: recorded.accents, cases: recorded.cases, kinds: recorded.kinds,
		}
		for _, first := range recorded.first {
			made.first = append(made.first, spaced(weight(first.of))+first.after)
		}
		switch len(made.characters) {
		case 0:
			l.usual = made
		case 1:
			l.single[made.characters[0]] = made
		default:
			l.spellings[recorded.text] = []string{recorded.text}
			if len(made.first) == 2 && len(made.cases) == 0 {
				l.spellings[recorded.text] = slices.Repeat([]string{strings.ToLower(recorded.text[1:])}, 2)
			}
			if recorded.marked {
				marked[recorded.text] = made
			}
			l.compound[made.characters[0]] = append(l.compound[made.characters[0]], made)
			if len(made.first) > 0 {
				l.moved = append(l.moved, movedLetter{[]rune(recorded.text)[0], made.first[0]})
			}
		}
	}
	for _, r := range table.composed {
		l.spellings[string(r)] = []string{table.spellings[r]}
	}
	for written, both := range marked {
		l.addRing(o, written, both)
	}
	if len(l.spellings) > 0 && !l.pads {
		l.single[l.dividerWeight] = letter{}
	}
	for _, alike := range l.compound {
		slices.SortStableFunc(alike, func(a, b letter) int { return len(b.characters) - len(a.characters) })
	}
	for pair, single := range table.pairs {
		l.moved = append(l.moved, movedLetter{pair[0], l.levelsOf([]int32{weight(single)}, false).first[0]})
	}
	return l
}

// levelsOf joins the weights of the letters of a plain text.
func (l *letters) levelsOf(characters []int32, compounds bool) (all letter) {
	n := len(characters)
	room := make([]int32, 3*n)
	all.first, all.accents, all.cases = room[:0:n], room[n:n:2*n], room[2*n:2*n]
	ends, isRing := l.ringOf(characters)
	if isRing {
		all.add(ends.mark)
		characters = characters[1 : n-1]
	}
	for len(characters) > 0 {
		next, listed := l.single[characters[0]]
		for _, compound := range l.compound[characters[0]] {
			if compounds && begins(characters, compound.characters) {
				next, listed = compound, true
				break
			}
		}
		if !listed {
			next, all.first = l.usual, append(all.first, spaced(characters[0]))
		}
		all.add(next)
		length := max(len(next.characters), 1)
		if l.pads && compounds && l.needsDivider(characters[:length], characters[length:]) {
			length++
		}
		characters = characters[length:]
	}
	all.add(ends.kana)
	return all
}

func (l *letter) add(next letter) {
	l.first, l.accents = append(l.first, next.first...), append(l.accents, next.accents...)
	l.cases, l.kinds = append(l.cases, next.cases...), append(l.kinds, next.kinds...)
}

// HasLetters reports whether texts that begin alike may lie far apart. Only their first letter then narrows a search.
func (o Order) HasLetters() bool { return o.expansions != nil && o.expansions.letters != nil }

func (o Order) appendLetters(key []byte, characters []int32) []byte {
	levels := o.expansions.letters.levelsOf(characters, true)
	if o.pads { // which no collation with further levels does
		return appendPadded(key, levels.first, spaced(o.space))
	}
	for _, level := range [][]int32{levels.first, levels.accents, levels.cases, levels.kinds} {
		key = append(appendWeights(key, level), 0, 0, 0, 0)
	}
	return key
}

// firstOf gives the first of the first-level weights of a plain text, or that of its end.
func (o Order) firstOf(plain string, compounds bool) int32 {
	if first := o.expansions.letters.levelsOf(weightsOf(o.weight, plain), compounds).first; len(first) > 0 {
		return first[0]
	} else if o.pads {
		return spaced(o.space)
	}
	return 0
}

// storedUnder never falls along the stored order of characters.
func (o Order) storedUnder(r rune) int32 { return o.firstOf(o.Expand(string(r)), false) }

// between returns a stretch from a character that is stored under less than low to one that is under more than high.
func (o Order) between(low, high int32) (s Stretch) {
	ascending := o.expansions.ascending()
	if i := sort.Search(len(ascending), func(i int) bool { return o.storedUnder(ascending[i]) >= low }); i > 0 {
		s.Low = string(ascending[i-1])
	}
	i := sort.Search(len(ascending), func(i int) bool { return o.storedUnder(ascending[i]) > high })
	if s.Endless = i == len(ascending); !s.Endless {
		s.High = string(ascending[i])
	}
	return s
}

// byFirstLetter is Stretches for a collation that has letters.
func (o Order) byFirstLetter(wanted Stretch, depth int) []Stretch {
	if depth == 0 {
		return []Stretch{{Endless: true}}
	}
	low, high := o.firstOf(o.Plain(wanted.Low), true), int32(math.MaxInt32)
	if !wanted.Endless {
		high = o.firstOf(o.Plain(wanted.High), true)
	}
	// Any text may begin with a character that has no first-level weight.
	stretches := []Stretch{o.between(0, o.storedUnder(weightless)), o.between(low, max(low, high))}
	for _, moved := range o.expansions.letters.moved {
		if under := o.storedUnder(moved.start); low <= moved.first && moved.first <= high && (under < low || under > high) {
			stretches = append(stretches, o.between(under, under))
		}
	}
	return o.joined(stretches)
}

// Around returns a stretch of this order, short of its High, that holds all texts which begin with a character.
func (o Order) Around(first rune) (_ Stretch, found bool) {
	under := o.storedUnder(first)
	low, high := under, under
	for _, moved := range o.expansions.letters.moved {
		if o.storedUnder(moved.start) == under {
			low, high = min(low, moved.first), max(high, moved.first)
		}
	}
	s := o.between(low, high)
	return s, under > o.storedUnder(weightless) && !s.Endless
}

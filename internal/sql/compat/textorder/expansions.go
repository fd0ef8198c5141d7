package textorder

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
)

// weightless is a character without weight under each Unicode collation. The engine gives all those one weight.
const weightless = '\u200b'

// expansions has the characters of a collation that have no weight, or several. The engine gives one of the latter a
// weight of its own. Unless the collation has letters, no ordinary character lies between that and the first of its
// several.
type expansions struct {
	spellings map[rune]string
	// listed has a bit for each key of spellings, so that ordinary characters need no search.
	listed [(unicode.MaxRune + 1) / 8]byte
	// byStart has one character of each engine's weight, by the first two of its several.
	byStart map[[2]int32][]expansion
	// outermost has the lightest and the heaviest of them, by the first.
	outermost map[int32][2]rune
	// ascending has one character of each weight. It is made when a range first needs it.
	ascending func() []rune
	// pairs has the two characters that together equal a third, as 'aa' does 'å' in Danish. The first is in ASCII.
	pairs map[[2]rune]rune
	// stems has the first-level weights of the letters that a language adds, each with that of the letter whose own it
	// begins with in MySQL, as 'ñ' does with 'n'. They are spaced if there are letters.
	stems map[int32]int32
	// letters is nil where the engine's weights of respelt texts give the order.
	letters *letters
}

type expansion struct {
	character rune
	weights   []int32
}

func newExpansions(collation sql.CollationID, table recording) *expansions {
	weight := collation.Sorter()
	e := &expansions{
		spellings: make(map[rune]string), byStart: make(map[[2]int32][]expansion), outermost: make(map[int32][2]rune),
		ascending: sync.OnceValue(func() []rune { return oneOfEachWeight(weight) }), pairs: table.pairs,
		stems: make(map[int32]int32),
	}
	for r, spelling := range table.spellings {
		if weight(r) != math.MaxInt32 { // which it is for one that the character set lacks
			e.add(weight, r, spelling)
		}
	}
	first := func(letter string) int32 { return weightsOf(weight, letter)[0] }
	if len(table.letters) > 0 || len(table.pairs) > 0 {
		o := Order{weight: weight, pads: pads(collation), expansions: e}
		e.letters = newLetters(o, table)
		first = func(letter string) int32 { return o.levelsOf(letter).first[0] }
	}
	for added, stem := range table.stems {
		e.stems[first(added)] = first(stem)
	}
	return e
}

func (e *expansions) add(weight sql.CollationSorter, r rune, spelling string) {
	e.spellings[r] = spelling
	e.listed[r/8] |= 1 << (r % 8)
	if spelling == "" {
		return
	}
	weights := weightsOf(weight, spelling)
	start := [2]int32(weights)
	if !slices.ContainsFunc(e.byStart[start], func(x expansion) bool { return weight(x.character) == weight(r) }) {
		e.byStart[start] = append(e.byStart[start], expansion{r, weights})
	}
	ends, known := e.outermost[weights[0]]
	if !known || weight(r) < weight(ends[0]) {
		ends[0] = r
	}
	if !known || weight(r) > weight(ends[1]) {
		ends[1] = r
	}
	e.outermost[weights[0]] = ends
}

func weightsOf(weight sql.CollationSorter, text string) []int32 {
	weights := make([]int32, 0, len(text))
	for _, r := range text {
		weights = append(weights, weight(r))
	}
	return weights
}

// oneOfEachWeight leaves out the planes that have hardly a character.
func oneOfEachWeight(weight sql.CollationSorter) []rune {
	const assigned = 0x30000
	first := make(map[int32]rune)
	var runes []rune
	for r := range rune(assigned) {
		if _, known := first[weight(r)]; !known && utf8.ValidRune(r) {
			first[weight(r)], runes = r, append(runes, r)
		}
	}
	slices.SortFunc(runes, func(a, b rune) int { return cmp.Compare(weight(a), weight(b)) })
	return runes
}

func (e *expansions) lists(r rune) bool { return e.listed[r/8]&(1<<(r%8)) != 0 }

// respell is Expand, and also replaces each pair by the character that it equals, or marks where no compound letter is.
func (o Order) respell(text string) string {
	e := o.expansions
	if o.hasCompounds() {
		return o.divided(text)
	} else if e == nil || len(e.pairs) == 0 {
		return o.Expand(text)
	}
	var respelt []rune
	for runes := []rune(text); len(runes) > 0; runes = runes[1:] {
		if len(runes) > 1 {
			if single, paired := e.pairs[[2]rune(runes)]; paired {
				runes = runes[1:]
				runes[0] = single
			}
		}
		for _, r := range o.Expand(string(runes[0])) {
			if last := len(respelt) - 1; last >= 0 && e.pairs[[2]rune{respelt[last], r}] != 0 {
				respelt[last] += 'ａ' - 'a' // two that only meet now are no pair, so the first gets its equal of full width
			}
			respelt = append(respelt, r)
		}
	}
	return string(respelt)
}

// Expand returns a text in which each character has one weight, in place of those that have none or several.
func (o Order) Expand(text string) string {
	e := o.expansions
	if e == nil {
		return text
	}
	first := strings.IndexFunc(text, e.lists)
	if first < 0 {
		return text
	}
	respelt := append(make([]byte, 0, len(text)+utf8.UTFMax), text[:first]...)
	for _, r := range text[first:] {
		if e.lists(r) {
			respelt = append(respelt, e.spellings[r]...)
		} else {
			respelt = utf8.AppendRune(respelt, r)
		}
	}
	return string(respelt)
}

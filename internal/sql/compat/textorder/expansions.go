package textorder

import (
	"cmp"
	_ "embed"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/text/unicode/norm"
)

// The tables are recorded from MySQL 9.6's WEIGHT_STRING, whose weights are those of the Unicode Collation Algorithm. A
// line has a character that has no weight or several, and then the first character with each of those weights alone,
// all in hexadecimal.
var (
	//go:embed 0900_ai_ci.txt
	recorded900 string
	//go:embed unicode_520_ci.txt
	recorded520 string
	//go:embed unicode_ci.txt
	recorded400 string
)

var expansionsOf = func() map[sql.CollationID]func() *expansions {
	loaders := make(map[sql.CollationID]func() *expansions)
	collations := sql.NewCollationsIterator()
	for collation, more := collations.Next(); more; collation, more = collations.Next() {
		recorded := map[string]string{
			"0900_ai_ci": recorded900, "unicode_520_ci": recorded520, "unicode_ci": recorded400,
		}[strings.TrimPrefix(collation.Name, collation.CharacterSet.Name()+"_")]
		if recorded != "" && collation.Sorter != nil {
			loaders[collation.ID] = sync.OnceValue(func() *expansions { return loadExpansions(collation.ID, recorded) })
		}
	}
	return loaders
}()

// weightless is a character without weight under each of the collations. The engine gives all those one weight.
const weightless = '\u0301'

// expansions has the characters of a collation that have no weight, or several. The engine gives one of the latter a
// weight of its own, with no ordinary character between that and the first of its several.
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
}

type expansion struct {
	character rune
	weights   []int32
}

func loadExpansions(collation sql.CollationID, recorded string) *expansions {
	weight := collation.Sorter()
	e := &expansions{
		spellings: make(map[rune]string), byStart: make(map[[2]int32][]expansion), outermost: make(map[int32][2]rune),
		ascending: sync.OnceValue(func() []rune { return oneOfEachWeight(weight) }),
	}
	for line := range strings.Lines(recorded) {
		var runes []rune
		for field := range strings.FieldsSeq(line) {
			code, err := strconv.ParseInt(field, 16, 32)
			if err != nil {
				panic(err)
			}
			runes = append(runes, rune(code))
		}
		if weight(runes[0]) != math.MaxInt32 { // which it is for one that the character set lacks
			e.add(weight, runes[0], string(runes[1:]))
		}
	}
	if collation == sql.Collation_utf8mb4_0900_ai_ci { // a Korean syllable weighs as its letters do
		for syllable := '가'; syllable <= '힣'; syllable++ {
			e.add(weight, syllable, norm.NFD.String(string(syllable)))
		}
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

// Respell returns an equal text in which each character has one weight.
func (o Order) Respell(text string) string {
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

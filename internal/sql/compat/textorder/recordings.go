package textorder

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/text/unicode/norm"
)

// The tables are recorded from MySQL 9.6's WEIGHT_STRING, whose weights are those of the Unicode Collation Algorithm.
// All numbers are hexadecimal. A line is one of these:
//
//	DF 53 53                a character that has no weight or several, and the first character with each of those alone
//	DF DF                   one that has its own weight again
//	61+61 E5                a pair that equals a character
//	43+68 : 68.1 | 20 | 8   a letter: its first-level weights, those of its accents, its case, and maybe its kind of kana
//	304B>30FC : ...         the same for a kana and a mark after it
//	1EBF = 65 302 301       a character that equals a letter of several
//	F1 ~ 6E                 a letter whose first-level weights are those of another, and one more
//	* : | 20 | 2            the accents and the case of a letter that has no line
//	[da_0900_as_cs 0900_as_cs]   the start of a language's lines, and the table that they amend
//
// A first-level weight is given as a character that has it, or with .1, .2 and so on as one that comes just after that.
var (
	//go:embed 0900_ai_ci.txt
	recorded900 string
	//go:embed 0900_as_ci.txt
	recordedAccents string
	//go:embed 0900_as_cs.txt
	recordedCases string
	//go:embed unicode_520_ci.txt
	recorded520 string
	//go:embed unicode_ci.txt
	recorded400 string
	//go:embed languages.txt
	recordedLanguages string
)

var expansionsOf = func() map[sql.CollationID]func() *expansions {
	tables := map[string][]string{
		"0900_ai_ci": {recorded900}, "0900_as_ci": {recordedAccents}, "0900_as_cs": {recordedCases},
		"unicode_520_ci": {recorded520}, "unicode_ci": {recorded400},
	}
	for _, section := range strings.Split(recordedLanguages, "[")[1:] {
		heading, lines, _ := strings.Cut(section, "]\n")
		name, amended, _ := strings.Cut(heading, " ")
		tables[name] = append(slices.Clone(tables[amended]), lines)
	}
	loaders := make(map[sql.CollationID]func() *expansions)
	collations := sql.NewCollationsIterator()
	for collation, more := collations.Next(); more; collation, more = collations.Next() {
		name := collation.Name
		if strings.HasPrefix(name, "utf") {
			name = strings.TrimPrefix(name, collation.CharacterSet.Name()+"_")
		}
		if recorded := tables[name]; recorded != nil && collation.Sorter != nil {
			loaders[collation.ID] = sync.OnceValue(func() *expansions {
				return newExpansions(collation.ID, readRecording(recorded, strings.Contains(name, "0900")))
			})
		}
	}
	return loaders
}()

// recording is what the tables say of one collation.
type recording struct {
	spellings map[rune]string
	pairs     map[[2]rune]rune
	stems     map[string]string
	// composed has the characters whose spelling is one letter.
	composed []rune
	// letters are in the order of their lines, of which the later goes before the earlier.
	letters []recordedLetter
}

type recordedLetter struct {
	// text is empty for the letters without a line.
	text                  string
	first                 []firstWeight
	accents, cases, kinds []int32
	// marked is set for a kana and a mark.
	marked bool
}

type firstWeight struct {
	of    rune
	after int32
}

func readRecording(tables []string, splitsKorean bool) recording {
	r := recording{spellings: make(map[rune]string), pairs: make(map[[2]rune]rune), stems: make(map[string]string)}
	for syllable := '가'; splitsKorean && syllable <= '힣'; syllable++ { // which then weighs as its letters do
		r.spellings[syllable] = norm.NFD.String(string(syllable))
	}
	for _, table := range tables {
		for line := range strings.Lines(table) {
			r.read(strings.TrimSpace(line))
		}
	}
	return r
}

func (r *recording) read(line string) {
	subject, rest, _ := strings.Cut(line, " ")
	subject, mark, marked := strings.Cut(subject, ">")
	text := numbersIn(strings.ReplaceAll(strings.TrimPrefix(subject, "*"), "+", " ") + " " + mark)
	if levels, isLetter := strings.CutPrefix(rest, ":"); isLetter {
		first, lower, _ := strings.Cut(levels, "|")
		accents, lower, _ := strings.Cut(lower, "|")
		cases, kinds, _ := strings.Cut(lower, "|")
		letter := recordedLetter{
			text: string(text), accents: numbersIn(accents), cases: numbersIn(cases), kinds: numbersIn(kinds), marked: marked,
		}
		for field := range strings.FieldsSeq(first) {
			parts := append(numbersIn(strings.Replace(field, ".", " ", 1)), 0)
			letter.first = append(letter.first, firstWeight{parts[0], parts[1]})
		}
		r.letters = append(r.letters, letter)
	} else if stem, isAdded := strings.CutPrefix(rest, "~"); isAdded {
		r.stems[string(text)] = string(numbersIn(stem))
	} else if compound, isComposed := strings.CutPrefix(rest, "="); isComposed {
		r.spellings[text[0]], r.composed = string(numbersIn(compound)), append(r.composed, text[0])
	} else if spelling := numbersIn(rest); len(text) == 2 {
		r.pairs[[2]rune(text)] = spelling[0]
	} else if len(spelling) == 1 {
		delete(r.spellings, text[0])
	} else {
		r.spellings[text[0]] = string(spelling)
	}
}

func numbersIn(text string) (numbers []int32) {
	for field := range strings.FieldsSeq(text) {
		n, err := strconv.ParseInt(field, 16, 32)
		if err != nil {
			panic(err)
		}
		numbers = append(numbers, int32(n))
	}
	return numbers
}

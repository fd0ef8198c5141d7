// Package expansion respells texts for the Unicode collations, under which a character may weigh as much as several
// ('ß' as 'ss'), or nothing (a combining accent). The engine gives each character one weight, which is right for a text
// that has been respelt.
//
// The tables are recorded from MySQL 9.6's WEIGHT_STRING, whose weights are those of the Unicode Collation Algorithm.
// A line has a character that has no weight or several, and then the first character with each of those weights alone,
// all in hexadecimal.
package expansion

import (
	"bytes"
	_ "embed"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/text/unicode/norm"
)

var (
	//go:embed 0900_ai_ci.txt
	recorded900 string
	//go:embed unicode_520_ci.txt
	recorded520 string
	//go:embed unicode_ci.txt
	recorded400 string

	uca900 = sync.OnceValue(func() *Table { return parse(recorded900).withHangul() })
	uca520 = sync.OnceValue(func() *Table { return parse(recorded520) })
	uca400 = sync.OnceValue(func() *Table { return parse(recorded400) })
)

// Table has the spellings of one collation. The nil Table respells nothing.
type Table struct {
	spellings map[rune]string
	// listed has a bit for each key of spellings, so that ordinary characters need no search.
	listed [(unicode.MaxRune + 1) / 8]byte
}

// Of returns nil for a collation that has no table.
func Of(collation sql.CollationID) *Table {
	switch name := collation.Name(); {
	case collation == sql.Collation_utf8mb4_0900_ai_ci:
		return uca900()
	case strings.HasSuffix(name, "_unicode_520_ci"):
		return uca520()
	case strings.HasSuffix(name, "_unicode_ci"):
		return uca400()
	}
	return nil
}

// OfType is Of for the collation of a type, if it has one.
func OfType(typ sql.Type) *Table {
	if text, ok := typ.(sql.StringType); ok {
		return Of(text.Collation())
	}
	return nil
}

func parse(recorded string) *Table {
	t := &Table{spellings: make(map[rune]string)}
	for line := range strings.Lines(recorded) {
		var runes []rune
		for field := range strings.FieldsSeq(line) {
			code, err := strconv.ParseInt(field, 16, 32)
			if err != nil {
				panic(err)
			}
			runes = append(runes, rune(code))
		}
		t.add(runes[0], string(runes[1:]))
	}
	return t
}

// withHangul adds the Korean syllables, each of which weighs as its letters do.
func (t *Table) withHangul() *Table {
	for syllable := '가'; syllable <= '힣'; syllable++ {
		t.add(syllable, t.Respell(norm.NFD.String(string(syllable))))
	}
	return t
}

func (t *Table) add(r rune, spelling string) {
	t.spellings[r] = spelling
	t.listed[r/8] |= 1 << (r % 8)
}

func (t *Table) lists(r rune) bool { return t.listed[r/8]&(1<<(r%8)) != 0 }

// ChangesField reports whether Respell would change a stored text, which ends in a zero byte, or is nil for NULL.
func (t *Table) ChangesField(field []byte) bool {
	return t != nil && len(field) > 0 && bytes.ContainsFunc(field[:len(field)-1], t.lists)
}

// RespellField is Respell for a stored text.
func (t *Table) RespellField(field []byte) []byte {
	if !t.ChangesField(field) {
		return field
	}
	return append([]byte(t.Respell(string(field[:len(field)-1]))), 0)
}

// Respell returns an equal text in which each character has one weight. Most texts are such already, and cost no copy.
func (t *Table) Respell(text string) string {
	if t == nil {
		return text
	}
	first := strings.IndexFunc(text, t.lists)
	if first < 0 {
		return text
	}
	respelt := append(make([]byte, 0, len(text)+utf8.UTFMax), text[:first]...)
	for _, r := range text[first:] {
		if t.lists(r) {
			respelt = append(respelt, t.spellings[r]...)
		} else {
			respelt = utf8.AppendRune(respelt, r)
		}
	}
	return string(respelt)
}

// Starts gives, for each character of a text and for its end, the number of characters before it once it is respelt.
func (t *Table) Starts(text string) []int {
	starts := []int{0}
	for _, r := range text {
		length := 1
		if t.lists(r) {
			length = utf8.RuneCountInString(t.spellings[r])
		}
		starts = append(starts, starts[len(starts)-1]+length)
	}
	return starts
}

package textorder

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

// stored is some texts in the stored order.
type stored struct {
	Order
	texts []string
	seeks int
}

func store(o Order, texts []string) *stored {
	return &stored{Order: o, texts: slices.SortedFunc(slices.Values(texts), o.compareStored)}
}

func (s *stored) seek(from string) (string, bool, error) {
	s.seeks++
	i, _ := slices.BinarySearchFunc(s.texts, from, s.compareStored)
	return s.texts[min(i, len(s.texts)-1)], i < len(s.texts), nil
}

// alikeTexts are made of a few expanding characters, their parts, and the lightest characters.
func alikeTexts(random *rand.Rand, o Order, expanding []rune) (texts []string) {
	parts := []string{" ", "\t", "\u0301", "\x00", "a", "z"}
	for range 2 {
		r := expanding[random.IntN(len(expanding))]
		spelling := []rune(o.Expand(string(r)))
		parts = append(parts, string(r), string(r), string(spelling), string(spelling[:len(spelling)/2]))
	}
	for range 60 {
		text := ""
		for range random.IntN(4) {
			text += parts[random.IntN(len(parts))]
		}
		texts = append(texts, text)
	}
	return texts
}

var languageRounds = flag.Int("language-rounds", 12, "how many sets of texts to search under each language's collation")

// letteredTexts are made of what some languages take for one letter, and of its parts.
func letteredTexts(random *rand.Rand, count int) (texts []string) {
	groups := [][]string{
		{"a", "A", "aa", "å", "Å", "ä", "æ", "e", "z", "\u0301", "á"}, {"c", "C", "h", "ch", "Ch", "č", "i", "d", "s", "cs", " "},
		{"c", "ć", "cs", "ccs", "cS", "s", "ß", "z", "d", "dz", "ddzs", "\u200b", "H"},
		{"l", "j", "lj", "ǉ", "d", "ž", "ǆ", "z", "ǳ", "s", "m", "\u030c"}, {"u", "ü", "Ü", "e", "ue", "v", "w", "y", "ß", "s"},
		{"か", "カ", "ー", "ゝ", "あ", "が", "中", "й", "и", "\U000e0100", "\U00030000"},
		{"き", "キ", "ぎ", "ー", "ゝ", "ゞ", "ヽ", "\u3099", "\u200b"},
		{"e", "ê", "ế", "e\u0302", "\u0301", "\u0307", "重", "庆", "重庆", "虫"},
	}
	parts := groups[random.IntN(len(groups))]
	for range count {
		text := ""
		for range random.IntN(5) {
			text += parts[random.IntN(len(parts))]
		}
		texts = append(texts, text)
	}
	return texts
}

func TestSearchesOfTheStoredOrderMissNoText(t *testing.T) {
	rounds := map[sql.CollationID]int{
		sql.Collation_utf8mb4_0900_ai_ci: 300, sql.Collation_utf8mb4_unicode_ci: 300, sql.Collation_utf8mb4_unicode_520_ci: 300,
		sql.Collation_utf8mb3_unicode_520_ci: 300, sql.Collation_utf8mb4_general_ci: 300, sql.Collation_utf8mb4_bin: 300,
	}
	for collation := range expansionsOf {
		if set := collation.CharacterSet(); set == sql.CharacterSet_utf8mb4 || set == sql.CharacterSet_latin1 {
			rounds[collation] = max(rounds[collation], *languageRounds)
		}
	}
	for collation, count := range rounds {
		o, random, expanding := Of(collation), rand.New(rand.NewPCG(1, 2)), []rune("ßÄ")
		if o.expansions != nil {
			expanding = slices.Sorted(maps.Keys(o.expansions.spellings))
		}
		for range count {
			texts := alikeTexts(random, o, expanding)
			if count == *languageRounds {
				texts = append(texts[:30], letteredTexts(random, 30)...)
				random.Shuffle(len(texts), func(i, j int) { texts[i], texts[j] = texts[j], texts[i] })
			}
			s := store(o, texts)
			for i := range 10 {
				wanted := Stretch{texts[i], texts[i+1], i == 0}
				spellings, _ := o.Spellings(wanted.Low, s.seek)
				stretches := o.Stretches(wanted, []int{math.MaxInt, 0, 1, 2}[i%4])
				requireSound(t, o, wanted.Low, wanted.High)
				for _, text := range texts {
					if o.Compare(text, wanted.Low) == 0 &&
						!slices.ContainsFunc(spellings, func(s string) bool { return o.compareStored(s, text) == 0 }) {
						t.Fatalf("%s: %+q is not among the spellings of %+q", collation, text, wanted.Low)
					}
					holders := 0
					for _, stretch := range stretches {
						if stretch.holds(o.compareStored, text) {
							holders++
						}
					}
					if holders > 1 || holders == 0 && wanted.holds(o.Compare, text) {
						t.Fatalf("%s: %+q is in %d stretches of %+q to %+q", collation, text, holders, wanted.Low, wanted.High)
					}
				}
			}
		}
	}
}

// requireSound checks what the users of an Order rely on.
func requireSound(t *testing.T, o Order, a, b string) {
	require.Equal(t, o.Plain(a), o.Plain(o.Plain(a)), "%+q", a)
	require.Equal(t, o.Compare(a, b) == 0, o.compareStored(o.Plain(a), o.Plain(b)) == 0, "%+q and %+q", a, b)
	require.Equal(t, o.Compare(a, b), bytes.Compare(o.AppendKey(nil, a), o.AppendKey(nil, b)), "%+q and %+q", a, b)
	if a != "" && o.HasLetters() {
		if around, found := o.Around([]rune(a)[0]); found {
			require.True(t, o.Compare(around.Low, a) <= 0 && o.Compare(a, around.High) < 0, "%+q in %+q", a, around)
		}
	}
}

func (s Stretch) holds(compare func(a, b string) int, text string) bool {
	return compare(s.Low, text) <= 0 && (s.Endless || compare(text, s.High) <= 0)
}

func TestALongTextIsFoundInFewSeeks(t *testing.T) {
	var texts []string
	for i := range 10000 {
		texts = append(texts, fmt.Sprintf("Große Straße %04d in Essen-Süd", i))
	}
	s := store(Of(sql.Collation_utf8mb4_0900_ai_ci), texts)
	spellings, _ := s.Spellings("grosse strasse 5678 in essen-sud", s.seek)
	require.Equal(t, texts[5678:5679], spellings)
	require.LessOrEqual(t, s.seeks, 8)
}

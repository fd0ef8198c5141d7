package textorder

import (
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
		spelling := []rune(o.Respell(string(r)))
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

func TestSearchesOfTheStoredOrderMissNoText(t *testing.T) {
	for _, collation := range []sql.CollationID{
		sql.Collation_utf8mb4_0900_ai_ci, sql.Collation_utf8mb4_unicode_ci, sql.Collation_utf8mb4_unicode_520_ci,
		sql.Collation_utf8mb3_unicode_520_ci, sql.Collation_utf8mb4_general_ci, sql.Collation_utf8mb4_bin,
	} {
		o, random, expanding := Of(collation), rand.New(rand.NewPCG(1, 2)), []rune("ßÄ")
		if o.expansions != nil {
			expanding = slices.Sorted(maps.Keys(o.expansions.spellings))
		}
		for range 300 {
			texts := alikeTexts(random, o, expanding)
			s := store(o, texts)
			for i := range 10 {
				wanted := Stretch{texts[i], texts[i+1], i == 0}
				spellings, _ := o.Spellings(wanted.Low, s.seek)
				stretches := o.Stretches(wanted, []int{math.MaxInt, 0, 1, 2}[i%4])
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

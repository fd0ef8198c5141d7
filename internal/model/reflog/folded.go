package reflog

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"
)

// fewNames is the most names under one prefix that are read, and not searched.
const fewNames = 4

// foldedSearch finds, in a sorted set, the names that equal a given one but for letter case. It goes through the name
// letter by letter, and keeps only the spellings that many names begin with. It reads no prefix twice, so the cost of
// many searches follows the length of their names, and not the size of the set.
type foldedSearch struct {
	// under yields the names that begin with a prefix, in byte order.
	under func(prefix string) iter.Seq2[string, error]
	// crowded maps each folded prefix that was read to its spellings which begin more than fewNames names.
	crowded map[string][]string
	// found has the names under the other spellings, by their folded form.
	found map[string][]string
}

func newFoldedSearch(under func(prefix string) iter.Seq2[string, error]) *foldedSearch {
	return &foldedSearch{under: under, crowded: map[string][]string{}, found: map[string][]string{}}
}

// fold gives the same text for all names that strings.EqualFold finds equal.
func fold(name string) string {
	return strings.Map(func(letter rune) rune {
		for other := range casesOf(letter) {
			letter = min(letter, other)
		}
		return letter
	}, name)
}

func casesOf(letter rune) iter.Seq[rune] {
	return func(yield func(rune) bool) {
		for other := letter; yield(other); {
			if other = unicode.SimpleFold(other); other == letter {
				return
			}
		}
	}
}

// spellingsOf may list a name more than once.
func (s *foldedSearch) spellingsOf(name string) (_ []string, err error) {
	folded, spellings := fold(name), []string{""}
	for i, letter := range folded {
		prefix := folded[:i+utf8.RuneLen(letter)]
		longer, read := s.crowded[prefix]
		if !read {
			if longer, err = s.extend(spellings, letter); err != nil {
				return nil, err
			}
			s.crowded[prefix] = longer
		}
		if spellings = longer; len(spellings) == 0 {
			break
		}
	}
	return s.found[folded], nil
}

// extend adds a letter, in each of its cases, to each of the spellings. It returns those that are still crowded.
func (s *foldedSearch) extend(spellings []string, letter rune) (crowded []string, _ error) {
	for _, spelling := range spellings {
		for next := range casesOf(letter) {
			prefix, names := spelling+string(next), make([]string, 0, fewNames+1)
			for name, err := range s.under(prefix) {
				if err != nil {
					return nil, err
				}
				if names = append(names, name); len(names) > fewNames {
					crowded = append(crowded, prefix)
					break
				}
			}
			for _, name := range names {
				if len(names) <= fewNames || name == prefix {
					s.found[fold(name)] = append(s.found[fold(name)], name)
				}
			}
		}
	}
	return crowded, nil
}

package reflog

import (
	"strings"
	"unicode"
)

// Fold gives one spelling for all names that either of Unicode's two rules of letter case takes for the same. Patterns
// match by strings.ToLower, for which İ is i. SQL finds a database by strings.EqualFold, for which ς is σ.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		r = unicode.ToLower(r)
		least := r
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			least = min(least, other)
		}
		return unicode.ToLower(least)
	}, name)
}

// CheckFoldedTwin returns a *TwinError if the database does not exist, but one of the same Fold does. A grant could not
// tell the two apart.
func CheckFoldedTwin(refs Catalog, database string) error {
	return findTwin(refs, database, func(a, b string) bool { return Fold(a) == Fold(b) })
}

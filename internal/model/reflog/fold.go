package reflog

import (
	"slices"
	"strings"
	"unicode"
)

// Fold gives one spelling for all names that either of Unicode's two rules of letter case takes for the same. Patterns
// match by strings.ToLower, for which İ is i. For strings.EqualFold, ς is σ.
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

// SameName reports whether two names have one Fold.
func SameName(a, b string) bool {
	const dotted = "İ" // the one letter whose lower case EqualFold misses
	return strings.EqualFold(a, b) || (strings.Contains(a, dotted) || strings.Contains(b, dotted)) && Fold(a) == Fold(b)
}

// IndexOfName finds the item that has a name, or gives -1. The closest spelling comes first, since İl and il may have
// been stored together.
func IndexOfName[T any](items []T, name string, nameOf func(T) string) int {
	if i := slices.IndexFunc(items, func(item T) bool { return strings.EqualFold(nameOf(item), name) }); i >= 0 {
		return i
	}
	return slices.IndexFunc(items, func(item T) bool { return SameName(nameOf(item), name) })
}

// CheckFoldedTwin returns a *TwinError if the database does not exist, but one of the same Fold does. A grant could not
// tell the two apart.
func CheckFoldedTwin(refs Catalog, database string) error {
	return findTwin(refs, database, SameName)
}

package reflog

import (
	"slices"
	"strings"
)

// Pattern matches refs. In both fields a * stands for any run of characters, slashes included.
// The letter case of Database does not matter.
type Pattern struct {
	Database, Name string
}

// Matches reports whether ref fits the pattern.
func (p Pattern) Matches(ref Ref) bool {
	return matchWildcards(p.Name, ref.Name) &&
		matchWildcards(strings.ToLower(p.Database), strings.ToLower(ref.Database))
}

func matchWildcards(pattern, text string) bool {
	literal, pattern, wild := strings.Cut(pattern, "*")
	text, found := strings.CutPrefix(text, literal)
	if !found || !wild {
		return found && text == ""
	}
	// Taking the first occurrence of each literal between two stars leaves the most text for the rest.
	for {
		literal, pattern, wild = strings.Cut(pattern, "*")
		if !wild {
			return strings.HasSuffix(text, literal)
		}
		if _, text, found = strings.Cut(text, literal); !found {
			return false
		}
	}
}

// Selection is a set of refs. The zero Selection has every ref.
type Selection struct {
	// Partial narrows the selection to the refs that match one of Patterns.
	Partial  bool      `json:",omitempty"`
	Patterns []Pattern `json:",omitempty"`
}

// Has reports whether ref is in the selection. Properties always are, since any use of a database may need them.
func (s Selection) Has(ref Ref) bool {
	return !s.Partial || ref.IsProperty() ||
		slices.ContainsFunc(s.Patterns, func(p Pattern) bool { return p.Matches(ref) })
}

// Touches reports whether any of the changes points a selected ref at a target.
func (s Selection) Touches(changes []Change) bool {
	return !s.Partial || slices.ContainsFunc(changes, func(c Change) bool { return c.Kind != Delete && s.Has(c.Ref) })
}

// Equal reports whether the two selections have the same patterns in the same order.
func (s Selection) Equal(other Selection) bool {
	return s.Partial == other.Partial && slices.Equal(s.Patterns, other.Patterns)
}

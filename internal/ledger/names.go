package ledger

import (
	"slices"
	"strings"
)

// The log gives a meaning to two kinds of name.
const (
	// BranchPrefix begins the refs of which no two may differ in letter case alone.
	BranchPrefix = "refs/heads/"
	// PropertyPrefix begins the refs that hold facts about a database, and that users do not see.
	PropertyPrefix = "properties/"
)

// IsProperty reports whether r holds a fact about its database, and so is neither a branch nor a tag.
func (r Ref) IsProperty() bool { return strings.HasPrefix(r.Name, PropertyPrefix) }

// OnlyProperties reports whether p changes properties and nothing else. A mirrored database takes that from anyone.
func (p *Proposal) OnlyProperties() bool {
	other := func(u Update) bool { return !Ref{Name: u.Name}.IsProperty() }
	return len(p.Updates) > 0 && !slices.ContainsFunc(p.Updates, other)
}

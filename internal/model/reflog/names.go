package reflog

import (
	"slices"
	"strings"
)

// The log gives a meaning to some names.
const (
	// BranchPrefix begins the refs of which no two may differ in letter case alone.
	BranchPrefix = "refs/heads/"
	// PropertyPrefix begins the refs that hold facts about a database, and that users do not see.
	PropertyPrefix = "properties/"
	// GapRef is the property that an entry sets if it may stand for more changes of a mirror's source than it shows.
	GapRef = PropertyPrefix + "gap"
	// ClusterDatabase has the properties of the cluster as a whole, and nothing else. No user can name a database so.
	ClusterDatabase = "/cluster"
)

// MarksGap reports whether c says that a mirror may have missed changes of its source before c's entry.
func (c Change) MarksGap() bool { return c.Ref.Name == GapRef && c.Kind != Delete }

// IsProperty reports whether r holds a fact about its database, and so is neither a branch nor a tag.
func (r Ref) IsProperty() bool { return strings.HasPrefix(r.Name, PropertyPrefix) }

// OnlyProperties reports whether p changes properties and nothing else. A mirrored database accepts such a proposal
// even if it is not from the mirror.
func (p *Proposal) OnlyProperties() bool {
	other := func(u Update) bool { return !Ref{Name: u.Name}.IsProperty() }
	return len(p.Updates) > 0 && !slices.ContainsFunc(p.Updates, other)
}

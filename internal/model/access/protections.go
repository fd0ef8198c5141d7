package access

import (
	"fmt"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Protections are the protected patterns that concern one database.
type Protections struct {
	patterns []Pattern
	// names has the pattern of refs of each, in lower case. No two branches differ in letter case alone, so a pattern in
	// another case can only mean the same branch.
	names []string
}

func protectionsIn(database string, protected []Pattern) *Protections {
	p := &Protections{}
	for _, pattern := range protected {
		if pattern.within(database) {
			_, name := pattern.Split()
			p.patterns, p.names = append(p.patterns, pattern), append(p.names, strings.ToLower(name))
		}
	}
	return p
}

// ReadProtections finds the protections of a database.
func ReadProtections(refs reflog.Refs, database string) (*Protections, error) {
	policy, err := readPolicy(refs, reflog.State{}, &Policy{}, protectedPrefix)
	if err != nil {
		return nil, err
	}
	return protectionsIn(database, policy.Protected), nil
}

// Of returns a pattern that protects a ref of the database, or "".
func (p *Protections) Of(ref string) Pattern {
	if (reflog.Ref{Name: ref}).IsProperty() {
		return ""
	}
	folded := reflog.Ref{Name: strings.ToLower(shortName(ref))}
	for i, name := range p.names {
		if (reflog.Pattern{Name: name}).Matches(folded) {
			return p.patterns[i]
		}
	}
	return ""
}

// RequireUnprotected fails with ErrDenied, and with the consequence as its reason, if one of the refs of a proposal's
// database is protected. Otherwise it makes the proposal meet a conflict if the protections change before it lands.
func RequireUnprotected(refs reflog.Refs, p *reflog.Proposal, consequence string, names ...string) error {
	protections, err := ReadProtections(refs, p.Database)
	if err != nil {
		return err
	}
	for _, name := range names {
		if pattern := protections.Of(name); pattern != "" {
			return fmt.Errorf("%w: %s/%s is protected by %q, %s", ErrDenied, p.Database, name, pattern, consequence)
		}
	}
	watch, err := reflog.NewWatch(refs, reflog.ClusterDatabase, protectedPrefix+"*")
	p.Watches = append(p.Watches, watch)
	return err
}

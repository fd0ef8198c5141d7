package access

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrDenied refuses what a user's rights, or the protection of a ref, do not allow. It comes wrapped, with the cause.
var ErrDenied = errors.New("access denied")

// Pattern selects branches and tags, as "atlas" or "atlas/release/*" do. A * stands for any run of characters.
type Pattern string

// Everything is the pattern of a role that holds for the whole cluster.
const Everything Pattern = "*"

// Canonical returns the one spelling of p: with the database in lower case, and no "/*" after a whole database.
func (p Pattern) Canonical() Pattern {
	database, name := p.Split()
	if name == "*" {
		return Pattern(strings.ToLower(database))
	}
	return Pattern(strings.ToLower(database) + "/" + name)
}

// Split returns the pattern of databases, and that of their refs.
func (p Pattern) Split() (database, name string) {
	database, name, partial := strings.Cut(string(p), "/")
	if !partial {
		name = "*"
	}
	return database, name
}

// Matches reports whether p selects a branch or a tag. A ref without a name stands for its whole database.
func (p Pattern) Matches(ref reflog.Ref) bool {
	database, name := p.Split()
	_, short, _ := strings.Cut(strings.TrimPrefix(ref.Name, "refs/"), "/")
	return reflog.Pattern{Database: database, Name: name}.Matches(reflog.Ref{Database: ref.Database, Name: short})
}

// Grants give roles on refs. They only add: of those that match a ref, the highest holds.
type Grants map[Pattern]Role

// Covering returns the highest of the other grants that select all that a pattern does. Its role is None if there is no
// such grant.
func (g Grants) Covering(pattern Pattern) (wider Pattern, role Role) {
	// Read as a name, the pattern is matched only by those that have a * wherever it has one.
	database, name := pattern.Split()
	asRef := reflog.Ref{Database: database, Name: reflog.BranchPrefix + name}
	for _, other := range slices.Sorted(maps.Keys(g)) {
		if other != pattern && g[other] > role && other.Matches(asRef) {
			wider, role = other, g[other]
		}
	}
	return wider, role
}

// Rights is what one user may do at one moment. It is never changed.
type Rights struct {
	reflog.Author
	// Role holds for all databases and for the cluster itself.
	Role Role
	// Grants give higher roles than Role on some refs.
	Grants Grants
	Limits Limits
	// granted is nil unless the account is the cluster's.
	granted *grantHistory
}

// Holding returns the rights of an account that has one role for everything, as a node's own accounts do.
func Holding(name string, role Role) *Rights {
	return &Rights{Author: reflog.Author{Name: name}, Role: role}
}

// Fixed is Holding for a login whose rights never change.
func Fixed(name string, role Role) func() *Rights {
	rights := Holding(name, role)
	return func() *Rights { return rights }
}

// Equal reports whether r and other have the same role and the same grants. One that was revoked and given again is another.
func (r *Rights) Equal(other *Rights) bool {
	return r == other || r.Role == other.Role && maps.Equal(r.Grants, other.Grants) && r.granted.isSame(other.granted)
}

// On returns the user's role on a branch or a tag, or on a whole database if ref has no name.
func (r *Rights) On(ref reflog.Ref) Role {
	role := r.Role
	for pattern, granted := range r.Grants {
		if granted > role && pattern.Matches(ref) {
			role = granted
		}
	}
	return role
}

// Reads reports whether the user may see a ref.
func (r *Rights) Reads(ref reflog.Ref) bool { return r.Role >= ReadOnly || r.On(ref) >= ReadOnly }

// Within returns the highest role that the user has on any part of a database.
func (r *Rights) Within(database string) Role {
	role := r.Role
	for pattern, granted := range r.Grants {
		if databases, _ := pattern.Split(); Pattern(databases).Matches(reflog.Ref{Database: database}) {
			role = max(role, granted)
		}
	}
	return role
}

// Highest returns the highest role that the user has on anything.
func (r *Rights) Highest() Role {
	role := r.Role
	for _, granted := range r.Grants {
		role = max(role, granted)
	}
	return role
}

// Require fails with ErrDenied unless the user has a role on a ref, as On gives it.
func (r *Rights) Require(role Role, ref reflog.Ref) error {
	if r.On(ref) >= role {
		return nil
	}
	return fmt.Errorf("%w: user '%s' lacks the role %s on %s",
		ErrDenied, r.Name, role, strings.TrimSuffix(ref.String(), "/"))
}

package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Limits on a policy. They keep checks cheap: each read by a limited user tries all that user's grants, and each delete
// tries all protections.
const (
	maxUsers     = 10_000
	maxGrants    = 256
	maxProtected = 256
)

// ErrEnded refuses a second import of an account.
var ErrEnded = errors.New("the cluster has removed this account, or changed its password")

// Action is the kind of an Edit.
type Action string

// The actions.
const (
	AddUser     Action = "add"
	SetPassword Action = "passwd"
	RemoveUser  Action = "remove"
	Grant       Action = "grant"
	Revoke      Action = "revoke"
	Limit       Action = "limit"
	Protect     Action = "protect"
	Unprotect   Action = "unprotect"
)

var actions = []Action{AddUser, SetPassword, RemoveUser, Grant, Revoke, Limit, Protect, Unprotect}

// Edit is one change of a Policy.
type Edit struct {
	Action Action `json:"action"`
	User   string `json:"user,omitempty"`
	// Hash is the bcrypt hash of a new password.
	Hash    string  `json:"hash,omitempty"`
	Pattern Pattern `json:"pattern,omitempty"`
	// Role is granted on Pattern. With AddUser it is optional, and holds for Everything.
	Role Role `json:"role,omitempty"`
	NewLimits
	// Imported says that the user's present password is known to be in a node's own file too.
	Imported bool `json:"-"`
}

// plan checks an edit. It returns a test for the facts that the edit removes, and the facts that it adds.
func (p *Policy) plan(e Edit) (dropped func(fact string) bool, added []string, _ error) {
	e.Pattern = e.Pattern.Canonical()
	if err := p.check(e); err != nil {
		return nil, nil, err
	}
	passwords, grants, protection := userPrefix+e.User+"/", grantPrefix+e.User+"/", protectedPrefix+string(e.Pattern)
	grant := func(role Role, pattern Pattern) string { return grants + role.String() + "/" + string(pattern) }
	switch e.Action {
	case AddUser, SetPassword:
		added = append(added, passwords+e.Hash)
		if e.Action == AddUser && e.Role != None {
			added = append(added, grant(e.Role, Everything))
		}
	case Grant:
		added = append(added, grant(e.Role, e.Pattern))
	case Limit:
		if limits := e.NewLimits.over(p.accounts[e.User].rights.Limits); limits != (Limits{}) {
			added = append(added, limits.fact(e.User))
		}
	case Protect:
		added = append(added, protection)
	}
	// An imported password is an account's first. Later ones are not recorded, so that daily changes leave nothing.
	changed := changedPrefix + e.User
	if a := p.accounts[e.User]; (e.Action == SetPassword || e.Action == RemoveUser) && e.Hash != a.hash {
		if e.Imported || !p.facts[changed].Exists() {
			added = append(added, endedFact(e.User, a))
		}
		if e.Action == SetPassword {
			added = append(added, changed)
		}
	}
	granted := grant(p.Users()[e.User][e.Pattern], e.Pattern)
	return func(fact string) bool {
		isLimit := strings.HasPrefix(fact, limitPrefix+e.User+"/")
		switch e.Action {
		case AddUser: // a leader of an earlier release removes a user without these facts
			return fact == changed || isLimit
		case SetPassword:
			return strings.HasPrefix(fact, passwords)
		case RemoveUser:
			return strings.HasPrefix(fact, passwords) || strings.HasPrefix(fact, grants) || fact == changed || isLimit
		case Limit:
			return isLimit
		case Grant, Revoke:
			return fact == granted
		}
		return e.Action == Unprotect && fact == protection
	}, added, nil
}

func (p *Policy) check(e Edit) error {
	grants, exists := p.Users()[e.User]
	protected := slices.Contains(p.Protected, e.Pattern)
	_, refs := e.Pattern.Split()
	switch {
	case !slices.Contains(actions, e.Action):
		return fmt.Errorf("%.40q is not an action", e.Action)
	case (e.Action == Protect || e.Action == Grant) && isFullName(refs):
		return fmt.Errorf("%q would match nothing; leave out refs/heads/ or refs/tags/", e.Pattern)
	case e.Action == Protect && !protected && len(p.Protected) >= maxProtected:
		return fmt.Errorf("%d patterns are protected, which is the limit; use * to join some", maxProtected)
	case e.Action == Unprotect && !protected:
		return fmt.Errorf("%q is not among the protected patterns, which are %q", e.Pattern, p.Protected)
	case e.Action == Protect || e.Action == Unprotect:
		return nil
	case e.Action == AddUser && exists:
		return fmt.Errorf("user %q exists already", e.User)
	case e.Action == AddUser && p.hasEnded(e.User, &account{hash: e.Hash}):
		return fmt.Errorf("user %q: %w", e.User, ErrEnded)
	case e.Action == AddUser && len(p.accounts) >= maxUsers:
		return fmt.Errorf("the cluster has %d users, which is the limit", maxUsers)
	case e.Action == Limit && !exists:
		return fmt.Errorf("the cluster has no user %q, and a node's own accounts have no limits", e.User)
	case e.Action == Limit:
		return e.NewLimits.check()
	case e.Action != AddUser && !exists:
		return fmt.Errorf("the cluster has no user %q; --users changes those in a node's own file", e.User)
	case e.Action == AddUser || e.Action == SetPassword:
		return checkAccount(e.User, e.Hash)
	case e.Action == Revoke && grants[e.Pattern] == None:
		return fmt.Errorf("user %q has no grant on %q; `relaychain user list` shows the grants", e.User, e.Pattern)
	case e.Action == Grant && e.Role < Monitor:
		return fmt.Errorf("a grant on %q needs a role", e.Pattern)
	case e.Action == Grant && e.Role == Monitor && e.Pattern != Everything:
		return fmt.Errorf("monitor is a role on the whole cluster; grant it on * and not on %q", e.Pattern)
	case e.Action == Grant && e.Role == Admin && refs != "*":
		return fmt.Errorf("admin is a role on whole databases, and %q selects only some refs", e.Pattern)
	case e.Action == Grant && grants[e.Pattern] == None && len(grants) >= maxGrants:
		return fmt.Errorf("user %q has %d grants, which is the limit; use * to join some", e.User, maxGrants)
	}
	return nil
}

func isFullName(name string) bool {
	return strings.HasPrefix(name, "refs/heads/") || strings.HasPrefix(name, "refs/tags/")
}

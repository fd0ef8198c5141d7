package access

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A policy is kept in the names of the refs of reflog.ClusterDatabase, one for each fact:
//
//	properties/user/NAME/HASH
//	properties/grant/NAME/ROLE/PATTERN
//	properties/limit/NAME/CONNECTIONS/RUNNING/NANOSECONDS
//	properties/protected/PATTERN
//	properties/ended/NAME/DIGEST    a password that was changed or removed, and that a node's own file may have
//	properties/changed/NAME         the account no longer has its first password
//
// Names have two advantages over chunks. Every node has all refs, whichever chunks it lacks, and no chunk that a client
// could ask for holds a password's hash. The refs' targets mean nothing. Each change renews versionRef, so its
// incarnation identifies the policy.
const (
	versionRef      = reflog.PropertyPrefix + "version"
	userPrefix      = reflog.PropertyPrefix + "user/"
	grantPrefix     = reflog.PropertyPrefix + "grant/"
	limitPrefix     = reflog.PropertyPrefix + "limit/"
	protectedPrefix = reflog.PropertyPrefix + "protected/"
	endedPrefix     = reflog.PropertyPrefix + "ended/"
	changedPrefix   = reflog.PropertyPrefix + "changed/"
)

// Policy is the cluster's users and protected refs at one position. It is never changed.
type Policy struct {
	// Protected selects the refs that nobody may delete, rename or move by force. It is sorted.
	Protected []Pattern

	// foldedProtected has each of Protected as reflog.Fold gives it.
	foldedProtected []Pattern
	version         reflog.State
	accounts        map[string]*account
	facts           map[string]reflog.State
	// hasEndings has the names of which some password has ended.
	hasEndings map[string]bool
}

func readPolicy(refs reflog.Refs, version reflog.State, earlier *Policy) (*Policy, error) {
	p := &Policy{
		version: version, accounts: map[string]*account{}, facts: map[string]reflog.State{},
		hasEndings: map[string]bool{},
	}
	grants, limits := map[string]Grants{}, map[string]Limits{}
	for live, err := range refs.Refs(reflog.ClusterDatabase, reflog.PropertyPrefix) {
		if err != nil {
			return nil, err
		}
		p.facts[live.Name] = live.State
		if pattern, is := strings.CutPrefix(live.Name, protectedPrefix); is {
			p.Protected = append(p.Protected, Pattern(pattern))
			p.foldedProtected = append(p.foldedProtected, Pattern(reflog.Fold(pattern)))
		} else if fact, is := strings.CutPrefix(live.Name, userPrefix); is {
			name, hash, _ := strings.Cut(fact, "/")
			rights := &Rights{Author: reflog.Author{Name: name, Account: live.Incarnation}, Role: Limited}
			p.accounts[name] = newAccount(hash, rights, earlier.accounts[name])
		} else if fact, is := strings.CutPrefix(live.Name, endedPrefix); is {
			name, _, _ := strings.Cut(fact, "/")
			p.hasEndings[name] = true
		} else if fact, is := strings.CutPrefix(live.Name, limitPrefix); is {
			name, numbers, _ := strings.Cut(fact, "/")
			if limits[name], err = parseLimits(numbers); err != nil {
				return nil, fmt.Errorf("the limits of user %q: %w", name, err)
			}
		} else if fact, is := strings.CutPrefix(live.Name, grantPrefix); is {
			name, fact, _ := strings.Cut(fact, "/")
			role, pattern, _ := strings.Cut(fact, "/")
			if grants[name] == nil {
				grants[name] = Grants{}
			}
			grants[name][Pattern(pattern)] = Role(max(slices.Index(roleNames, role), 0))
		}
	}
	for name, a := range p.accounts {
		a.rights.Role, a.rights.Grants = max(Limited, grants[name][Everything]), grants[name]
		delete(a.rights.Grants, Everything)
		grantedAt := map[Pattern]reflog.Position{}
		for pattern, role := range a.rights.Grants {
			grantedAt[pattern] = p.facts[grantPrefix+name+"/"+role.String()+"/"+string(pattern)].Incarnation
		}
		a.rights.Limits, a.rights.granted = limits[name], newGrantHistory(grantedAt)
	}
	return p, nil
}

// Describe says for people whom a change of the policy concerns. It shows no hash of a password.
func Describe(updates []reflog.Update) (changes []string) {
	for _, u := range updates {
		if pattern, is := strings.CutPrefix(u.Name, protectedPrefix); is {
			changes = append(changes, "a change of the protection of "+pattern)
		} else if parts := strings.SplitN(u.Name, "/", 4); len(parts) > 2 { // "properties", the kind, the user
			changes = append(changes, "a change of the user "+parts[2])
		}
	}
	slices.Sort(changes)
	return slices.Compact(changes)
}

// Policies remembers the policy that was last read. It is safe for concurrent use.
type Policies struct{ last atomic.Pointer[Policy] }

// At returns the policy that refs hold. While that stays the same, it costs the look-up of one ref.
func (c *Policies) At(refs reflog.Refs) (*Policy, error) {
	version, err := refs.Ref(reflog.Ref{Database: reflog.ClusterDatabase, Name: versionRef})
	if err != nil {
		return nil, err
	}
	last := c.last.Load()
	if last == nil {
		last = &Policy{}
	} else if last.version == version {
		return last, nil
	}
	p, err := readPolicy(refs, version, last)
	if err == nil {
		c.last.Store(p)
	}
	return p, err
}

func endedFact(name string, a *account) string {
	return fmt.Sprintf("%s%s/%08x", endedPrefix, name, a.digest())
}

// hasEnded reports whether the cluster had this account, and has changed its password or removed it.
func (p *Policy) hasEnded(name string, a *account) bool {
	return a.hash != "" && p.hasEndings[name] && p.facts[endedFact(name, a)].Exists()
}

// Users returns the grants of each user. Those on Everything are among them.
func (p *Policy) Users() map[string]Grants {
	users := make(map[string]Grants, len(p.accounts))
	for name, a := range p.accounts {
		users[name] = Grants{}
		maps.Copy(users[name], a.rights.Grants)
		if a.rights.Role > Limited {
			users[name][Everything] = a.rights.Role
		}
	}
	return users
}

// HasOutsider reports whether some user may read one ref, but not another.
func (p *Policy) HasOutsider(reads, butNot reflog.Ref) bool {
	for _, a := range p.accounts {
		if a.rights.Reads(reads) && !a.rights.Reads(butNot) {
			return true
		}
	}
	return false
}

// Propose returns the proposal that makes an edit. It conflicts with any other edit that is committed first. New refs
// point at filler.
func (p *Policy) Propose(edit Edit, filler chunk.Addr) (*reflog.Proposal, error) {
	dropped, added, err := p.plan(edit)
	if err != nil {
		return nil, err
	}
	updates := []reflog.Update{{Name: versionRef, Expect: p.version, Target: filler, Renew: true}}
	for name, state := range p.facts {
		if dropped(name) && !slices.Contains(added, name) {
			updates = append(updates, reflog.Update{Name: name, Expect: state})
		}
	}
	for _, name := range added {
		if !p.facts[name].Exists() {
			updates = append(updates, reflog.Update{Name: name, Target: filler})
		}
	}
	if len(updates) == 1 {
		return nil, reflog.ErrNoChange
	}
	return &reflog.Proposal{Database: reflog.ClusterDatabase, Scope: reflog.AnyDatabase, Updates: updates}, nil
}

// Next is like reflog.Next, but fails with ErrDenied if p, the policy at head, forbids the proposal. Every entry is
// made here, so no way of writing gets round the rights or the protections.
func (p *Policy) Next(
	head reflog.Head, refs reflog.Catalog, proposal *reflog.Proposal, now time.Time,
) (*reflog.Entry, error) {
	// Rights are checked first, since a conflict would reveal a ref that the author may not see.
	if err := p.checkAuthor(proposal); err != nil {
		return nil, err
	}
	entry, err := reflog.Next(head, refs, proposal, now)
	if err != nil {
		return nil, err
	}
	for _, c := range entry.Changes {
		if err := p.checkProtection(c); err != nil {
			return nil, err
		}
	}
	return entry, nil
}

// checkAuthor checks that the author may make the proposal. It trusts an account from a voter's own users file, which
// that voter has checked and the others cannot know.
func (p *Policy) checkAuthor(proposal *reflog.Proposal) error {
	author, database := proposal.Author, reflog.Ref{Database: proposal.Database}
	if author.Account == 0 {
		return nil
	}
	a := p.accounts[author.Name]
	switch {
	case a == nil || a.rights.Author != author:
		return fmt.Errorf("%w: user '%s' was removed, or has a new password", ErrDenied, author.Name)
	case proposal.Database == reflog.ClusterDatabase && a.rights.Role < Admin:
		return fmt.Errorf("%w: user '%s' is not an admin of the cluster", ErrDenied, author.Name)
	case proposal.Scope == reflog.DropDatabase:
		return a.rights.Require(Admin, database)
	}
	// A property may change as a side effect of a write to a ref. A proposal that changes only properties needs rights
	// on the whole database.
	movesRefs := false
	for _, u := range proposal.Updates {
		ref := reflog.Ref{Database: proposal.Database, Name: u.Name}
		if ref.IsProperty() || u.Target == u.Expect.Target {
			continue
		}
		if err := a.rights.Require(ReadWrite, ref); err != nil {
			return err
		}
		movesRefs = true
	}
	if movesRefs {
		return nil
	}
	return a.rights.Require(ReadWrite, database)
}

func (p *Policy) checkProtection(c reflog.Change) error {
	if c.Kind == reflog.Create || c.Kind == reflog.Move || c.Ref.IsProperty() {
		return nil
	}
	// No two branches differ in letter case alone, so a pattern in another case can only mean this one.
	folded := reflog.Ref{Database: c.Ref.Database, Name: strings.ToLower(c.Ref.Name)}
	for _, pattern := range p.Protected {
		if Pattern(strings.ToLower(string(pattern))).Matches(folded) {
			return fmt.Errorf("%w: %s is protected by %q, %s", ErrDenied, c.Ref, pattern, cannotBeLost)
		}
	}
	return nil
}

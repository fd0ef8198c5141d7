package access

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A policy is kept in the names of the refs of reflog.ClusterDatabase, one for each fact:
//
//	properties/user/NAME/HASH
//	properties/removed-user/NAME
//	properties/grant/NAME/ROLE/PATTERN
//	properties/protected/PATTERN
//
// Names have two advantages over chunks. Every node has all refs, whichever chunks it lacks, and no chunk that a client
// could ask for holds a password's hash. The refs' targets mean nothing. Each change renews versionRef, so its
// incarnation identifies the policy.
const (
	versionRef      = reflog.PropertyPrefix + "version"
	userPrefix      = reflog.PropertyPrefix + "user/"
	removedPrefix   = reflog.PropertyPrefix + "removed-user/"
	grantPrefix     = reflog.PropertyPrefix + "grant/"
	protectedPrefix = reflog.PropertyPrefix + "protected/"
)

// Policy is the cluster's users and protected refs at one position. It is never changed.
type Policy struct {
	// Protected selects the refs that nobody may delete, rename or move by force. It is sorted.
	Protected []Pattern

	version  reflog.State
	accounts map[string]*account
	facts    map[string]reflog.State
}

// readPolicy reads the facts whose names begin with one of the prefixes.
func readPolicy(refs reflog.Refs, version reflog.State, earlier *Policy, prefixes ...string) (*Policy, error) {
	p := &Policy{version: version, accounts: map[string]*account{}, facts: map[string]reflog.State{}}
	grants := map[string]Grants{}
	for live, err := range factsUnder(refs, prefixes) {
		if err != nil {
			return nil, err
		}
		p.facts[live.Name] = live.State
		switch fact, _ := editOf(live.Ref); fact.Action {
		case Protect:
			p.Protected = append(p.Protected, fact.Pattern)
		case AddUser:
			rights := &Rights{Author: reflog.Author{Name: fact.User, Account: live.Incarnation}, Role: Limited}
			p.accounts[fact.User] = newAccount(fact.Hash, rights, earlier.accounts[fact.User])
		case Grant:
			if grants[fact.User] == nil {
				grants[fact.User] = Grants{}
			}
			grants[fact.User][fact.Pattern] = fact.Role
		}
	}
	for name, a := range p.accounts {
		a.rights.Role, a.rights.Grants = max(Limited, grants[name][Everything]), grants[name]
		delete(a.rights.Grants, Everything)
	}
	return p, nil
}

func factsUnder(refs reflog.Refs, prefixes []string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for _, prefix := range prefixes {
			for live, err := range refs.Refs(reflog.ClusterDatabase, prefix) {
				if !yield(live, err) {
					return
				}
			}
		}
	}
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
	p, err := readPolicy(refs, version, last, reflog.PropertyPrefix)
	if err == nil {
		c.last.Store(p)
	}
	return p, err
}

// Users returns the grants of each user. Those on Everything are among them.
func (p *Policy) Users() map[string]Grants {
	users := make(map[string]Grants, len(p.accounts))
	for name, a := range p.accounts {
		users[name] = a.rights.allGrants()
	}
	return users
}

// owns reports whether the cluster has, or has had, a user of a name.
func (p *Policy) owns(name string) bool {
	return p.accounts[name] != nil || p.facts[removedPrefix+name].Exists()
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

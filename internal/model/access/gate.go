package access

import (
	"fmt"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Gate makes the entries that the policy allows. Of the policy it reads only the protections and the account of each
// author, so a command costs no more in a cluster with many users. It is safe for concurrent use.
type Gate struct {
	mu sync.Mutex
	// read has the protections, and the accounts that were needed since the policy last changed. It is nil at first.
	read *Policy
}

// Next is like reflog.Next, but fails with ErrDenied if the policy at head forbids the proposal. Every entry is made
// here, so no way of writing gets round the rights or the protections.
func (g *Gate) Next(
	head reflog.Head, refs reflog.Catalog, proposal *reflog.Proposal, now time.Time,
) (*reflog.Entry, error) {
	protected, author, err := g.lookUp(refs, proposal.Author)
	if err != nil {
		return nil, err
	}
	// Rights are checked first, since a conflict would reveal a ref that the author may not see.
	if err := checkAuthor(author, proposal); err != nil {
		return nil, err
	}
	entry, err := reflog.Next(head, refs, proposal, now)
	if err != nil {
		return nil, err
	}
	var protections *Protections
	for _, c := range entry.Changes {
		if c.Kind == reflog.Create || c.Kind == reflog.Move {
			continue
		}
		if protections == nil {
			protections = protectionsIn(proposal.Database, protected)
		}
		if pattern := protections.Of(c.Ref.Name); pattern != "" {
			return nil, fmt.Errorf("%w: %s is protected by %q, and cannot be deleted, renamed or moved by force",
				ErrDenied, c.Ref, pattern)
		}
	}
	return entry, nil
}

// lookUp returns the protected patterns, and the cluster's account of the author's name, which may be nil.
func (g *Gate) lookUp(refs reflog.Refs, author reflog.Author) ([]Pattern, *account, error) {
	version, err := refs.Ref(reflog.Ref{Database: reflog.ClusterDatabase, Name: versionRef})
	if err != nil {
		return nil, nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.read == nil || g.read.version != version {
		if g.read, err = readPolicy(refs, version, &Policy{}, protectedPrefix); err != nil {
			return nil, nil, err
		}
	}
	if name := author.Name; author.Account != 0 && g.read.accounts[name] == nil {
		own, err := readPolicy(refs, version, &Policy{}, userPrefix+name+"/", grantPrefix+name+"/")
		if err != nil {
			return nil, nil, err
		}
		g.read.accounts[name] = own.accounts[name]
	}
	return g.read.Protected, g.read.accounts[author.Name], nil
}

// checkAuthor checks that the author, whose account is a, may make the proposal. It trusts an account from a voter's
// own users file, which that voter has checked and the others cannot know.
func checkAuthor(a *account, proposal *reflog.Proposal) error {
	author, database := proposal.Author, reflog.Ref{Database: proposal.Database}
	if author.Account == 0 {
		return nil
	}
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

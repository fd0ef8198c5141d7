// Package defaultbranch knows which branch a bare database name means, and keeps it so until a user chooses another.
//
// The default is the branch that the database's property names. Without that property it is main, else master, else
// the first branch by name. Every write that creates or deletes branches passes through Keep, which refuses to delete
// the default, and records it before a new branch could outrank it.
package defaultbranch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Initial is the branch of a database that SQL creates.
const Initial = "main"

// ErrProtected refuses a write that would take a database's default branch away.
var ErrProtected = errors.New("cannot delete or rename the default branch")

// favored are the refs that come before all others when no default is recorded.
var favored = []string{refname.Branch(Initial), refname.Branch("master")}

func outranks(a, b string) bool {
	rank := func(ref string) uint { return uint(slices.Index(favored, ref)) } // any other ref is last
	return cmp.Or(cmp.Compare(rank(a), rank(b)), strings.Compare(a, b)) < 0
}

// Find returns the default branch. It does not exist if the database has no branch, and then it has no name either.
// If a promotion deleted the recorded default, that branch is returned, and does not exist.
func Find(ctx context.Context, view repo.View, database string) (reflog.LiveRef, error) {
	branch, _, err := find(ctx, view, database)
	return branch, err
}

func find(ctx context.Context, view repo.View, database string) (reflog.LiveRef, property.Value, error) {
	recorded, err := property.DefaultBranch.Read(ctx, view, database)
	if err != nil {
		return reflog.LiveRef{}, recorded, err
	}
	if recorded.State.Exists() {
		branch, err := lookUp(view, database, recorded.Text)
		return branch, recorded, err
	}
	for _, name := range favored {
		if branch, err := lookUp(view, database, name); err != nil || branch.Exists() {
			return branch, recorded, err
		}
	}
	branch, err := first(view, database)
	return branch, recorded, err
}

func lookUp(view repo.View, database, name string) (reflog.LiveRef, error) {
	ref := reflog.Ref{Database: database, Name: name}
	state, err := view.Ref(ref)
	return reflog.LiveRef{Ref: ref, State: state}, err
}

// first is apart from find because a range over a function would put find's results on the heap, for every query.
func first(view repo.View, database string) (reflog.LiveRef, error) {
	for branch, err := range view.Refs(database, refname.BranchPrefix) {
		return branch, err
	}
	return reflog.LiveRef{}, nil
}

// Set adds to a proposal, which was made from view, what makes a live branch the default. Only an admin may take that
// rank from a protected branch, since every reader of the bare name would get other rows.
func Set(
	ctx context.Context, view repo.View, stage chunk.ReadWriter, p *reflog.Proposal, branch reflog.LiveRef,
	rights *access.Rights,
) error {
	current, recorded, err := find(ctx, view, p.Database)
	if err != nil || current == branch {
		return err
	}
	if whole := (reflog.Ref{Database: p.Database}); current.Exists() && rights.On(whole) == access.ReadWrite {
		policy, err := new(access.Policies).At(view)
		if err == nil {
			err = policy.RequireUnprotected(current.Ref, "so only an admin can choose another default branch")
		}
		if err != nil {
			return err
		}
	}
	guard(p, branch)
	return record(ctx, stage, p, recorded, branch.Name)
}

// Keep adds to a proposal, which was made from view, what leaves the default as it is, or fails with ErrProtected.
// The proposal then meets a conflict if another default is chosen before it.
func Keep(ctx context.Context, view repo.View, stage chunk.ReadWriter, p *reflog.Proposal) error {
	bestNew, deleted := effectOf(p)
	if bestNew == "" && len(deleted) == 0 {
		return nil
	}
	current, recorded, err := find(ctx, view, p.Database)
	switch {
	case err != nil:
		return err
	case slices.Contains(deleted, current.Name):
		name, _ := refname.Short(current.Name)
		return fmt.Errorf("%w '%s' of %s; choose another first, with CALL relaychain_default_branch(BRANCH)",
			ErrProtected, name, p.Database)
	case !current.Exists() && p.Scope == reflog.CreateDatabase:
		return nil
	case !current.Exists() && recorded.State.Exists(): // a promotion deleted it, and only a user may choose another
		property.DefaultBranch.Hold(p, recorded)
		return nil
	case !current.Exists(): // the database has only tags, and two writers may each give it a first branch
		return record(ctx, stage, p, recorded, bestNew)
	}
	guard(p, current)
	if bestNew != "" && !recorded.State.Exists() && outranks(bestNew, current.Name) {
		return record(ctx, stage, p, recorded, current.Name)
	}
	property.DefaultBranch.Hold(p, recorded)
	return nil
}

// effectOf returns the highest-ranking branch that a proposal creates, or "", and those that it deletes.
func effectOf(p *reflog.Proposal) (bestNew string, deleted []string) {
	for _, u := range p.Updates {
		switch {
		case !strings.HasPrefix(u.Name, refname.BranchPrefix) || u.Target == u.Expect.Target:
		case u.Target.IsZero():
			deleted = append(deleted, u.Name)
		case !u.Expect.Exists() && (bestNew == "" || outranks(u.Name, bestNew)):
			bestNew = u.Name
		}
	}
	return bestNew, deleted
}

func guard(p *reflog.Proposal, branch reflog.LiveRef) {
	p.Guards = append(p.Guards, reflog.Guard{Name: branch.Name, Incarnation: branch.Incarnation})
}

func record(ctx context.Context, stage chunk.ReadWriter, p *reflog.Proposal, old property.Value, ref string) error {
	update, err := property.DefaultBranch.Change(ctx, stage, old, ref)
	p.Updates = append(p.Updates, update)
	return err
}

package ingest

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Vet makes a proposal of one that a follower has sent for a user, and trusts it no more than a push. It takes the
// changes of branches and tags, or else the choice of a default branch, and whatever can only make the proposal fail.
// The group checks the rights and protections when it makes the entry.
func Vet(
	ctx context.Context, view repo.View, stage repo.Stage, sent *reflog.Proposal, rights *access.Rights,
) (*reflog.Proposal, error) {
	if err := sent.Validate(); err != nil {
		return nil, err
	} else if sent.Database == reflog.ClusterDatabase || sent.Scope == reflog.AnyDatabase {
		return nil, fmt.Errorf("%w: no statement makes it", reflog.ErrInvalid)
	}
	if exists, err := Exists(view, sent.Database); err != nil {
		return nil, err
	} else if exists && sent.Scope == reflog.CreateDatabase && rights.Within(sent.Database) >= access.ReadWrite {
		return nil, reflog.ErrDatabaseExists
	}
	p := &reflog.Proposal{
		Request: sent.Request, Author: rights.Author, Database: sent.Database, Scope: sent.Scope,
		Guards: sent.Guards, Watches: sent.Watches, CheckedAt: sent.CheckedAt, Locks: sent.Locks,
	}
	if slices.ContainsFunc(p.Guards, func(g reflog.Guard) bool { return g.Reaches == sent.Merged }) { // which the group checks
		p.Merged = sent.Merged
	}
	if p.Scope == reflog.DropDatabase {
		return p, rights.Require(access.Admin, reflog.Ref{Database: p.Database})
	}
	var choice chunk.Addr
	movesRefs := false
	for _, u := range sent.Updates {
		if u.Name == string(property.DefaultBranch) {
			choice = u.Target
			continue
		}
		u.Force, u.Renew = false, false
		if u.Target != u.Expect.Target {
			if err := vetMove(ctx, view, stage, rights, p.Database, &u); err != nil {
				return nil, err
			}
			movesRefs = true
		}
		p.Updates = append(p.Updates, u)
	}
	if movesRefs {
		return p, keepDefault(ctx, view, stage, p)
	}
	return p, chooseDefault(ctx, view, stage, p, choice, rights)
}

func vetMove(
	ctx context.Context, view repo.View, stage repo.Stage, rights *access.Rights, database string, u *reflog.Update,
) error {
	ref := reflog.Ref{Database: database, Name: u.Name}
	name, carried := refname.Short(u.Name)
	if !carried || !u.Expect.Exists() && refname.Check(name) != nil {
		return fmt.Errorf("%w: %q cannot be a branch or a tag", reflog.ErrInvalid, u.Name)
	}
	if err := rights.Require(access.ReadWrite, ref); err != nil {
		return err
	}
	// If the ref has moved, what the update builds on may be gone, and the conflict is the better reason.
	if found, err := view.Ref(ref); err != nil {
		return err
	} else if found != u.Expect {
		return &reflog.ConflictError{Ref: ref, Expected: u.Expect, Found: found}
	} else if u.Target.IsZero() {
		return nil
	}
	if err := commit.CheckLineage(ctx, tree.Source{Chunks: stage}, []chunk.Addr{u.Target}, view.Has); err != nil {
		return err
	}
	return classify(ctx, view, stage, u)
}

// chooseDefault makes the default the branch that a value of property.DefaultBranch names.
func chooseDefault(
	ctx context.Context, view repo.View, stage repo.Stage, p *reflog.Proposal, choice chunk.Addr, rights *access.Rights,
) error {
	if err := rights.Require(access.ReadWrite, reflog.Ref{Database: p.Database}); err != nil {
		return err
	} else if choice.IsZero() {
		return reflog.ErrNoChange
	}
	holder, err := commit.Load(ctx, stage, choice)
	if err != nil {
		return err
	} else if !strings.HasPrefix(holder.Message, refname.BranchPrefix) {
		return fmt.Errorf("%w: %q is no branch", reflog.ErrInvalid, holder.Message)
	}
	branch := reflog.LiveRef{Ref: reflog.Ref{Database: p.Database, Name: holder.Message}}
	if branch.State, err = view.Ref(branch.Ref); err != nil {
		return err
	}
	before := len(p.Updates)
	if branch.Exists() {
		err = defaultbranch.Set(ctx, view, stage, p, branch, rights)
	}
	if err == nil && len(p.Updates) == before { // it was deleted or chosen meanwhile, so the follower must look again
		return &reflog.ConflictError{Ref: branch.Ref, Found: branch.State}
	}
	return err
}

package vcs

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// What Dolt keeps in a working set until dolt_commit is here a run of unnamed commits, one for each transaction.
// A commit adopts such a run by having two parents: first the commit before the run, and then the run's last. Blame,
// diffs, reverts and HEAD~1 go by the first parent, so they find the run's changes in that commit, as they do in Dolt.
// The second parent keeps the move a fast-forward, so nothing that a replica or a clone has seen is rewritten.

// DefaultMessage is for the commit of a transaction that gave none.
const DefaultMessage = "Transaction commit"

// IsUnnamed reports whether a commit is that of a transaction which gave no message.
func IsUnnamed(c *commit.Commit) bool { return c.Message == DefaultMessage && len(c.Parents) == 1 }

// adoption finds where the run of unnamed commits at the head of a branch begins. The head may move on meanwhile.
type adoption struct {
	// start is the commit before the run that ended at head, when that was last looked for.
	head  chunk.Addr
	start *commit.Commit
}

// parents returns the parents of a commit that adopts the run which ends at head. The run goes back no further than
// the branch does: what it was created with, or shares with the default branch, is not its own work.
func (a *adoption) parents(
	ctx context.Context, view repo.View, nodes *tree.Cache, branch reflog.Ref, head branchHead,
) ([]*commit.Commit, error) {
	source := tree.Source{Chunks: view, Cache: nodes}
	created, err := createdAt(view, branch, head.state.Incarnation)
	if err != nil {
		return nil, err
	}
	main, err := otherDefault(ctx, view, branch)
	if err != nil {
		return nil, err
	}
	for c, err := range commit.FirstParents(ctx, source, head.Commit) {
		if err != nil {
			return nil, err
		}
		if c.Addr == a.head {
			break
		}
		outside := !IsUnnamed(c) || c.Addr == created
		if !outside && main != nil {
			if outside, err = commit.IsAncestor(ctx, source, c, main); err != nil {
				return nil, err
			}
		}
		if outside {
			a.start = c
			break
		}
	}
	a.head = head.Addr
	if a.start.Addr == head.Addr {
		return []*commit.Commit{head.Commit}, nil
	}
	return []*commit.Commit{a.start, head.Commit}, nil
}

// createdAt returns the commit that an incarnation of a branch began with, or zero if the log no longer says.
func createdAt(view repo.View, branch reflog.Ref, incarnation reflog.Position) (chunk.Addr, error) {
	for event, err := range view.Events(incarnation - 1) {
		for _, c := range event.Changes {
			if c.Ref == branch && c.Kind == reflog.Create {
				return c.New, nil
			}
		}
		return chunk.Addr{}, unlessPruned(err)
	}
	return chunk.Addr{}, nil
}

// otherDefault returns the head of the default branch, or nil if branch is the default.
func otherDefault(ctx context.Context, view repo.View, branch reflog.Ref) (*commit.Commit, error) {
	main, err := defaultbranch.Find(ctx, view, branch.Database)
	if err != nil || !main.Exists() || main.Ref == branch {
		return nil, err
	}
	return commit.Load(ctx, view, main.Target)
}

// isMerge reports whether a commit joins two lines of work. One that adopts unnamed commits does not.
func (t *Tx) isMerge(ctx context.Context, c, firstParent *commit.Commit) (bool, error) {
	if len(c.Parents) != 2 {
		return len(c.Parents) > 2, nil
	}
	second, err := commit.Load(ctx, t.view, c.Parents[1])
	if err != nil || !IsUnnamed(second) {
		return true, err
	}
	adopts, err := commit.IsAncestor(ctx, t.source(), firstParent, second)
	return !adopts, err
}

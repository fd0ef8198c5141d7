package vcs

import (
	"context"
	"errors"
	"slices"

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
// the branch does: what it was created with is not its own work.
func (a *adoption) parents(
	ctx context.Context, view repo.View, nodes *tree.Cache, branch reflog.Ref, head branchHead,
) ([]*commit.Commit, error) {
	source := tree.Source{Chunks: view, Cache: nodes}
	inherited, err := inheritedBy(ctx, view, source, reflog.LiveRef{Ref: branch, State: head.state}, head.Commit)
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
		if !IsUnnamed(c) || slices.Contains(inherited, c.Addr) {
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

// inheritedBy returns the commit that a branch was created at, if the log still says, and the last one that it shares
// with the default branch.
func inheritedBy(
	ctx context.Context, view repo.View, source tree.Source, branch reflog.LiveRef, head *commit.Commit,
) (inherited []chunk.Addr, _ error) {
	for event, err := range view.Events(branch.Incarnation - 1) {
		if unlessPruned(err) != nil {
			return nil, err
		}
		for _, c := range event.Changes {
			if c.Ref == branch.Ref && c.Kind == reflog.Create {
				inherited = append(inherited, c.New)
			}
		}
		break
	}
	main, err := defaultbranch.Find(ctx, view, branch.Database)
	if err != nil || !main.Exists() || main.Ref == branch.Ref {
		return inherited, err
	}
	mainHead, err := commit.Load(ctx, view, main.Target)
	if err != nil {
		return nil, err
	}
	base, err := commit.MergeBase(ctx, source, mainHead, head)
	if errors.Is(err, commit.ErrUnrelated) {
		return inherited, nil
	} else if err != nil {
		return nil, err
	}
	return append(inherited, base.Addr), nil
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

package vcs

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Merges of one source into one branch would each work out nearly the same. All but one would lose, and run again while
// they hold the branch's turn. Merges in opposite directions would cross, and leave the next one two bases to join. So a
// voter runs one at a time for two branches, and those that have waited read anew. Like the branches' queues, this is only
// for speed. journal/one-merge-at-a-time.md has the figures.

// errReadAgain says that a change has waited for another, and must be decided on a newer view.
var errReadAgain = errors.New("the change has waited for another")

// mergeGate is one merge's place among those of its two branches. The zero value has none.
type mergeGate struct {
	queue  *queue
	isPast bool
	// first is the commit that the merge would have taken had it not waited. It is nil unless it has.
	first *commit.Commit
}

// enter gives the commit to merge, unless it fails as wait does. The merge ahead has mostly brought all that this one first
// read, and then there is nothing to do. So one merge serves all that were waiting when it began.
func (g *mergeGate) enter(ctx context.Context, t *Tx, ours, theirs Revision) (*commit.Commit, error) {
	if err := g.wait(ctx, t, ours.Source, theirs.Source); err != nil {
		g.first = theirs.Commit
		return nil, err
	} else if g.first == nil {
		return theirs.Commit, nil
	}
	for _, head := range []*commit.Commit{ours.Commit, theirs.Commit} {
		if has, err := commit.IsAncestor(ctx, t.History(), g.first, head); !has {
			return theirs.Commit, err
		}
	}
	return g.first, nil
}

// wait waits for the merges that came earlier, and fails with errReadAgain if there were any. It does so only once. A
// transaction with a turn does not wait, since the merge ahead may need that.
func (g *mergeGate) wait(ctx context.Context, t *Tx, into, from reflog.LiveRef) error {
	if g.queue != nil || !from.Exists() || len(t.turns) > 0 {
		return nil
	}
	pair := min(into.Name, from.Name) + " " + max(into.Name, from.Name) // no ref has a space in its name
	g.queue = t.repo.merges.join(reflog.Ref{Database: into.Database, Name: pair})
	if g.isPast = g.queue.tryTake(); g.isPast {
		return nil
	}
	// The next try is held to the branch's incarnation in this view.
	if err := t.ConfirmEarly(ctx); err != nil {
		return err
	}
	if err := g.queue.take(ctx); err != nil {
		return err
	}
	g.isPast = true
	return errReadAgain
}

func (g *mergeGate) leave(r *Repo) {
	if g.isPast {
		g.queue.pass()
	}
	if g.queue != nil {
		r.merges.leave(g.queue)
	}
}

package vcs

import (
	"context"
	"iter"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// What Dolt keeps in a working set until dolt_commit is here a run of unnamed commits, one for each transaction.
// A commit adopts such a run by having two parents: first the commit before the run, and then the run's last. Blame,
// diffs, reverts and HEAD~1 go by the first parent, so they find the run's changes in that commit, as they do in Dolt.
// The second parent keeps the move a fast-forward, so nothing that a replica or a clone has seen is rewritten.
// Such a commit has the same tables as its second parent, because Dolt's rebase takes it for a merge and leaves it out.

// DefaultMessage is for the commit of a transaction that gave none.
const DefaultMessage = commit.UnnamedMessage

// IsUnnamed reports whether a commit is that of a transaction which gave no message.
func IsUnnamed(c *commit.Commit) bool { return c.Message == DefaultMessage && len(c.Parents) == 1 }

// Adopting says which unnamed commits a commit adopts. With the zero value it adopts none.
type Adopting int

const (
	// AdoptOwn takes those of the transaction's own session.
	AdoptOwn Adopting = iota + 1
	// AdoptAll takes them whoever made them.
	AdoptAll
)

// adoption is a run of unnamed commits that a draft is to adopt. It goes back no further than its branch does: what the
// branch was created with, or shares with the default branch, is not its own work.
type adoption struct {
	// Created is the branch's first commit, and Default the head of the default branch. Either may be zero.
	Created, Default chunk.Addr
	// Start is the commit before the run that ended at Head, when that was last looked for.
	Start, Head chunk.Addr
	// onlyOwn marks a run that must not grow. Its draft is landed by its own voter.
	onlyOwn bool
}

// findAdoption returns nil if a commit on a checkout adopts nothing.
func (t *Tx) findAdoption(ctx context.Context, c *Checkout, options CommitOptions) (*adoption, error) {
	switch {
	case options.Adopt == 0 || options.Amend || !IsUnnamed(c.Commit):
		return nil, nil
	case options.Adopt == AdoptOwn:
		return t.ownAdoption(ctx, c)
	}
	return t.adoptionOf(ctx, c)
}

// adoptionOf finds the run at the head of a checkout. That may take long, so it is done before the branch's turn.
func (t *Tx) adoptionOf(ctx context.Context, c *Checkout) (*adoption, error) {
	created, err := createdAt(c.view, c.Source.Ref, c.Source.Incarnation)
	if err != nil {
		return nil, err
	}
	main, err := defaultbranch.Find(ctx, c.view, c.Database)
	if err != nil {
		return nil, err
	}
	a := &adoption{Created: created}
	if main.Ref != c.Source.Ref {
		a.Default = main.Target
	}
	return a, a.extendTo(ctx, tree.Source{Chunks: c.view, Cache: t.repo.nodes}, c.Commit)
}

// extendTo finds the run that ends at head, which is usually the last one found and a few more commits.
func (a *adoption) extendTo(ctx context.Context, source tree.Source, head *commit.Commit) (err error) {
	var main *commit.Commit
	if !a.Default.IsZero() {
		if main, err = commit.Load(ctx, source.Chunks, a.Default); err != nil {
			return err
		}
	}
	for c, err := range commit.FirstParents(ctx, source, head) {
		if err != nil {
			return err
		}
		if c.Addr == a.Head {
			break
		}
		outside := !IsUnnamed(c) || c.Addr == a.Created
		if !outside && main != nil {
			if outside, err = commit.IsAncestor(ctx, source, c, main); err != nil {
				return err
			}
		}
		if outside {
			a.Start = c.Addr
			break
		}
	}
	a.Head = head.Addr
	return nil
}

// commitOn writes the commit of a draft that has been replayed on head.
func (r *Repo) commitOn(ctx context.Context, d *draft, head *commit.Commit) (*commit.Commit, error) {
	if d.Merge != nil {
		return r.commitMerge(ctx, d, head)
	}
	if a := d.Adoption; a != nil {
		if a.onlyOwn && a.Head != head.Addr {
			return nil, errInterleaved
		}
		if err := a.extendTo(ctx, tree.Source{Chunks: d.chunks, Cache: r.nodes}, head); err != nil {
			return nil, err
		}
		if a.Start != head.Addr {
			start, err := commit.Load(ctx, d.chunks, a.Start)
			if err != nil {
				return nil, err
			}
			return r.commitAdopting(ctx, d, start, head)
		}
	}
	return r.write(ctx, d, d.Meta, head)
}

// commitAdopting writes the commit of a draft that adopts the run from start to last. Its edits join the run first.
func (r *Repo) commitAdopting(ctx context.Context, d *draft, start, last *commit.Commit) (_ *commit.Commit, err error) {
	if d.Root != last.Root {
		unnamed := d.Meta
		unnamed.Message = DefaultMessage
		if last, err = r.write(ctx, d, unnamed, last); err != nil {
			return nil, err
		}
	}
	return r.write(ctx, d, d.Meta, start, last)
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

// adopts reports whether a commit has two parents only because it adopts unnamed commits, and so is no merge.
// A merge that could have been a fast-forward has such parents too. It is known by its mark or its message, or by being
// Dolt's where the release that wrote the run would have left its own sign.
func adopts(ctx context.Context, history tree.Source, c *commit.Commit) (bool, error) {
	if len(c.Parents) != 2 || c.Mark == serial.OwnMerge || strings.HasPrefix(c.Message, mergePrefix) {
		return false, nil
	}
	last, err := commit.Load(ctx, history.Chunks, c.Parents[1])
	if err != nil || !IsUnnamed(last) || c.IsForeign() && !last.IsForeign() && originsIn(c.Message) == nil {
		return false, err
	}
	start, err := commit.Load(ctx, history.Chunks, c.Parents[0])
	if err != nil {
		return false, err
	}
	if leads, err := commit.IsAncestor(ctx, history, start, last); !leads {
		return false, err
	}
	for at, err := range commit.FirstParents(ctx, history, last) {
		if err != nil {
			return false, err
		} else if at.Addr == start.Addr || !IsUnnamed(at) {
			return at.Addr == start.Addr, nil
		}
	}
	return false, nil
}

// AsOwned gives the commits as Dolt would have made them, so that each write is in one. It leaves out those that an
// earlier one in the sequence has adopted, and gives that one only its first parent.
func (t *Tx) AsOwned(ctx context.Context, commits iter.Seq2[*commit.Commit, error]) iter.Seq2[*commit.Commit, error] {
	return func(yield func(*commit.Commit, error) bool) {
		// startOf has the next commit of each adopted run that is under way, with the commit before that run.
		startOf := make(map[chunk.Addr]chunk.Addr)
		for c, err := range commits {
			if err != nil {
				yield(nil, err)
				return
			}
			if start, adopted := startOf[c.Addr]; adopted {
				delete(startOf, c.Addr)
				if c.Parents[0] != start {
					startOf[c.Parents[0]] = start
				}
				continue
			}
			owns, err := adopts(ctx, t.History(), c)
			if owns {
				startOf[c.Parents[1]] = c.Parents[0]
				owner := *c
				owner.Parents = c.Parents[:1]
				c = &owner
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

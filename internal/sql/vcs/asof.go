package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// maxDisorder is how far the times of entries may be out of order. Each comes from the clock of the voter that proposed
// it, and was taken before the wait for a leader.
const maxDisorder = time.Minute

var errSkipped = errors.New("a resync skipped the changes of the branch")

// AsOf returns the commit that a revision had at a time.
//
// Commits cannot tell that: a fast-forward gives a branch commits that are older than the move, and a reset takes
// some away. So the log answers for a branch, and a time that it no longer has is refused. The dates of first parents
// stand in only for a time before the branch was created, and for a revision that is no branch.
func (t *Tx) AsOf(ctx context.Context, revision Revision, when time.Time) (*commit.Commit, error) {
	if revision.Branch == "" {
		return t.firstParentAt(ctx, revision.Commit, when)
	}
	start, covered, err := t.logBefore(when)
	if err != nil {
		return nil, err
	}
	held, existed, err := t.heldAt(ctx, revision.Source, start, when)
	if errors.Is(err, errSkipped) || err == nil && existed && !covered {
		return nil, fmt.Errorf("%s as of %s UTC %w: this node's log does not go back that far; "+
			"`%s/%[1]s~0` AS OF that time goes by the dates of its commits instead",
			revision.Branch, when.UTC().Format(time.DateTime), ErrNotFound, revision.Database)
	} else if err != nil {
		return nil, err
	}
	head, err := t.oldCommit(ctx, held)
	if head == nil && err == nil {
		return nil, fmt.Errorf("commit %s %w: %s has left it since, and it was collected",
			held, ErrNotFound, revision.Branch)
	}
	if err != nil || existed {
		return head, err
	}
	return t.firstParentAt(ctx, head, when)
}

// logBefore returns a position from which to read the log for the changes made after when. covered is false if some of
// those changes may have been pruned.
func (t *Tx) logBefore(when time.Time) (start reflog.Position, covered bool, err error) {
	oldest := t.view.OldestEvent()
	early, count := when.Add(-maxDisorder), int(t.view.Head().Position-oldest)
	n := sort.Search(count, func(i int) bool {
		next, failure := t.timeAfter(oldest + reflog.Position(i))
		err = cmp.Or(err, unlessPruned(failure))
		// A position that a resync skipped is no place to start from, so the search goes on before it.
		return failure != nil || next.After(early)
	})
	start = oldest + reflog.Position(max(n-1, 0))
	pruned := t.view.PrunedUntil()
	if covered = oldest == 0 || !pruned.IsZero() && !pruned.After(when); err != nil || covered {
		return start, covered, err
	}
	if count == 0 { // a node that has just been copied knows only the present, which NOW() gives to the second
		return start, pruned.IsZero() && time.Since(when) < time.Second, nil
	}
	first, err := t.timeAfter(oldest)
	return start, !first.After(when), err
}

// timeAfter returns the time of the event that follows a position.
func (t *Tx) timeAfter(position reflog.Position) (time.Time, error) {
	for event, err := range t.view.Events(position) {
		return event.Time, err
	}
	return time.Time{}, nil
}

// heldAt finds the branch's first change after a time, and returns the commit that it held until then. If the branch
// was created later, it returns the earliest commit that the log knows of it, and false.
func (t *Tx) heldAt(
	ctx context.Context, branch reflog.LiveRef, start reflog.Position, when time.Time,
) (_ chunk.Addr, existed bool, _ error) {
	// elsewhere has the commits that other refs were given since that time.
	elsewhere := make(map[chunk.Addr]bool)
	for event, err := range t.view.Events(start) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return chunk.Addr{}, false, err
		}
		if !event.Time.After(when) {
			continue
		}
		for _, c := range event.Changes {
			switch {
			case c.Ref != branch.Ref:
				if event.Time.Sub(when) < maxDisorder {
					elsewhere[c.New] = true
				}
			case c.Kind != reflog.Create && c.Incarnation != branch.Incarnation:
				return chunk.Addr{}, false, fmt.Errorf("%s as of %s UTC %w: it was deleted and created again since",
					c.Ref, when.UTC().Format(time.DateTime), ErrNotFound)
			case event.Resync:
				return chunk.Addr{}, false, errSkipped
			case c.Kind == reflog.Create && c.Incarnation != branch.Incarnation:
				return branch.Target, false, nil
			case c.Kind == reflog.Create:
				return c.New, false, nil
			case !elsewhere[c.New] && t.isDated(ctx, c.New, when):
				// A commit's date is a moment before its entry's. That date, as dolt_log shows it, means the commit.
				return c.New, true, nil
			default:
				return c.Old, true, nil
			}
		}
	}
	return branch.Target, true, nil
}

func (t *Tx) isDated(ctx context.Context, addr chunk.Addr, when time.Time) bool {
	if addr.IsZero() {
		return false
	}
	// A read that fails for want of an upstream fails the statement: see watchedView.
	c, _ := t.oldCommit(ctx, addr)
	return c != nil && c.Committer.Time.Equal(when)
}

// firstParentAt goes back from c to a commit that was made at or before a time. It passes over what merges brought in.
func (t *Tx) firstParentAt(ctx context.Context, c *commit.Commit, when time.Time) (*commit.Commit, error) {
	for c, err := range commit.FirstParents(ctx, t.History(), c) {
		if err != nil || !c.Committer.Time.After(when) {
			return c, err
		}
	}
	return nil, fmt.Errorf("commit %w at or before %s UTC", ErrNotFound, when.UTC().Format(time.DateTime))
}

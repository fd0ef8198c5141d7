package vcs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// copyWindow is how soon after a commit was made on one branch another is taken to have been given it from there.
const copyWindow = time.Minute

// ErrBeforeTime refuses an AS OF that a new transaction could answer, since the node has now reached that time.
var ErrBeforeTime = fmt.Errorf("%w: the transaction reads a position from before", repo.ErrStale)

// AsOf returns the commit that a revision had at a time.
//
// Commits cannot tell that: a fast-forward gives a branch commits that are older than the move, and a reset takes
// some away. So the log answers for a branch, and a time that it does not show is refused. The dates of first parents
// stand in only for a time before the branch was created, and for a revision that is no branch; byDates says so.
func (t *Tx) AsOf(ctx context.Context, revision Revision, when time.Time) (_ *commit.Commit, byDates bool, _ error) {
	if revision.Branch == "" {
		c, err := t.firstParentAt(ctx, revision.Commit, when)
		return c, true, err
	}
	t.place.stray()
	held, existed, err := past{t, revision.Source, when}.held(ctx)
	if err != nil {
		return nil, false, err
	}
	head, err := t.oldCommit(ctx, held)
	if head == nil && err == nil {
		return nil, false, fmt.Errorf("commit %s %w: %s has left it since, and it was collected",
			held, ErrNotFound, revision.Branch)
	}
	if err == nil && !existed {
		head, err = t.firstParentAt(ctx, head, when)
	}
	return head, !existed, err
}

// past asks what a branch held at a time.
type past struct {
	*Tx
	branch reflog.LiveRef
	when   time.Time
}

func (p past) unknown(reason string) error {
	return fmt.Errorf("%s as of %s UTC %w: %s; name a tag or a commit instead", p.branch.Ref,
		p.when.UTC().Format(time.DateTime), ErrNotFound, reason)
}

// held finds the branch's first change after the time, and returns the commit that it held until then. If the branch
// was created later, it returns the earliest commit that the log knows of it, and false.
func (p past) held(ctx context.Context) (_ chunk.Addr, existed bool, _ error) {
	if err := p.repo.timeline.Check(ctx, p.view, p.when); errors.Is(err, repo.ErrTimeInDoubt) {
		return chunk.Addr{}, false, p.unknown(err.Error())
	} else if err != nil {
		return chunk.Addr{}, false, err
	}
	start, covered, err := repo.LogBefore(p.view, p.when)
	if err != nil {
		return chunk.Addr{}, false, err
	}
	// A node that was copied with no log above the floor knows only the present, which NOW() gives to the second.
	if !covered && start == p.view.Head().Position && p.view.PrunedUntil().IsZero() && time.Since(p.when) < time.Second {
		if err := p.unlessFilling(ctx, nil); err != nil {
			return chunk.Addr{}, false, err
		}
		covered = true
	}
	// The entries before the log's start may be out of order, so the node first fills in those that it can.
	if covered && p.when.Sub(p.view.PrunedUntil()).Abs() < time.Minute && start == p.view.OldestEvent() {
		if err := p.unlessFilling(ctx, nil); err != nil {
			return chunk.Addr{}, false, err
		}
	}
	// Even a branch that was created later may have had a namesake in the part of the log that is gone.
	answer := func(addr chunk.Addr, existed bool) (chunk.Addr, bool, error) {
		if !covered {
			return chunk.Addr{}, false, p.unlessFilling(ctx, p.unknown("this node's log does not go back that far"))
		}
		return addr, existed, nil
	}
	// elsewhere has the commits that other refs were given just after the time.
	elsewhere := make(map[chunk.Addr]bool)
	// passed is set by an entry that is so late that none from before the time can follow it.
	var passed bool
	for event, err := range p.rights.SinceWithdrawals(p.view, start) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return chunk.Addr{}, false, err
		}
		if !event.Time.After(p.when) {
			continue
		}
		// A jump does not show when its changes were made, nor one that was undone within it.
		if event.Resync && !passed {
			skipped := p.unknown("a resync skipped this node's log around that time")
			return chunk.Addr{}, false, p.unlessFilling(ctx, skipped)
		}
		passed = passed || event.Time.Sub(p.when) > repo.LandingTime
		for _, c := range event.Changes {
			switch {
			case c.Ref != p.branch.Ref:
				if event.Time.Sub(p.when) < copyWindow {
					elsewhere[c.New] = true
				}
			case c.Kind != reflog.Create && c.Incarnation != p.branch.Incarnation:
				return chunk.Addr{}, false, p.unknown("it was deleted and created again since")
			case c.Kind == reflog.Create && c.Incarnation != p.branch.Incarnation:
				return answer(p.branch.Target, false)
			case c.Kind == reflog.Create:
				return answer(c.New, false)
			case !elsewhere[c.New] && p.isDated(ctx, c.New, p.when):
				// A commit's date is a moment before its entry's. That date, as dolt_log shows it, means the commit.
				return answer(c.New, true)
			default:
				return answer(c.Old, true)
			}
		}
	}
	if covered && !passed {
		if err := p.checkReached(ctx); err != nil {
			return chunk.Addr{}, false, err
		}
	}
	return answer(p.branch.Target, true)
}

// checkReached fails unless the transaction's position includes every change that the branch had by the time.
func (p past) checkReached(ctx context.Context) error {
	// The client's clock may be a little ahead.
	if time.Until(p.when) > time.Second {
		return p.unknown("that time is in the future, by this node's clock")
	}
	if wait := time.Until(p.when) + repo.LandingTime; wait > 0 && !parallel.Sleep(ctx, wait) {
		return ctx.Err()
	}
	// Any proof from after that will do, so an old time needs no new one.
	need := repo.Need{MaxStaleness: time.Since(p.when) - repo.LandingTime}
	if need.MaxStaleness < 2*time.Second {
		need = repo.Need{Latest: true}
	}
	// A write from before the time may still be on its way to a majority's disks, however long ago that was.
	need.TakenBy = p.when.Add(repo.LandingTime)
	latest, err := p.repo.node.Read(ctx, need)
	if err != nil {
		return err
	}
	defer latest.Release()
	onBranch := func(c reflog.Change) bool { return c.Ref == p.branch.Ref }
	for event, err := range latest.Events(p.view.Head().Position) {
		if err != nil || event.Resync || !event.Time.After(p.when) && slices.ContainsFunc(event.Changes, onBranch) {
			return fmt.Errorf("%w %s UTC", ErrBeforeTime, p.when.UTC().Format(time.DateTime))
		}
	}
	return nil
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

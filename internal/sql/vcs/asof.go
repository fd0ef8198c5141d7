package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxDisorder is how far the times of an earlier release's entries may be out of order. The log does not show where
// those end, so only an entry that is this much later tells by itself that a time is settled.
const maxDisorder = time.Minute

// settlePatience is long enough for an election or two.
const settlePatience = 6 * time.Second

// AsOf returns the commit that a branch had at a time, or refuses if the log does not show that.
//
// Commits cannot tell it: a fast-forward gives a branch commits that are older than the move, and a reset takes some
// away.
func (t *Tx) AsOf(ctx context.Context, revision Revision, when time.Time) (*commit.Commit, error) {
	p := past{t, revision.Source, when}
	if revision.Branch == "" {
		return nil, p.unknown("only a branch can be read at a time")
	}
	held, err := p.held(ctx)
	if err != nil {
		return nil, err
	}
	head, err := t.oldCommit(ctx, held)
	if head == nil && err == nil {
		return nil, fmt.Errorf("commit %s %w: %s has left it since, and it was collected",
			held, ErrNotFound, revision.Branch)
	}
	return head, err
}

// past asks what a branch held at a time.
type past struct {
	*Tx
	branch reflog.LiveRef
	when   time.Time
}

func (p past) unknown(reason string) error {
	return fmt.Errorf("the state as of %s UTC was %w: %s; name a tag or a commit instead",
		p.when.UTC().Format(time.DateTime), ErrNotFound, reason)
}

// held finds the branch's first change after the time, and returns the commit that it held until then.
func (p past) held(ctx context.Context) (chunk.Addr, error) {
	start, err := p.start()
	if err != nil {
		return chunk.Addr{}, err
	}
	// elsewhere has the commits that other refs were given just after the time.
	elsewhere := make(map[chunk.Addr]bool)
	// passed is set once no later entry can be from before the time.
	var passed bool
	var held chunk.Addr
	for event, err := range p.view.Events(start) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return chunk.Addr{}, err
		}
		if !event.Time.After(p.when) {
			if !held.IsZero() && p.isChangedBy(event) {
				return chunk.Addr{}, p.unknown("the primaries' clocks disagree on the order of the changes then")
			}
			continue
		}
		// A jump, by a resync or a promotion, does not show a change that was undone within it, nor when any was made.
		if jumps(event) && !passed && held.IsZero() {
			return chunk.Addr{}, p.unknown("this node's log lacks the changes around that time")
		}
		if !passed && time.Until(event.Time) > maxDisorder {
			return chunk.Addr{}, p.unknown("the log's clock has jumped ahead of this node's since")
		}
		passed = passed || event.Time.Sub(p.when) > maxDisorder
		for _, c := range event.Changes {
			switch {
			case !held.IsZero():
			case c.Ref != p.branch.Ref:
				if !passed {
					elsewhere[c.New] = true
				}
			case c.Incarnation == p.branch.Incarnation && !passed && !elsewhere[c.New] && p.isDateOf(ctx, c.New):
				// A commit's date is a moment before its entry's. That date, as dolt_log shows it, means the commit.
				held = c.New
			case c.Incarnation != p.branch.Incarnation || c.Kind == reflog.Create:
				return chunk.Addr{}, p.unknown(c.Ref.String() + " was created since")
			default:
				held = c.Old
			}
		}
		if passed && !held.IsZero() {
			break
		}
	}
	if !passed {
		err = p.checkReached(ctx)
	}
	return cmp.Or(held, p.branch.Target), err
}

func jumps(event reflog.Event) bool { return event.Resync || event.Position > event.After+1 }

func (p past) isChangedBy(event reflog.Event) bool {
	return slices.ContainsFunc(event.Changes, func(c reflog.Change) bool { return c.Ref == p.branch.Ref })
}

// start returns a position from which the log has all the changes made after the time.
func (p past) start() (reflog.Position, error) {
	oldest := p.view.OldestEvent()
	// since is when the log begins. It is unknown on a node that has had no entry since it was copied.
	since := p.view.PrunedUntil()
	if since.IsZero() {
		since = p.timeAfter(oldest)
	}
	if oldest > 0 && (since.IsZero() || since.After(p.when)) {
		return 0, p.unknown("this node's log does not go back that far")
	}
	early := p.when.Add(-maxDisorder)
	n := sort.Search(int(p.view.Head().Position-oldest), func(i int) bool {
		// A position within a jump is no place to start from, so the search goes on before it.
		next := p.timeAfter(oldest + reflog.Position(i))
		return next.IsZero() || next.After(early)
	})
	return oldest + reflog.Position(max(n-1, 0)), nil
}

// timeAfter returns the time of the event that follows a position, or zero if that cannot be read.
func (p past) timeAfter(position reflog.Position) time.Time {
	for event, err := range p.view.Events(position) {
		if err == nil {
			return event.Time
		}
		break
	}
	return time.Time{}
}

// checkReached fails unless the transaction's position includes every change that the branch had by the time.
func (p past) checkReached(ctx context.Context) error {
	settled, err := p.settle(ctx)
	if err != nil || settled.Head.Epoch == p.view.Head().Epoch && settled.Head.Position <= p.view.Head().Position {
		return err
	}
	view, err := p.repo.node.Read(ctx, repo.Need{MinPosition: settled.Head.Position, Kept: settled.Head.Position})
	if err != nil {
		return err
	}
	defer view.Release()
	behind := fmt.Errorf("%w: the transaction reads a position from before %s UTC", repo.ErrStale,
		p.when.UTC().Format(time.DateTime))
	for event, err := range view.Events(p.view.Head().Position) {
		if err != nil || jumps(event) || p.isChangedBy(event) && !event.Time.After(p.when) {
			return behind
		}
	}
	return nil
}

// settle learns where the entries up to the time end. The last answer serves for all the times that it covers.
func (p past) settle(ctx context.Context) (repo.Settled, error) {
	known := p.repo.settled.Load()
	if known != nil && known.Until >= p.when.UnixMicro() && known.Head.Epoch == p.view.Head().Epoch {
		return *known, nil
	}
	if p.when.After(time.Now()) {
		return repo.Settled{}, p.unknown("that time is in the future")
	}
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	settled, err := p.repo.node.Settle(ctx, p.when)
	if err != nil {
		return settled, fmt.Errorf("%w: changes from before %s UTC may still be under way: %s", repo.ErrStale,
			p.when.UTC().Format(time.DateTime), err.Error())
	}
	p.repo.settled.Store(&settled)
	return settled, nil
}

func (p past) isDateOf(ctx context.Context, addr chunk.Addr) bool {
	if addr.IsZero() {
		return false
	}
	// A read that fails for want of an upstream fails the statement: see watchedView.
	c, _ := p.oldCommit(ctx, addr)
	return c != nil && c.Committer.Time.Equal(p.when)
}

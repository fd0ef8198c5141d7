package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// change builds one proposal from one view. Every ref that it reads to decide goes into the proposal as an
// expectation, so the operation is the same as if it had all happened at its entry's position. The source of a
// merge is the exception: see mergeSource.
type change struct {
	*Tx
	proposal reflog.Proposal
	// queue, unless it is nil, has the same effect as the proposal, by way of the branch's queue.
	queue func() error
	// beforeSubmit, unless it is nil, adds to the proposal once it has its turns.
	beforeSubmit func() error
	// mayQueueNextTime says that after a conflict the change is likely to have such a way, and so needs no turn.
	mayQueueNextTime bool
}

// apply finishes a transaction without edits by submitting what decide asks for, and asks again if a ref has moved.
// It gives up rather than change a later incarnation of a ref that it first saw.
func (t *Tx) apply(ctx context.Context, database string, decide func(*change) error) error {
	t.finished = true
	defer t.releaseTurns()
	if err := t.StartWriting(); err != nil {
		return err
	}
	seen := make(map[string]reflog.State)
	mayReadLog, mayQueue := true, true
	return t.persist(ctx, func() error {
		c, err := t.newChange(ctx, database)
		if err != nil {
			return err
		}
		if err := decide(c); errors.Is(err, errReadAgain) {
			for _, u := range c.proposal.Updates {
				seen[u.Name] = cmp.Or(seen[u.Name], u.Expect)
			}
			t.forget()
			return tryAgain{}
		} else if errors.Is(err, errBeforeLog) && mayReadLog { // the node has that log now
			mayReadLog, mayQueue = false, false
			t.forget()
			return tryAgain{}
		} else if err != nil {
			return err
		}
		conflict, err := c.land(ctx, seen)
		if conflict == nil {
			return err
		}
		t.forget()
		queues := c.mayQueueNextTime && mayQueue
		if mayReadLog, mayQueue = false, false; queues {
			t.releaseTurns()
			return tryAgain{}
		}
		// A voter that had to take a turn for a follower's change would first give up those that it has.
		moved := movedBy(&c.proposal)
		return tryAgain(append(moved[:min(len(moved), maxHeldRefs/2)], conflict.Ref))
	})
}

func (t *Tx) newChange(ctx context.Context, database string) (*change, error) {
	name, err := t.Database(ctx, database)
	if err != nil {
		return nil, err
	}
	return &change{Tx: t, proposal: reflog.Proposal{Database: name}}, t.owner.HoldLocks(ctx)
}

// land sends the change, if it is one. It returns a conflict if another try may get past that.
func (c *change) land(ctx context.Context, seen map[string]reflog.State) (*reflog.ConflictError, error) {
	if err := defaultbranch.Keep(ctx, c.view, c.stage, &c.proposal); err != nil {
		return nil, err
	}
	if changes, err := c.checkIncarnations(seen); !changes || err != nil {
		return nil, err
	}
	err := c.send(ctx)
	if twin, taken := errors.AsType[*reflog.TwinError](err); taken {
		return nil, fmt.Errorf("a branch named '%s' %w, and Dolt could not tell '%s' from it", twin.Twin, ErrExists, twin.Name)
	} else if conflict, moved := conflictIn(err); moved {
		return conflict, nil
	}
	return nil, err
}

func (c *change) send(ctx context.Context) error {
	if c.queue != nil {
		return c.queue()
	}
	err := c.awaitTurns(ctx, &c.proposal)
	if err == nil && c.beforeSubmit != nil {
		err = c.beforeSubmit()
	}
	if on := c.reliance(nil); err == nil && len(on.refs) > 0 {
		err = on.bind(&c.proposal, c.view)
	}
	if err == nil {
		_, err = c.submit(ctx, &c.proposal)
	}
	return err
}

func (c *change) checkIncarnations(seen map[string]reflog.State) (changes bool, err error) {
	for _, u := range c.proposal.Updates {
		if u.Target == u.Expect.Target {
			continue
		}
		changes = true
		if first := seen[u.Name]; !first.Exists() {
			seen[u.Name] = u.Expect
		} else if u.Expect.Exists() && u.Expect.Incarnation != first.Incarnation {
			return false, &reflog.ConflictError{
				Ref: reflog.Ref{Database: c.proposal.Database, Name: u.Name}, Expected: first, Found: u.Expect,
			}
		}
	}
	return changes, nil
}

func (c *change) lookUp(name string) (reflog.LiveRef, error) { return c.ref(c.proposal.Database, name) }

// resolve finds a revision, and demands that the ref behind it stays where it is.
func (c *change) resolve(ctx context.Context, name Name) (Revision, error) {
	revision, err := c.Resolve(ctx, name)
	if err == nil && revision.Source.Exists() && c.indexOf(revision.Source.Name) < 0 {
		c.set(revision.Source, revision.Source.Target, false)
	}
	return revision, err
}

func (c *change) indexOf(name string) int {
	return slices.IndexFunc(c.proposal.Updates, func(u reflog.Update) bool { return u.Name == name })
}

// set points a ref at target, or deletes it if that is zero.
func (c *change) set(ref reflog.LiveRef, target chunk.Addr, force bool) {
	update := reflog.Update{Name: ref.Name, Expect: ref.State, Target: target, Force: force}
	if i := c.indexOf(ref.Name); i >= 0 {
		c.proposal.Updates[i] = update
	} else {
		c.proposal.Updates = append(c.proposal.Updates, update)
	}
}

// point creates or moves a branch. A move is forced unless it is a fast-forward.
func (c *change) point(ctx context.Context, branch reflog.LiveRef, to *commit.Commit) error {
	forward := true
	if branch.Exists() {
		var err error
		if forward, err = c.reaches(ctx, to, branch.Target); err != nil {
			return err
		}
	}
	c.set(branch, to.Addr, !forward)
	return nil
}

// reaches reports whether a commit is head or one of its ancestors.
func (c *change) reaches(ctx context.Context, head *commit.Commit, addr chunk.Addr) (bool, error) {
	if addr == head.Addr {
		return true, nil
	}
	ancestor, err := commit.Load(ctx, c.view, addr)
	if err != nil {
		return false, err
	}
	return commit.IsAncestor(ctx, c.History(), ancestor, head)
}

package vcs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A turn is only for fairness. A holder that may write the branch keeps it while it computes. One that may not, or that
// waits for data or a link, loses it by a deadline, and goes on without. Package uplink does the same to a follower that lags, or
// waits for its link or its disk. journal/a-turn-is-a-lease.md has the reasons.

const (
	leaseTime = 1500 * time.Millisecond
	// shortestWait tells a read that has waited for another node from one that has found its chunk here.
	shortestWait = time.Millisecond
	// slowestShipping is in bytes a second. A shipment that is faster is taken to be bound by packing, which is work.
	slowestShipping = 16 << 20
)

// leaseTurn takes the turn of a ref on a voter. The holders that may all lose it by a deadline wait in a lane: those of one user,
// follower or other voter. Only the first of a lane is in the branch's queue, so other writers do not wait out all deadlines.
func (t *Tx) leaseTurn(ctx context.Context, ref reflog.Ref) (turn heldTurn, err error) {
	mayWrite, leave := t.rights.On(ref) >= access.ReadWrite, func() {}
	if !mayWrite {
		leave, err = t.repo.enterLane(ctx, "user "+t.rights.Name, ref)
	} else if t.forFollower != "" {
		leave, err = t.repo.enterLane(ctx, "node "+t.forFollower, ref)
	} else if !t.repo.sequencer.Leading() {
		leave, err = t.repo.enterLane(ctx, "this voter", ref)
	}
	if err != nil {
		return heldTurn{}, err
	}
	if turn, err = t.repo.takeTurn(ctx, ref); err != nil {
		leave()
		return heldTurn{}, err
	}
	giveBack := turn.release
	turn.lapsed, turn.release = new(atomic.Bool), sync.OnceFunc(func() {
		giveBack()
		leave()
	})
	if !mayWrite {
		turn.lapseAfter(leaseTime) // which does nothing once the turn has ended
	}
	return turn, nil
}

func (r *Repo) enterLane(ctx context.Context, lane string, ref reflog.Ref) (leave func(), _ error) {
	q := r.lanes.join(reflog.Ref{Database: lane + "\x00" + ref.Database, Name: ref.Name})
	if err := q.take(ctx); err != nil {
		r.lanes.leave(q)
		return nil, err
	}
	return func() {
		q.pass()
		r.lanes.leave(q)
	}, nil
}

// lapseAfter is for a turn from leaseTurn.
func (turn heldTurn) lapseAfter(life time.Duration) *time.Timer {
	return time.AfterFunc(life, func() {
		turn.lapsed.Store(true)
		turn.release()
	})
}

// submitLeased is repo.Node's Submit. A big write loses its turns if it goes to the other voters too slowly. They keep its
// chunks, so the next try mostly has little to send. That one keeps its turns, or with slow disks it might never land.
func (t *Tx) submitLeased(ctx context.Context, p *reflog.Proposal) (reflog.Position, error) {
	if size := t.stage.size(); size > maxQueuedBytes && !t.losses.shippedSlowly {
		for _, turn := range t.turns {
			timer := turn.lapseAfter(leaseTime + time.Duration(size/slowestShipping)*time.Second)
			defer func() { t.losses.shippedSlowly = !timer.Stop() }()
		}
	}
	return t.repo.node.Submit(ctx, p, t.stage.Stage)
}

// allowance is how much longer a holder of turns may wait for data. It is safe for concurrent use.
type allowance struct {
	// giveBack ends the turns, and may be called again.
	giveBack func()

	mu   sync.Mutex
	left time.Duration
	// The waits up to chargedUntil have been taken from left. Several may overlap.
	chargedUntil time.Time
}

// wait is called before a read, and its result after. a may be nil.
func (a *allowance) wait() (done func()) {
	if a == nil {
		return func() {}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	began, timer := time.Now(), time.AfterFunc(max(a.left, shortestWait), a.giveBack)
	return func() {
		timer.Stop()
		a.mu.Lock()
		defer a.mu.Unlock()
		if now := time.Now(); now.Sub(began) >= shortestWait {
			a.left -= min(now.Sub(began), now.Sub(a.chargedUntil))
			a.chargedUntil = now
		}
	}
}

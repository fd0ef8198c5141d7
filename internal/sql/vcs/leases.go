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
// waits for data, loses it by a deadline, and goes on without. Package uplink does the same to a follower that lags, or
// waits for its link or its disk. journal/a-turn-is-a-lease.md has the reasons.

const (
	leaseTime = 1500 * time.Millisecond
	// shortestWait tells a read that has waited for another node from one that has found its chunk here.
	shortestWait = time.Millisecond
)

// leaseTurn takes the turn of a ref on a voter. The holders that may lose it by a deadline wait in lanes, one for each user or
// follower, from each of which only one is in the branch's queue. So other writers do not wait out all their deadlines.
func (t *Tx) leaseTurn(ctx context.Context, ref reflog.Ref) (heldTurn, error) {
	r, mayWrite, lane := t.repo, t.rights.On(ref) >= access.ReadWrite, "node "+t.forFollower
	if !mayWrite {
		lane = "user " + t.rights.Name
	} else if t.forFollower == "" {
		return r.takeTurn(ctx, ref)
	}
	q := r.lanes.join(reflog.Ref{Database: lane + "\x00" + ref.Database, Name: ref.Name})
	if err := q.take(ctx); err != nil {
		r.lanes.leave(q)
		return heldTurn{}, err
	}
	turn, err := r.takeTurn(ctx, ref)
	giveBack := turn.release
	turn.release = sync.OnceFunc(func() {
		if err == nil {
			giveBack()
		}
		q.pass()
		r.lanes.leave(q)
	})
	if err != nil {
		turn.release()
		return heldTurn{}, err
	} else if !mayWrite {
		turn = turn.lapsingAfter(leaseTime)
	}
	return turn, nil
}

// lapsingAfter needs a turn whose release may be called twice.
func (turn heldTurn) lapsingAfter(life time.Duration) heldTurn {
	release, lapsed := turn.release, new(atomic.Bool)
	timer := time.AfterFunc(life, func() {
		lapsed.Store(true)
		release()
	})
	turn.lapsed, turn.release = lapsed, func() {
		timer.Stop()
		release()
	}
	return turn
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

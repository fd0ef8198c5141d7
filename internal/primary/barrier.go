package primary

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// readPatience is long enough for an election or two.
const readPatience = 5 * time.Second

// round is the callers that share one of the core's read rounds.
type round struct {
	number uint64
	began  time.Time
	done   chan struct{}
	// position includes every write confirmed before the round began. It and the rest may be read once done is closed.
	position reflog.Position
	unsaved  consensus.Unsaved
	term     uint64
}

// rounds are the read rounds that the core has yet to confirm. A caller only ever joins a round that the core has not
// sent yet, so the majority that answers it does so after the call began.
type rounds struct {
	// join and confirm are also called with the core's lock held, which keeps them in the core's order.
	mu      sync.Mutex
	waiting []*round
	// proven is when the latest confirmed round began.
	proven time.Time
	// quickest is the shortest of the rounds of a term, of which so many were timed.
	term     uint64
	timed    int
	quickest time.Duration
	// overlapped is when a round last began without waiting for the one before it.
	overlapped time.Time
}

// The voters count as far apart once farRounds rounds of a term have all taken farRound or longer.
const (
	farRound  = 5 * time.Millisecond
	farRounds = 4
)

// overlapInterval bounds the rounds that a busy voter begins.
const overlapInterval = 2 * time.Millisecond

// distance is the time to hear from a majority, or zero if that is not known yet.
func (rs *rounds) distance() time.Duration {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.timed < farRounds {
		return 0
	}
	return rs.quickest
}

func (rs *rounds) areFar() bool { return rs.distance() >= farRound }

// mayOverlap spares a caller the wait for a round that is under way between distant voters.
func (rs *rounds) mayOverlap() bool {
	if !rs.areFar() {
		return false
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if time.Since(rs.overlapped) < overlapInterval {
		return false
	}
	rs.overlapped = time.Now()
	return true
}

func (rs *rounds) join(number uint64) *round {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	// Nobody waits any more for a round whose successor is this old.
	for len(rs.waiting) > 1 && time.Since(rs.waiting[1].began) > 2*readPatience {
		rs.waiting = rs.waiting[1:]
	}
	if n := len(rs.waiting); n == 0 || rs.waiting[n-1].number != number {
		rs.waiting = append(rs.waiting, &round{number: number, began: time.Now(), done: make(chan struct{})})
	}
	return rs.waiting[len(rs.waiting)-1]
}

// confirm ends the round with that number and all earlier ones, at the position that the voter has applied.
func (rs *rounds) confirm(number, term uint64, position reflog.Position, unsaved consensus.Unsaved) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for len(rs.waiting) > 0 && rs.waiting[0].number <= number {
		r := rs.waiting[0]
		r.position, r.unsaved, r.term = position, unsaved, term
		if term != rs.term {
			rs.term, rs.timed, rs.quickest = term, 0, math.MaxInt64
		}
		rs.timed, rs.quickest = rs.timed+1, min(rs.quickest, time.Since(r.began))
		rs.proven, rs.waiting = r.began, rs.waiting[1:]
		close(r.done)
	}
}

// briefRound is far longer than a round between near voters takes, if a majority is there.
const briefRound = 20 * time.Millisecond

// passesSoon waits for a round, and reports whether it was confirmed before it was briefRound old. Round zero has passed.
func (rs *rounds) passesSoon(number uint64) bool {
	rs.mu.Lock()
	var r *round
	if i := slices.IndexFunc(rs.waiting, func(r *round) bool { return r.number == number }); i >= 0 {
		r = rs.waiting[i]
	}
	rs.mu.Unlock()
	if r == nil {
		return true
	}
	select {
	case <-r.done:
		return true
	case <-time.After(briefRound - time.Since(r.began)):
		return false
	}
}

func (rs *rounds) provenAt() time.Time {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.proven
}

// areOverdue reports whether a round has gone unconfirmed for longer than a read waits. Only that shows that the voter is
// without a majority: one that knows no leader, or has no recent proof, may be a round trip away from both.
func (rs *rounds) areOverdue() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return len(rs.waiting) > 0 && time.Since(rs.waiting[0].began) >= readPatience
}

// barrier returns once all that was confirmed before the call is applied here. No clock is trusted: a leader
// hears from a majority every time.
func (v *seat) barrier(ctx context.Context) error {
	_, err := v.passRound(ctx)
	return err
}

func (v *seat) passRound(ctx context.Context) (*round, error) {
	r, err := v.beginRound()
	if err != nil {
		return nil, err
	}
	return r, v.awaitRound(ctx, r)
}

// checkCurrent is barrier for the voter's own use, and for what the hearing of the followers needs.
func (v *seat) checkCurrent(ctx context.Context) error {
	r, err := v.beginRound()
	if err != nil {
		return err
	}
	return v.await(ctx, r.done, readPatience)
}

func (v *seat) beginRound() (r *round, err error) {
	v.tell(func(core *consensus.Core) {
		// The round is listed first, because a lone voter confirms it at once.
		r = v.rounds.join(core.NextRound())
		core.Read(v.rounds.mayOverlap())
	})
	if r == nil {
		err = errStopping
	}
	return r, cmp.Or(v.refusal(), err)
}

func (v *seat) awaitRound(ctx context.Context, r *round) error {
	if err := v.await(ctx, r.done, readPatience); err != nil {
		return err
	}
	return v.awaitHearing(ctx)
}

func (v *seat) awaitHearing(ctx context.Context) error {
	if v.hasHeard() {
		return nil
	}
	return v.await(ctx, v.heard, v.hearingLeft()+readPatience)
}

func (v *seat) await(ctx context.Context, done <-chan struct{}, patience time.Duration) error {
	left := newCountdown(patience)
	defer left.Stop()
	for {
		select {
		case <-done:
			return v.refusal()
		case <-ctx.Done():
			return ctx.Err()
		case <-v.life.Done():
			return errStopping
		case <-left.C:
			if left.step() {
				return errors.New(v.standing().whyNotCurrent())
			}
		}
	}
}

// countdown measures patience in the time for which this process runs. After a pause, a plain timer would fire before the voter
// could do what is awaited. A ticker drops the ticks that it misses, so a pause of any length costs one step.
type countdown struct {
	*time.Ticker
	steps int
}

func newCountdown(patience time.Duration) countdown {
	const usualStep = 250 * time.Millisecond
	steps := max(1, patience/usualStep)
	return countdown{time.NewTicker(patience / steps), int(steps)}
}

// step is called for each tick.
func (c *countdown) step() (isOver bool) {
	c.steps--
	return c.steps <= 0
}

func (v *seat) hasHeard() bool { return parallel.IsClosed(v.heard) }

// hearingLeft is how much longer a sound group may have to wait for its followers. That is no sign of a fault.
func (v *seat) hearingLeft() time.Duration {
	if began := v.hearingBegan.Load(); began != nil {
		return max(0, hearingPatience-time.Since(*began))
	}
	return hearingPatience
}

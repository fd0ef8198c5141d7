package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// readPatience is long enough for an election or two.
const readPatience = 5 * time.Second

// round is the callers that share one of the core's read rounds.
type round struct {
	number uint64
	began  time.Time
	// position has all that was confirmed before the round began. It may be read once done is closed.
	position reflog.Position
	done     chan struct{}
}

// barrier returns once all that was confirmed before the call is applied here. No clock is trusted: a leader
// hears from a majority every time.
func (g *Group) barrier(ctx context.Context) error {
	r, err := g.beginRound()
	if err != nil {
		return err
	}
	return g.awaitRound(ctx, r)
}

// beginRound joins the next read round.
func (g *Group) beginRound() (r *round, err error) {
	err = errStopping
	g.tell(func() {
		if err = g.refusal(); err != nil {
			return
		}
		// The round is listed first, because a lone voter confirms it at once.
		if number, n := g.core.NextRound(), len(g.rounds); n == 0 || g.rounds[n-1].number != number {
			g.rounds = append(g.rounds, &round{number: number, began: time.Now(), done: make(chan struct{})})
		}
		r = g.rounds[len(g.rounds)-1]
		g.core.Read()
	})
	return r, err
}

func (g *Group) awaitRound(ctx context.Context, r *round) error {
	patience := time.NewTimer(readPatience)
	defer patience.Stop()
	select {
	case <-r.done:
	case <-ctx.Done():
		return ctx.Err()
	case <-g.life.Done():
		return errStopping
	case <-patience.C:
		g.mu.Lock()
		defer g.mu.Unlock()
		return errors.New(g.whyNotCurrent())
	}
	if halted := g.machine.state.Load().halted; halted != "" {
		return errors.New(halted)
	}
	return nil
}

// confirm implements consensus.Host.Confirm.
func (g *Group) confirm(number uint64) {
	for len(g.rounds) > 0 && g.rounds[0].number <= number {
		g.provenAt, g.rounds[0].position = g.rounds[0].began, g.store.Head().Position
		close(g.rounds[0].done)
		g.rounds = g.rounds[1:]
	}
}

// expireRounds forgets the rounds that nobody waits for any more. The caller holds mu.
func (g *Group) expireRounds() {
	for len(g.rounds) > 1 && time.Since(g.rounds[1].began) > 2*readPatience {
		g.rounds = g.rounds[1:]
	}
}

// Read implements repo.Node. While the voter has a majority, every read is of the latest position.
func (g *Group) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.MaxStaleness > 0 && g.isCutOff() && g.meets(need, need.MaxStaleness) {
		return g.store.View(), nil
	}
	if err := g.barrier(ctx); err != nil {
		err = fmt.Errorf("%w: %w", repo.ErrStale, err)
		switch {
		case g.meets(need, need.MaxStaleness):
			return g.store.View(), nil
		case g.meets(need, need.MaxOutdated):
			return repo.Outdate(g.store.View(), err), nil
		}
		return nil, err
	}
	if need.MinPosition > 0 {
		if err := g.awaitPosition(ctx, need.MinPosition); err != nil {
			return nil, err
		}
	}
	return g.store.View(), nil
}

func (g *Group) isCutOff() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.current()
}

// meets reports whether the voter can answer by itself, within a bound on staleness. It applies only what a majority
// confirmed, so it shows a true earlier state, which had all that was confirmed before its last barrier began.
func (g *Group) meets(need repo.Need, bound time.Duration) bool {
	if bound == 0 || need.Latest || need.MinPosition > g.store.Head().Position {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	// The monotonic clock stands still while the machine is suspended, and the wall clock may be set back.
	age := max(time.Since(g.provenAt), time.Since(g.provenAt.Round(0)))
	return !g.provenAt.IsZero() && age <= bound && g.refusal() == nil && g.life.Err() == nil
}

func (g *Group) awaitPosition(ctx context.Context, position reflog.Position) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	if g.store.Await(ctx, position) != nil {
		return fmt.Errorf("%w: the log ends at position %d, and the read needs %d", repo.ErrStale, g.store.Head().Position, position)
	}
	return nil
}

// Prove returns a head that the group had at some moment after the call began.
func (g *Group) Prove(ctx context.Context) (reflog.Mark, error) {
	if err := g.barrier(ctx); err != nil {
		return reflog.Mark{}, err
	}
	return g.store.Head().Mark, nil
}

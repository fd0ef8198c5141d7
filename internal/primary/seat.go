package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// seat is the voter's place in Raft: the core, and those who wait for it. Every other part of the voter builds on it.
type seat struct {
	*surroundings
	machine  *machine.Machine
	rounds   rounds
	troubles troubles
	// heard is closed once the followers have had their chance to contradict a group that has just started. Until then
	// waiting says for whom, if that may take longer than hearingPatience.
	heard        chan struct{}
	waiting      atomic.Pointer[string]
	hearingBegan atomic.Pointer[time.Time]
	// stuck is the last write for which a read has waited in vain.
	stuck atomic.Pointer[consensus.Point]
	// halted is set as soon as this voter has a reason to stop, which the group may not have committed yet.
	halted atomic.Pointer[string]
	onHalt func()
	// applied is raised when the core has heard that the machine has moved on, and changed when place is another, or a link
	// has broken or mended.
	applied, changed parallel.Signal

	// mu guards the core, and what must change in step with it. Nothing under it waits for the store or the network,
	// since a read of a chunk may become a repair, which needs the voter.
	mu      sync.Mutex
	core    *consensus.Core
	waiters map[consensus.ID]chan<- machine.Outcome
	place   place
	// afterwards is what tell runs once it has let go of mu.
	afterwards []func()
}

// place is the part of a standing that seldom changes.
type place struct {
	term            uint64
	leader          string
	members         []consensus.Member
	cut             []string
	proven, hasLeft bool
	isStuck         bool
}

func (p place) equal(q place) bool {
	return p.term == q.term && p.leader == q.leader && p.proven == q.proven && p.hasLeft == q.hasLeft && p.isStuck == q.isStuck &&
		slices.Equal(p.members, q.members) && slices.Equal(p.cut, q.cut)
}

// tell runs f with mu held, unless the group has ended. Raft panics when it finds that its rules were broken, and
// is of no use afterwards; that ends the group with an error.
func (v *seat) tell(f func(*consensus.Core)) {
	v.mu.Lock()
	defer v.unlock()
	defer func() {
		if reason := recover(); reason != nil {
			v.end(fmt.Errorf("the voter's Raft state is inconsistent: %v", reason))
		}
	}()
	if v.life.Err() != nil {
		return
	}
	f(v.core)
	s := v.standingOf(v.core.Status())
	if now := (place{s.Term, s.Leader, s.Members, s.Cut, s.proven, v.core.HasLeft(), s.isStuck}); !now.equal(v.place) {
		v.place = now
		v.changed.Raise()
	}
}

func (v *seat) unlock() {
	due := v.afterwards
	v.afterwards = nil
	v.mu.Unlock()
	for _, work := range due {
		work()
	}
}

// until waits for a condition on the voter's place or its links, and reports whether that came before ctx or the voter ended.
func (v *seat) until(ctx context.Context, holds func(standing) bool) bool {
	for {
		changed := v.changed.Next()
		if holds(v.standing()) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		case <-v.life.Done():
			return false
		}
	}
}

// endingWhen returns a context that ends when until would return, but lasts at least so long.
func (v *seat) endingWhen(
	ctx context.Context, atLeast time.Duration, holds func(standing) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		if parallel.Sleep(ctx, atLeast) {
			v.until(ctx, holds)
		}
	}()
	return ctx, cancel
}

func (v *seat) roster() *roster.Roster { return v.machine.State().Roster }

func (v *seat) decided() decision.Record { return v.machine.State().Decided }

func (v *seat) order(ctx context.Context, o command.Order) machine.Outcome {
	data, err := o.Encode()
	if err != nil {
		return machine.Outcome{Err: err}
	}
	return v.execute(ctx, len(data), func(core *consensus.Core, _ consensus.ID) { core.Submit(data) })
}

// execute has submit, which runs with the lock, give the core one command of some size, and waits for its outcome.
func (v *seat) execute(ctx context.Context, size int, submit func(*consensus.Core, consensus.ID)) machine.Outcome {
	if err := ctx.Err(); err != nil {
		return machine.Outcome{Err: fmt.Errorf("%w: %w", repo.ErrUnavailable, err)}
	}
	result, refusal := make(chan machine.Outcome, 1), errStopping
	var id consensus.ID
	v.tell(func(core *consensus.Core) {
		refusal = cmp.Or(v.refusal(), v.displaced())
		if refusal == nil && len(v.waiters) >= maxWaiters {
			refusal = fmt.Errorf("%d writes are under way on %s, which is the limit", maxWaiters, v.name)
		}
		if refusal == nil {
			id = core.NextID()
			v.waiters[id] = result
			submit(core, id)
		}
	})
	if refusal != nil {
		return machine.Outcome{Err: fmt.Errorf("%w: %w", repo.ErrUnavailable, refusal)}
	}
	patience := time.NewTimer(writePatience + time.Duration(size/patienceBytes)*time.Second)
	defer patience.Stop()
	var cause error
	select {
	case o := <-result:
		return o
	case <-ctx.Done():
		cause = ctx.Err()
	case <-v.life.Done():
		cause = errStopping
	case <-patience.C:
	}
	v.giveUp(id, cause)
	return <-result
}

// giveUp ends a command, unless its outcome has just come.
func (v *seat) giveUp(id consensus.ID, cause error) {
	if s := v.standing(); cause == nil && s.current {
		cause = errors.New("the leader has not committed it in time")
	} else if cause == nil {
		cause = errors.New(s.whyNotCurrent())
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	class := repo.ErrUnavailable
	if v.core.Abandon(id) {
		class = repo.ErrUnknownOutcome
	}
	v.settle(id, machine.Outcome{Err: fmt.Errorf("%w: %w", class, cause)})
}

// settle wakes whoever waits for a command. The caller holds mu.
func (v *seat) settle(id consensus.ID, o machine.Outcome) {
	if result, ok := v.waiters[id]; ok {
		delete(v.waiters, id)
		result <- o
	}
}

package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// Counters implements repo.Node.
func (g *Group) Counters() repo.Counters { return counters{g.seat} }

type counters struct{ seat *seat }

func (c counters) Counter(name repo.CounterName) repo.Counter {
	return c.seat.machine.state.Load().counters.Counter(name)
}

func (c counters) Reserve(ctx context.Context, r repo.Reservation) (uint64, repo.Counter, error) {
	o := c.seat.order(ctx, order{Reserve: &r})
	return o.start, o.counter, harmless(o.err)
}

func (c counters) DropCounter(ctx context.Context, old repo.Counter) error {
	return harmless(c.seat.order(ctx, order{DropCounter: &old}).err)
}

// harmless turns an unknown outcome into an error that the client may retry, as a counter's command changes no data.
func harmless(err error) error {
	if errors.Is(err, repo.ErrUnknownOutcome) {
		return fmt.Errorf("%w: it did not answer a request about AUTO_INCREMENT values", repo.ErrUnavailable)
	}
	return err
}

// reserve uses the index of its Raft entry as the counter's era. Indexes are reused only in a new group, where every
// voter starts afresh.
func (s *step) reserve(r repo.Reservation) {
	s.counters, s.outcome.start = s.counters.Reserve(r, s.checkpoint.Applied.Index)
	s.outcome.counter, s.countersChanged = s.counters.Counter(r.CounterName), true
}

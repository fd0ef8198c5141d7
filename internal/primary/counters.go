package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// Counters implements repo.Node.
func (g *Group) Counters() repo.Counters { return counters{g.seat} }

type counters struct{ seat *seat }

func (c counters) Counter(name repo.CounterName) repo.Counter {
	return c.seat.machine.State().Counters.Counter(name)
}

func (c counters) Reserve(ctx context.Context, r repo.Reservation) (uint64, repo.Counter, error) {
	o := c.seat.order(ctx, command.Order{Reserve: &r})
	return o.Start, o.Counter, harmless(o.Err)
}

func (c counters) DropCounter(ctx context.Context, old repo.Counter) error {
	return harmless(c.seat.order(ctx, command.Order{DropCounter: &old}).Err)
}

// harmless turns an unknown outcome into an error that the client may retry, as a counter's command changes no data.
func harmless(err error) error {
	if errors.Is(err, repo.ErrUnknownOutcome) {
		return fmt.Errorf("%w: it did not answer a request about AUTO_INCREMENT values", repo.ErrUnavailable)
	}
	return err
}

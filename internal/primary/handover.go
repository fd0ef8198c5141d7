package primary

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// HandOver makes a voter the leader, and returns once a majority follows it. Writes wait for a round trip or two
// meanwhile.
func (g *Group) HandOver(ctx context.Context, heir string) error {
	if err := roster.CheckName(heir); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	if g.seat.standing().Leader == heir { // that may be a reign whose end this voter has yet to hear of
		if err := g.seat.barrier(ctx); err != nil {
			return fmt.Errorf("cannot tell whether %s leads: %w", heir, err)
		}
	}
	if err := g.urgeHandOver(ctx, heir); err != nil {
		return err
	}
	if err := g.seat.barrier(ctx); err != nil {
		return fmt.Errorf("%s took the lead, but no majority has confirmed that: %w", heir, err)
	}
	if g.seat.standing().Leader != heir {
		return fmt.Errorf("%s took the lead, and lost it again", heir)
	}
	return nil
}

// urgeHandOver asks only until the heir has led once. Otherwise two requests would pass the lead to and fro.
func (g *Group) urgeHandOver(ctx context.Context, heir string) error {
	for ctx.Err() == nil {
		err := errStopping
		g.seat.tell(func(core *consensus.Core) { err = core.HandOver(heir) })
		if err = cmp.Or(err, g.life.Err()); err != nil {
			return err
		}
		round, cancel := context.WithTimeout(ctx, retryInterval)
		led := g.seat.until(round, func(s standing) bool { return s.Leader == heir })
		cancel()
		if led {
			return nil
		}
	}
	return fmt.Errorf("%s has not taken the lead: it must be in touch with a majority, have caught up and "+
		"have room on its disk. See its status", heir)
}

// stepDownPatience allows for a few round trips between regions. After that an election is as quick.
const stepDownPatience = time.Second

// StepDown gives the lead away, if this voter has it and another is fit, so that its stop needs no election.
func (g *Group) StepDown() {
	ctx, cancel := context.WithTimeout(g.life, stepDownPatience)
	defer cancel()
	var heir string
	g.seat.tell(func(core *consensus.Core) { heir = core.Abdicate() })
	if heir != "" {
		g.seat.until(ctx, func(s standing) bool { return s.Leader == heir || g.links.isDown(heir) })
	}
}

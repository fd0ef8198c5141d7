package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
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
	for {
		if g.seat.standing().Leader == heir && g.seat.barrier(ctx) == nil && g.seat.standing().Leader == heir {
			return nil
		}
		err := errStopping
		g.seat.tell(func(core *consensus.Core) { err = core.HandOver(heir) })
		if err != nil {
			return err
		}
		if !parallel.Sleep(ctx, retryInterval) {
			return fmt.Errorf("%s has not taken the lead: it must be in touch with a majority, have caught up and "+
				"have room on its disk. See its status", heir)
		}
	}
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

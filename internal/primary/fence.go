package primary

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const fencePoll = 5 * time.Millisecond

// Fence implements repo.Sequencer. A command tells the leader the oldest that its origin still waits for, and the leader
// takes none before that. So once one that was sent with nothing older pending is applied, so is every earlier command
// that ever will be.
func (g sequencer) Fence(ctx context.Context) error {
	for next := g.nextSeq(); g.waitsBefore(next); {
		if !parallel.Sleep(ctx, fencePoll) {
			return ctx.Err()
		}
	}
	return g.orderNothing(ctx)
}

// orderNothing drops a counter that no table has, which every release knows how to do.
func (g *Group) orderNothing(ctx context.Context) error {
	return g.order(ctx, order{DropCounter: &repo.Counter{}}).err
}

func (g *Group) nextSeq() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.core.NextID().Seq
}

func (g *Group) waitsBefore(seq uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id := range g.waiters {
		if id.Seq < seq {
			return true
		}
	}
	return false
}

package primary

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// A voter answers nothing while it waits for the chunks of a committed write. It asks the leader first, whose link may be
// narrow and yet look sound, since chunks yield to Raft's messages. So all voters that have applied the write take turns
// as its donor. One that brings more than the one before it keeps its turn, but only maxTurnsInARow times: links change.
const (
	donorTurn      = time.Second
	maxTurnsInARow = 8
)

// donors chooses the voters from which the writes of one job get their chunks.
type donors struct {
	*supply
	// last had the turn when the last fetch ended.
	last string
}

// inOrder lists the voters to ask for the write at an index. The one that completed the last fetch is likely quick.
func (d *donors) inOrder(index uint64) []string {
	names := d.seat.standing().inDirectReach()
	if i := slices.Index(names, d.last); i > 0 && slices.Contains(d.having(index), d.last) {
		names[0], names[i] = names[i], names[0]
	}
	return names
}

// having lists the voters in direct reach that have the write at an index: the leader, and those that have applied it.
func (d *donors) having(index uint64) []string {
	var applied []string
	d.seat.tell(func(core *consensus.Core) { applied = core.HaveApplied(index) })
	s := d.seat.standing()
	return slices.DeleteFunc(s.inDirectReach(), func(name string) bool {
		return name != s.Leader && !slices.Contains(applied, name)
	})
}

// fetch gets the chunks of a write, beginning at one voter.
func (d *donors) fetch(ctx context.Context, first string, e consensus.Committed) (*store.Lease, error) {
	var turns sync.WaitGroup
	defer turns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turns.Go(func() { d.last = d.takeTurns(ctx, first, e) })
	return d.supply.fetch(ctx, first, e.Command, true)
}

// takeTurns returns when ctx ends, with the voter whose turn it was.
func (d *donors) takeTurns(ctx context.Context, donor string, e consensus.Committed) string {
	w, err := command.DecodeWrite(e.Data)
	if err != nil {
		return donor
	}
	contents, _ := d.prepared.unpack(ctx, w) // it names the shipments even if it lacks the bases of deltas
	cargo := transfer.Cargo{Shipments: contents.Shipments, Roots: slices.Concat(w.Targets(), w.OldTargets(), w.External)}
	var toBeat int64
	for turns := 1; ; turns++ {
		before := d.transfer.Steer(cargo, d.links.address(donor))
		if !parallel.Sleep(ctx, donorTurn) {
			return donor
		}
		brought := d.transfer.Steer(cargo, d.links.address(donor)) - before
		if toBeat > 0 && brought > toBeat && turns < maxTurnsInARow {
			continue
		}
		if names := d.having(e.Index); len(names) > 0 {
			donor, toBeat, turns = names[(slices.Index(names, donor)+1)%len(names)], max(brought, 1), 0
		}
	}
}

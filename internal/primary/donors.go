package primary

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/peer"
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
	ctx, cancel := context.WithCancel(ctx)
	byHash := &sidePull{done: cancel, stop: func() {}}
	byHash.running.Go(func() { d.last = d.takeTurnsFor(ctx, first, e, byHash) })
	lease, err := d.supply.fetch(ctx, first, e.Command, true)
	cancel()
	if byHash.running.Wait(); byHash.lease == nil {
		return lease, err
	}
	lease.Release()
	return byHash.lease, nil
}

// sidePull loads a commit by hash beside its shipment, from a donor that has lost that, as in a restart. It cannot use the
// shipment's deltas, so it goes on only if its first turn has brought sideGain times as much as the turn before.
type sidePull struct {
	running sync.WaitGroup
	// stop ends the pull, and done the whole fetch.
	stop, done context.CancelFunc
	hasBegun   bool
	// lease is set if it has brought all.
	lease *store.Lease
}

const sideGain = 8

func (p *sidePull) begin(ctx context.Context, pull func(context.Context) (*store.Lease, error)) {
	ctx, p.stop = context.WithCancel(ctx)
	p.hasBegun = true
	p.running.Go(func() {
		if lease, err := pull(ctx); err == nil { // the shipment is still on its way otherwise
			p.lease = lease
			p.done()
		}
	})
}

// takeTurnsFor is takeTurns for a committed write.
func (d *donors) takeTurnsFor(ctx context.Context, donor string, e consensus.Committed, byHash *sidePull) string {
	w, err := command.DecodeWrite(e.Data)
	if err != nil {
		return donor
	}
	contents, _ := d.prepared.unpack(ctx, w) // it names the shipments even if it lacks the bases of deltas
	cargo := transfer.Cargo{Shipments: contents.Shipments, Roots: slices.Concat(w.Targets(), w.OldTargets(), w.External)}
	return takeTurns(ctx, donor, func() []string { return d.having(e.Index) }, func(from string) int64 {
		brought := d.takeTurn(ctx, cargo, from)
		if byHash.hasBegun || ctx.Err() != nil || !d.transfer.IsGoneAt(cargo, d.links.address(from)) {
			return brought
		}
		byHash.begin(ctx, func(ctx context.Context) (*store.Lease, error) {
			return d.pull(ctx, from, append(w.Targets(), w.OldTargets()...), contents.Chunks)
		})
		without := brought
		if brought = d.takeTurn(ctx, cargo, from); brought < sideGain*without {
			byHash.stop()
		}
		return brought
	})
}

func (sp *supply) takeTurn(ctx context.Context, cargo transfer.Cargo, donor string) (brought int64) {
	before := sp.transfer.Steer(cargo, sp.links.address(donor))
	if !parallel.Sleep(ctx, donorTurn) {
		return 0
	}
	return sp.transfer.Steer(cargo, sp.links.address(donor)) - before
}

// takeTurns returns when ctx ends, with the voter whose turn it was.
func takeTurns(ctx context.Context, donor string, having func() []string, takeTurn func(donor string) int64) string {
	var toBeat int64
	for turns := 1; ; turns++ {
		brought := takeTurn(donor)
		if ctx.Err() != nil {
			return donor
		}
		if toBeat > 0 && brought > toBeat && turns < maxTurnsInARow {
			continue
		}
		if names := having(); len(names) > 0 {
			donor, toBeat, turns = names[(slices.Index(names, donor)+1)%len(names)], max(brought, 1), 0
		}
	}
}

// offerDonors tells the leader once another voter has had a shipment for a while. A proposal waits for the leader's copy, and the
// leader's link to this voter may be the narrow one.
func (sp *supply) offerDonors(ctx context.Context, notice bundle.Notice, donor string) {
	if !parallel.Sleep(ctx, 2*donorTurn) {
		return
	}
	if leader := sp.seat.standing().Leader; leader != "" && leader != sp.name && leader != donor {
		_ = sp.request(ctx, leader, leader, wanted{Shipment: &notice, IsTaken: true}) // the copy goes on without it
	}
}

// serveDonor lets all voters take turns as the donor of a shipment, until its maker hangs up. What one lacks still comes from the maker.
func (sp *supply) serveDonor(ctx context.Context, conn *peer.Conn, w wanted) {
	ctx, cancel := context.WithCancel(ctx)
	var turns sync.WaitGroup
	turns.Go(func() {
		cargo := transfer.Cargo{Shipments: []bundle.Reference{w.Shipment.Reference}}
		having := func() []string { return sp.seat.standing().inDirectReach() }
		takeTurns(ctx, conn.Peer.Name, having, func(donor string) int64 { return sp.takeTurn(ctx, cargo, donor) })
	})
	_, _, _ = conn.Receive() // only the end of the connection comes
	cancel()
	turns.Wait()
}

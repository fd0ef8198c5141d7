package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A voter asks another to have all that some roots reach, before the Raft log has to wait for that. The other takes the
// chunks from the voter that has dialled it, answers when they are durable, and keeps them until the connection ends.
var supplyService = peer.Service{
	Name: "supply", Servers: peer.Voters, Callers: peer.Voters, Refusals: []error{errNoShipment},
}

// errNoShipment is the answer of a voter that may still load the commit by hash.
var errNoShipment = errors.New("cannot take the shipment")

// errBrokeOff ends a request that had reached its voter.
var errBrokeOff = errors.New("the copy broke off")

const (
	kindWanted peer.Kind = iota + 1 // a wanted
	kindTaken
)

// wanted names the roots. Shipment or Roots is set.
type wanted struct {
	// Shipment may still be being packed. Its roots come at its end.
	Shipment *bundle.Notice `cbor:",omitempty"`
	Roots    []chunk.Addr   `cbor:",omitempty"`
	// IsTaken says that another voter has the Shipment, which was asked for before. Such a request gets no answer.
	IsTaken bool `cbor:",omitempty"`
}

const (
	maxSupplyTime = 24 * time.Hour
	// supplyGrace keeps a voter's copy after the origin has let go, since the entry may still be on its way.
	supplyGrace = 2 * time.Second
)

// supply moves the chunks of writes between the voters, in both directions.
type supply struct {
	*surroundings
	prepared *preparedWrites
	rooms    *room.Watch
	seat     *seat
	links    *links
	routing  *routing

	// pulls maps each commit that is being pulled to its latest *runningPull.
	pulls sync.Map
}

// request returns once a voter, reached by way of another or of itself, has taken what is wanted. It keeps that until ctx ends.
func (sp *supply) request(ctx context.Context, way, name string, w wanted) error {
	conn, err := sp.links.dialByWayOf(ctx, way, name, supplyService)
	if err != nil {
		return err
	}
	conn.Patience = maxSupplyTime
	if err = peer.SendValue(conn, kindWanted, w); err == nil {
		_, _, err = conn.Receive()
	}
	if err != nil {
		conn.Close()
		return fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return nil
}

// requestRoots has a voter pull some roots. Chunks take no detour, so one that is out of reach pulls them from the
// next voter towards the leader, once that has them.
func (sp *supply) requestRoots(ctx context.Context, name string, roots []chunk.Addr) error {
	way, takers := name, []string{name}
	if now := sp.seat.standing(); now.needsLeaderToReach(name, sp.links.isDown) {
		way, takers = now.towardsLeader(), []string{now.towardsLeader(), name}
	}
	for some := range slices.Chunk(roots, repo.MaxSpread) {
		for _, taker := range takers {
			if err := sp.request(ctx, way, taker, wanted{Roots: some}); err != nil {
				return err
			}
		}
	}
	return nil
}

// spread returns once a majority has some roots, or is not likely to. A write may build on chunks that only its own voter
// has: the remains of an earlier try, or of a branch that the others have already collected.
func (sp *supply) spread(ctx context.Context, roots []chunk.Addr) error {
	others := sp.askVoters(func(ctx context.Context, name string) error { return sp.requestRoots(ctx, name, roots) })
	defer others.dismiss()
	// Nobody knows how much there is to pull, so the wait lasts for as long as the group works.
	working, cancel := sp.seat.endingWhen(ctx, currentFor, func(s standing) bool { return !s.proven })
	defer cancel()
	return others.awaitMajority(working, maxSupplyTime)
}

// offer asks the other voters to take a shipment. One that cannot, as when it has too many under way, pulls the roots by
// hash once admitted is closed.
func (sp *supply) offer(notice bundle.Notice, roots []chunk.Addr, admitted <-chan struct{}) *askedVoters {
	var firstTaker sync.Once
	return sp.askVoters(func(ctx context.Context, name string) error {
		if !sp.seat.standing().needsLeaderToReach(name, sp.links.isDown) {
			err := sp.request(ctx, name, name, wanted{Shipment: &notice})
			if err == nil {
				firstTaker.Do(func() { go sp.offerDonors(ctx, notice, name) })
			}
			if !errors.Is(err, errNoShipment) {
				return err
			}
		}
		if err := parallel.Await(ctx, admitted); err != nil {
			return err
		}
		return sp.requestRoots(ctx, name, roots)
	})
}

func (sp *supply) serveSupply(ctx context.Context, conn *peer.Conn) error {
	conn.Patience = maxSupplyTime
	w, err := peer.ReceiveValue[wanted](conn, kindWanted)
	if err != nil {
		return err
	}
	if w.Shipment != nil && w.IsTaken {
		sp.serveDonor(ctx, conn, w)
		return nil
	}
	retract := func() {}
	if w.Shipment != nil {
		shipment := sp.transfer.Receive(*w.Shipment, sp.links.address(conn.Peer.Name))
		if shipment == nil {
			return fmt.Errorf("%s %w: it has too many under way", sp.name, errNoShipment)
		}
		defer shipment.Release()
		retract = sp.routing.announce(*w.Shipment)
		defer retract()
		if err := parallel.Await(ctx, shipment.Unloaded()); err != nil {
			return err
		}
		if w.Roots, err = shipment.Roots(); isDiskFull(err) {
			return err
		} else if err != nil {
			return fmt.Errorf("%s %w: %w", sp.name, errNoShipment, err)
		}
	}
	lease, err := sp.pull(ctx, conn.Peer.Name, w.Roots, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	if conn.Send(kindTaken) == nil {
		_, _, _ = conn.Receive() // only the end of the connection comes
	}
	retract()
	parallel.Sleep(ctx, supplyGrace)
	return nil
}

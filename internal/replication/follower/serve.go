package follower

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// sendWindow is the bytes of records read for one follower at a time. The socket's buffer is the only other queue.
	sendWindow = 256 << 10
	// followerPatience is how long a follower may neither speak nor read. One that follows another upstream says nothing,
	// so it pings.
	followerPatience = 5 * time.Minute
)

// Serve offers st to followers on server, bulk transfers included, and shuts forgotten nodes out of all its services.
func Serve(server *peer.Server, st *store.Store, exchange *transfer.Exchange, source Source) {
	shutOutForgotten(server, source)
	exchange.Serve(server)
	server.Handle(followService, func(ctx context.Context, conn *peer.Conn) error {
		conn.Patience = followerPatience
		f := &sender{
			conn: conn, began: time.Now(), store: st, source: source,
			downstream: protocol.Downstream{Name: conn.Peer.Name, Role: conn.Peer.Role},
			budget:     rate.NewLimiter(protocol.SmallRate, protocol.SmallBurst),
			moved:      make(chan struct{}, 1),
		}
		return f.run(ctx)
	})
	joinMethod.Handle(server, func(ctx context.Context, caller peer.Identity, call upward[protocol.Join]) (uint64, error) {
		join := call.Request
		if err := protocol.MaySpeakFor(caller.Name, caller.Role, join.Name); err != nil {
			return 0, err
		}
		if join.Role == status.Primary || join.Name == caller.Name && join.Role != caller.Role {
			return 0, fmt.Errorf("%s may not join %q as a %s", caller.Name, join.Name, join.Role)
		}
		return source.Join(withHops(ctx, call.Hops), join)
	})
	clusterMethod.Handle(server, func(ctx context.Context, _ peer.Identity, call upward[struct{}]) (status.Cluster, error) {
		return source.Cluster(withHops(ctx, call.Hops))
	})
}

// Share is Serve for a replica, which serves only chunks, and only to other replicas.
func Share(server *peer.Server, exchange *transfer.Exchange, source Source) {
	shutOutForgotten(server, source)
	exchange.ServeSiblings(server)
}

func shutOutForgotten(server *peer.Server, source Source) {
	server.Admit = func(caller peer.Identity) error {
		route, _ := source.Route()
		return admit(route, caller)
	}
}

func admit(route protocol.Route, caller peer.Identity) error {
	if route.Rules.Forgets(caller.Name) {
		return fmt.Errorf("%s: %w", caller.Name, protocol.ErrForgotten)
	}
	return nil
}

// sender serves one link.
type sender struct {
	conn   *peer.Conn
	store  *store.Store
	source Source
	began  time.Time
	// moved wakes the sender when the subscription changes.
	moved chan struct{}
	// budget limits the small entries that race, and unsent is the latest entry that was left out of the race.
	budget *rate.Limiter
	unsent reflog.Position

	mu         sync.Mutex
	downstream protocol.Downstream
}

func (f *sender) now() time.Duration { return time.Since(f.began) + 1 }

func (f *sender) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.receive(ctx) })
	group.Go(func() error {
		// Closing stops the receiver. A follower that was refused hears why when it dials again.
		defer f.conn.Close()
		return f.send(ctx)
	})
	return group.Wait()
}

func (f *sender) receive(ctx context.Context) error {
	var provers errgroup.Group
	provers.SetLimit(2 * protocol.MaxAsks)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		f.conn.Close()
		_ = provers.Wait() // a proof that fails is asked for again
	}()
	for {
		m, err := peer.ReceiveValue[protocol.Up](f.conn, kindUp)
		if err != nil {
			return err
		}
		f.mu.Lock()
		err = f.downstream.Receive(f.now(), m)
		f.mu.Unlock()
		if err != nil {
			return err
		}
		if m.Subscription != 0 {
			select {
			case f.moved <- struct{}{}:
			default:
			}
		}
		if len(m.Reports) > 0 {
			f.source.Report(m.Reports)
		}
		if m.Ask != nil {
			provers.TryGo(func() error { return f.prove(ctx, *m.Ask) })
		}
	}
}

func (f *sender) prove(ctx context.Context, ask protocol.Ask) error {
	head, err := f.source.Prove(ctx)
	if err != nil {
		return err
	}
	return peer.SendValue(f.conn, kindProof, protocol.Proof{Ask: ask, Head: head})
}

// send pushes entries as they are applied, and offers in between.
func (f *sender) send(ctx context.Context) error {
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	// spacing holds back news of entries from a follower that takes them from elsewhere, and is busy with them just now.
	var spacing <-chan time.Time
	var routeChanged <-chan struct{}
	var offered protocol.Offer
	for offerDue := true; ; {
		changed := f.store.Changed()
		wants, more, err := f.sendRecords()
		if err != nil {
			return err
		}
		if offerDue || f.store.Oldest() < offered.Oldest {
			earlierRoute := routeChanged
			if offered, routeChanged, err = f.offer(); err != nil {
				return err
			}
			heartbeat.Reset(untilHeartbeat(routeChanged != earlierRoute))
		}
		if wants == protocol.NoEntries {
			f.unsent = f.store.Head().Position
		}
		if spacing == nil && f.unsent > offered.Head.Position {
			spacing = time.After(protocol.OfferSpacing)
		}
		switch {
		case more:
			changed = alreadyClosed
		case spacing != nil && wants == protocol.NoEntries:
			changed = nil
		}
		select {
		case <-changed:
			offerDue = false
		case <-spacing:
			offerDue, spacing = true, nil
		case <-f.moved:
			offerDue = true
		case <-routeChanged:
			offerDue = true
		case <-heartbeat.C:
			offerDue = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// untilHeartbeat draws lots after a new route, which all followers are sent at one moment. Their heartbeats, and the
// reports and asks that answer those, would otherwise stay in step, and each such rush would hold up the entries in it.
func untilHeartbeat(rerouted bool) time.Duration {
	if rerouted {
		return protocol.HeartbeatInterval - rand.N(protocol.HeartbeatInterval-protocol.OfferSpacing)
	}
	return protocol.HeartbeatInterval
}

// sendRecords sends one window of what the follower is owed.
func (f *sender) sendRecords() (wants protocol.Entries, more bool, err error) {
	head := f.store.Head().Position
	f.mu.Lock()
	after, wants := f.downstream.Cursor(head)
	f.mu.Unlock()
	// Below Oldest the offers tell the follower to wait, or to take a snapshot.
	if wants == protocol.NoEntries || after >= head || after < f.store.Oldest() {
		return wants, false, nil
	}
	records, err := f.store.Records(after, sendWindow)
	if err != nil {
		return wants, false, err
	}
	for _, record := range records {
		if wants == protocol.SmallEntries && !f.races(record) {
			f.unsent = record.Entry.Position
		} else if err := transfer.QueueRecord(f.conn, kindRecord, record); err != nil {
			return wants, false, err
		}
	}
	last := after + reflog.Position(len(records))
	f.mu.Lock()
	f.downstream.Sent(after, last)
	f.mu.Unlock()
	return wants, last < f.store.Head().Position, f.conn.Flush()
}

// races reports whether a record is worth a second copy. One whose chunks went ahead is not: they come down the tree,
// and an entry that overtook them could only be read through.
func (f *sender) races(record store.Record) bool {
	size := recordSize(record)
	return size <= protocol.MaxSmallRecord && bundle.IsInline(record.Bundle) && f.budget.AllowN(time.Now(), size)
}

func (f *sender) offer() (protocol.Offer, <-chan struct{}, error) {
	route, changed := f.source.Route()
	if err := admit(route, f.conn.Peer); err != nil {
		return protocol.Offer{}, nil, err
	}
	f.mu.Lock()
	offer := f.downstream.Offer(f.now(), f.store, route)
	f.mu.Unlock()
	return offer, changed, peer.SendValue(f.conn, kindOffer, offer)
}

// alreadyClosed makes a select go on at once.
var alreadyClosed = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

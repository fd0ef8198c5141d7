package follower

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/datagram"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// sendWindow is the bytes of records read for one follower at a time. The socket's buffer is the only other queue.
	sendWindow = transfer.MaxSpan
	// followerPatience is how long a follower may neither send nor read before its link is closed. A follower with
	// nothing to say sends pings.
	followerPatience = 5 * time.Minute
)

// sender is the upstream's end of one follower's link.
type sender struct {
	conn   *peer.Conn
	store  *store.Store
	source Source
	began  time.Time
	// secret signs the records that go to a courier.
	secret ed25519.PrivateKey
	// moved wakes the sender when the subscription changes.
	moved chan struct{}
	// budget limits the small entries that go to a follower whose parent is another node. unsent is the latest entry
	// that such a follower was not sent.
	budget *rate.Limiter
	unsent reflog.Position
	// overBudgetAt is when the budget last ran out.
	overBudgetAt time.Time
	// flooded says that small bundles have just been detached.
	flooded bool
	// keptUp says that no entry was waiting when the link had taken the last ones.
	keptUp bool

	mu         sync.Mutex
	downstream *protocol.Downstream
}

func (s *sender) now() time.Duration { return time.Since(s.began) + 1 }

func (s *sender) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.receive(ctx) })
	group.Go(func() error {
		// Closing stops the receiver. A follower that was refused hears why when it dials again.
		defer s.conn.Close()
		return s.send(ctx)
	})
	return group.Wait()
}

func (s *sender) receive(ctx context.Context) error {
	var provers errgroup.Group
	provers.SetLimit(2 * protocol.MaxAsks)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		s.conn.Close()
		_ = provers.Wait() // a proof that fails is asked for again
	}()
	var received peer.Chains
	for {
		m, err := peer.ReceiveValue[protocol.Up](s.conn, kindUp)
		if err != nil {
			return err
		}
		for i, report := range m.Reports {
			m.Reports[i].Signature = received.Restore(report.Name, report.Signature)
		}
		s.mu.Lock()
		err = s.downstream.Receive(s.now(), m)
		s.mu.Unlock()
		if err != nil {
			return err
		}
		if m.Subscription != 0 {
			parallel.Wake(s.moved)
		}
		if len(m.Reports) > 0 {
			s.source.Report(m.Reports)
		}
		if m.Ask != nil {
			provers.TryGo(func() error { return s.prove(ctx, *m.Ask) })
		}
	}
}

func (s *sender) prove(ctx context.Context, ask protocol.Ask) error {
	proof, err := s.source.Answer(ctx, ask)
	if err != nil {
		return err
	}
	return peer.SendValue(s.conn, kindProof, proof)
}

// send pushes entries as they are applied, and offers in between.
func (s *sender) send(ctx context.Context) error {
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	// spacing delays the offer that mentions entries which this link did not carry. The follower is getting them from
	// another upstream, and is busy with them just now.
	var spacing <-chan time.Time
	var routeChanged <-chan struct{}
	var offered protocol.Offer
	for offerDue := true; ; {
		changed := s.store.Changed()
		cursor, more, err := s.sendRecords()
		if err != nil {
			return err
		}
		s.keptUp = !more
		if offerDue || cursor.OfferDue || s.store.Oldest() < offered.Oldest {
			earlierRoute := routeChanged
			if offered, routeChanged, err = s.offer(); err != nil {
				return err
			}
			heartbeat.Reset(untilHeartbeat(routeChanged != earlierRoute))
		}
		if cursor.Wants == protocol.NoEntries {
			s.unsent = s.store.Head().Position
		}
		if spacing == nil && cursor.Announces && s.unsent > offered.Head.Position {
			spacing = time.After(protocol.OfferSpacing)
		}
		if s.flooded && !more {
			parallel.Sleep(ctx, protocol.FloodPause)
			s.flooded = false
		}
		switch {
		case more:
			changed = alreadyClosed
		case spacing != nil && cursor.Wants == protocol.NoEntries:
			changed = nil
		}
		select {
		case <-changed:
			offerDue = false
		case <-spacing:
			offerDue, spacing = true, nil
		case <-s.moved:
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

// untilHeartbeat is the time to the next heartbeat. It is random after a new route, which all followers are sent at the
// same moment. Their heartbeats, and the reports and asks that answer those, would otherwise stay in step, and each
// such rush would delay entries.
func untilHeartbeat(rerouted bool) time.Duration {
	if rerouted {
		return protocol.HeartbeatInterval - rand.N(protocol.HeartbeatInterval-protocol.OfferSpacing)
	}
	return protocol.HeartbeatInterval
}

// sendRecords sends up to sendWindow bytes of the entries that the follower has subscribed to.
func (s *sender) sendRecords() (cursor protocol.Cursor, more bool, err error) {
	head := s.store.Head().Position
	s.mu.Lock()
	cursor = s.downstream.Cursor(s.now(), head)
	if s.keptUp && s.conn.Way() == datagram.ByDatagrams { // TCP would hide megabytes
		s.downstream.NoteFree(s.now())
	}
	s.mu.Unlock()
	after, wants := cursor.After, cursor.Wants
	// If the follower is behind the oldest entry here, the offers tell it to wait or to take a snapshot.
	if wants == protocol.NoEntries || after >= head || after < s.store.Oldest() {
		return cursor, false, nil
	}
	records, err := s.store.Records(after, sendWindow)
	if err != nil {
		return cursor, false, err
	}
	last := after
	var sent []store.Record
	for _, record := range records {
		last = record.Entry.Position
		if wants != protocol.AllEntries && !s.races(record, cursor) {
			s.unsent = record.Entry.Position
		} else {
			sent = append(sent, record)
		}
	}
	s.mu.Lock()
	transfer.Detach(sent, s.detaches)
	s.downstream.Sent(after, last)
	s.mu.Unlock()
	for _, record := range sent {
		if err := s.queue(record, cursor.Signs); err != nil {
			return cursor, false, err
		}
	}
	return cursor, last < s.store.Head().Position, s.conn.Flush()
}

// detaches is called under the lock.
func (s *sender) detaches(record store.Record) bool {
	detaches := s.downstream.Detaches(s.now(), record.Entry, len(record.Bundle))
	s.flooded = s.flooded || detaches && len(record.Bundle) <= protocol.MaxSmallRecord
	return detaches
}

func (s *sender) queue(record store.Record, signed bool) error {
	if signed {
		return s.conn.Queue(kindSignedRecord, signRecord(s.secret, record))
	}
	return transfer.QueueRecord(s.conn, kindRecord, record)
}

// races reports whether a record should go to a follower that also gets it from another. A record with a shipment should
// only from the parent, which has the chunks. It would otherwise get far ahead of them.
func (s *sender) races(record store.Record, cursor protocol.Cursor) bool {
	if cursor.Wants == protocol.InlineEntries {
		return bundle.IsInline(record.Bundle)
	}
	size, now := recordSize(record), time.Now()
	if size > protocol.MaxSmallRecord || !cursor.ShippedToo && !bundle.IsInline(record.Bundle) {
		return false
	}
	if !s.budget.AllowN(now, size) {
		s.overBudgetAt = now
	}
	// Once some entries are left out, the follower waits for its parent anyway, and the rest would be wasted.
	return now.Sub(s.overBudgetAt) > time.Second
}

func (s *sender) offer() (protocol.Offer, <-chan struct{}, error) {
	route, changed := s.source.Route()
	if err := admit(route, s.conn.Peer); err != nil {
		return protocol.Offer{}, nil, err
	}
	s.mu.Lock()
	offer := s.downstream.Offer(s.now(), s.store, route)
	s.mu.Unlock()
	return offer, changed, peer.SendValue(s.conn, kindOffer, offer)
}

// alreadyClosed makes a select go on at once.
var alreadyClosed = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

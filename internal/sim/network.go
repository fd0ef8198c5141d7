package sim

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	maxLatency = 40 * time.Millisecond
	redial     = 500 * time.Millisecond
	// patience is the silence after which a follower dials afresh.
	patience = 10 * time.Second
)

// feeder is a voter or a relay, as its followers' connections see it.
type feeder interface {
	// serving returns the store of a running node, or nil.
	serving() *store.Store
	// when calls do now, or once the node is no longer paused, or never if it crashes first.
	when(do func())
	downstream() *connections
	route() protocol.Route
	prove(answer func(ledger.Mark))
	report(reports []protocol.Report)
	join(join protocol.Join, hops int, answer func(start uint64, err error))
}

// wire is the path from a follower to one of its upstreams. It outlasts connections and processes.
type wire struct {
	w        *world
	follower *node
	address  string
	latency  time.Duration
	// The faults in force.
	lag               time.Duration
	cutUp, cutDown    bool
	connection        *connection
	messages, records int
}

func (l *wire) upstream() feeder { return l.w.feeders[l.address] }

func (l *wire) open() bool { return !l.cutUp && !l.cutDown && l.upstream().serving() != nil }

// carry delivers a message zero or more times, and not always in order.
func (l *wire) carry(cut bool, deliver func()) {
	w := l.w
	l.messages++
	if cut || !w.healed && w.chance(w.Loss) {
		return
	}
	delay := l.latency + l.lag
	if !w.healed && w.chance(w.Reordering) {
		delay += w.upTo(300 * time.Millisecond)
	}
	w.after(delay, deliver)
	if !w.healed && w.chance(w.Duplication) {
		w.after(delay+w.upTo(3*time.Second), deliver)
	}
}

// dial keeps a connection up for as long as p runs.
func (l *wire) dial(p *process) {
	p.after(l.w.upTo(redial), func() {
		if c := l.connection; c != nil && l.w.now-c.heardAt > patience+2*l.lag {
			c.close()
		}
		if l.connection == nil && l.open() {
			c := &connection{wire: l, process: p, feed: protocol.Feed{Name: p.name, Role: p.role}, heardAt: l.w.now}
			l.connection = c
			*l.upstream().downstream() = append(*l.upstream().downstream(), c)
			p.core.Connected(p.clock(), l.address, l.address)
			c.heartbeat()
		}
		p.after(redial, func() { l.dial(p) })
	})
}

// connection joins two processes. What is in flight when it closes is lost.
type connection struct {
	*wire
	process *process
	feed    protocol.Feed
	heardAt time.Duration
	closed  bool
	// offerPending spaces the offers to a follower that is not subscribed.
	offerPending bool
}

type connections []*connection

func (cs *connections) each(do func(*connection)) {
	for _, c := range slices.Clone(*cs) {
		do(c)
	}
}

func (c *connection) close() {
	if c.closed {
		return
	}
	c.closed, c.connection = true, nil
	all := c.upstream().downstream()
	*all = slices.DeleteFunc(*all, func(other *connection) bool { return other == c })
	c.process.when(func() {
		if c.connection == nil {
			c.process.core.Disconnected(c.process.clock(), c.address, status.Problem{Kind: status.Unreachable})
		}
	})
}

func (c *connection) atUpstream(do func()) {
	if !c.closed {
		c.upstream().when(func() {
			if !c.closed {
				do()
			}
		})
	}
}

func (c *connection) sendUp(m protocol.Up) {
	c.carry(c.cutUp, func() {
		c.atUpstream(func() {
			c.w.must(c.feed.Receive(m), c.address, "take a message")
			if len(m.Reports) > 0 {
				c.upstream().report(m.Reports)
			}
			if m.Ask != nil {
				c.upstream().prove(func(head ledger.Mark) {
					c.sendDown(func() { c.process.core.Proved(c.process.clock(), c.address, protocol.Proof{Ask: *m.Ask, Head: head}) })
				})
			}
			if m.Subscribe != nil {
				c.pump()
				c.offer()
			}
		})
	})
}

func (c *connection) sendDown(receive func()) {
	c.carry(c.cutDown, func() {
		c.process.when(func() {
			if c.heardAt = c.w.now; !c.closed {
				receive()
			}
		})
	})
}

func (c *connection) heartbeat() {
	c.atUpstream(func() {
		c.offer()
		c.w.after(protocol.HeartbeatInterval, c.heartbeat)
	})
}

func (c *connection) offer() {
	offer := c.feed.Offer(c.upstream().serving(), c.upstream().route())
	c.sendDown(func() { c.process.core.Offered(c.process.clock(), c.address, offer) })
}

// pump sends what the follower is owed after the upstream's log has changed.
func (c *connection) pump() {
	log := c.upstream().serving()
	after, subscribed := c.feed.Cursor()
	if !subscribed && !c.offerPending {
		c.offerPending = true
		c.w.after(protocol.OfferSpacing, func() { c.atUpstream(func() { c.offerPending = false; c.offer() }) })
	}
	for ; subscribed && log.Oldest() <= after && after < log.Head().Position; after, _ = c.feed.Cursor() {
		records, err := log.Records(after, 1<<20)
		c.w.must(err, c.address, "read its log")
		for _, record := range records {
			c.records++
			c.sendDown(func() { c.process.receive(c, record) })
		}
		c.feed.Sent(after, after+ledger.Position(len(records)))
	}
}

package replication

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/transfer"
)

const (
	// upstreamPatience is the silence after which a link is dialled afresh. The core stops relying on it much sooner.
	upstreamPatience = 10 * time.Second
	minRedial        = 20 * time.Millisecond
	maxRedial        = 500 * time.Millisecond
	// outboxSize bounds the messages that wait for a link. More are dropped, which the protocol bears.
	outboxSize = 256
)

// link keeps a connection to one upstream.
type link struct {
	f       *Follower
	address string
	stop    context.CancelFunc
	outbox  chan outgoing
}

type outgoing struct {
	message protocol.Up
	// sent, if not nil, is closed once the message is on its way.
	sent chan struct{}
}

// dialUpstreams makes the links match the settings. The caller holds the lock.
func (f *Follower) dialUpstreams() {
	for address, l := range f.links {
		if !slices.Contains(f.opts.Upstreams, address) {
			l.stop()
			delete(f.links, address)
		}
	}
	for _, address := range f.opts.Upstreams {
		if f.links[address] == nil && f.running != nil {
			ctx, stop := context.WithCancel(f.running)
			l := &link{f: f, address: address, stop: stop, outbox: make(chan outgoing, outboxSize)}
			f.links[address] = l
			f.tasks.Go(func() { l.run(ctx) })
		}
	}
}

func (l *link) enqueue(m protocol.Up) {
	select {
	case l.outbox <- outgoing{message: m}:
	default:
	}
}

// drain waits until what was enqueued is sent, or ctx ends.
func (l *link) drain(ctx context.Context) {
	last := outgoing{sent: make(chan struct{})}
	select {
	case l.outbox <- last:
	case <-ctx.Done():
	}
	select {
	case <-last.sent:
	case <-ctx.Done():
	}
}

func (l *link) run(ctx context.Context) {
	for wait := minRedial; ; wait = min(2*wait, maxRedial) {
		began := time.Now()
		err := l.converse(ctx)
		if ctx.Err() != nil {
			return
		}
		l.f.tell(func(now time.Duration) { l.f.core.Disconnected(now, l.address, l.problem(err)) })
		if time.Since(began) > time.Second {
			wait = minRedial
		}
		select {
		case <-time.After(wait/2 + rand.N(wait/2)):
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) problem(err error) status.Problem {
	self := l.f.opts.Self.Name
	if foreign, ok := errors.AsType[*peer.ForeignError](err); ok {
		return status.Problem{Kind: status.Foreign, Detail: fmt.Sprintf("%s lists %s as an upstream, but %v", self, l.address, foreign)}
	}
	if errors.Is(err, protocol.ErrForgotten) {
		return status.Problem{Kind: status.Forgotten, Detail: fmt.Sprintf("%s: %v", self, protocol.ErrForgotten)}
	}
	// A network error's own text has a new port each time, and would read as a new problem.
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return status.Problem{Kind: status.Unreachable, Detail: fmt.Sprintf("%s cannot follow %s: %v", self, l.address, err)}
}

func (l *link) converse(ctx context.Context) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := l.f.opts.Credentials.Dial(ctx, l.address, followService)
	if err != nil {
		return err
	}
	conn.Patience = upstreamPatience
	for len(l.outbox) > 0 {
		<-l.outbox // meant for the last connection
	}
	sender.Go(func() {
		defer cancel()
		l.send(ctx, conn)
	})
	l.f.tell(func(now time.Duration) { l.f.core.Connected(now, l.address, conn.Peer.Name) })
	for {
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		l.f.received.Add(uint64(len(body)))
		if err := l.handle(ctx, conn, kind, body); err != nil {
			return err
		}
	}
}

// send returns when the connection fails. The receiver learns why.
func (l *link) send(ctx context.Context, conn *peer.Conn) {
	ping := time.NewTicker(followerPatience / 4)
	defer ping.Stop()
	for {
		var next outgoing
		select {
		case next = <-l.outbox:
		case <-ping.C:
		case <-ctx.Done():
			return
		}
		if peer.SendValue(conn, kindUp, next.message) != nil {
			return
		}
		if next.sent != nil {
			close(next.sent)
		}
	}
}

func (l *link) handle(ctx context.Context, conn *peer.Conn, kind peer.Kind, body []byte) error {
	f := l.f
	switch kind {
	case kindRecord:
		record, err := transfer.DecodeRecord(body)
		if err != nil {
			return err
		}
		return f.receiveRecord(ctx, l.address, record)
	case kindOffer:
		offer, err := peer.Decode[protocol.Offer](body)
		if err == nil {
			f.tell(func(now time.Duration) { f.core.Offered(now, l.address, offer) })
		}
		return err
	case kindProof:
		proof, err := peer.Decode[protocol.Proof](body)
		if err == nil {
			f.tell(func(now time.Duration) { f.core.Proved(now, l.address, proof) })
		}
		return err
	}
	return conn.Unexpected(kind)
}

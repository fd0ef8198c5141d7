package follower

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

const (
	// redialAfter is the silence after which a link is dialled afresh. The core stops relying on it much sooner. The
	// old connection may only be late, so it stays open until a new one is up, or for followerPatience.
	redialAfter = 10 * time.Second
	// knockPause is the longest between two knocks. With the time that a new link must be sound, a relay is on its short cut
	// within 5 s of the first packet that could pass.
	knockPause = time.Second
	// outboxSize bounds the messages that wait for a link. Further ones are dropped, and the protocol repeats them.
	outboxSize = 256
)

// link keeps a connection to one upstream.
type link struct {
	f       *Follower
	address string
	tenure  uint64
	life    context.Context
	stop    context.CancelFunc
	outbox  chan outgoing
	// conn is the present connection or the last one, and is guarded by the follower's lock.
	conn *peer.Conn
	// satchel has what conn has brought for this node's siblings, and pickup is what a sibling brings in its place. The
	// follower's lock guards them too.
	satchel   *satchel
	pickup    protocol.Pickup
	endPickup func()
	// framed is how many bytes conn had received when its last message was complete.
	framed atomic.Uint64
	// measuring is set while the link's lateness is being measured.
	measuring atomic.Bool
}

type outgoing struct {
	message protocol.Up
	// sent, if not nil, is closed once the message is on its way.
	sent chan struct{}
}

// dialUpstreams makes the links match those that the core wants. The caller holds the lock.
func (f *Follower) dialUpstreams() {
	for address, l := range f.links {
		if f.core.Tenure(address) != l.tenure {
			l.stop()
			delete(f.links, address)
		}
	}
	for _, address := range f.core.Addresses() {
		if f.links[address] == nil && f.running != nil {
			ctx, stop := context.WithCancel(f.running)
			l := &link{
				f: f, address: address, tenure: f.core.Tenure(address), life: ctx, stop: stop,
				outbox: make(chan outgoing, outboxSize), endPickup: func() {},
			}
			f.links[address] = l
			f.tasks.Go(func() { l.run(ctx) })
		}
		if l := f.links[address]; l != nil {
			l.followReferral()
		}
	}
}

// tell drops the event if another link has taken this one's place.
func (l *link) tell(event func(now time.Duration)) {
	l.f.tell(func(now time.Duration) {
		if l.f.links[l.address] == l {
			event(now)
		}
	})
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

func (l *link) isListed() bool {
	l.f.mu.Lock()
	defer l.f.mu.Unlock()
	return slices.Contains(l.f.opts.Upstreams, l.address)
}

// redialPauses are longer for an upstream that the node does not list: every relay waits for a voter that is down.
func (l *link) redialPauses() backoff.Range {
	pauses := backoff.Range{Shortest: 20 * time.Millisecond, Longest: 2 * time.Second}
	if l.isListed() {
		pauses.Longest = 500 * time.Millisecond
	}
	return pauses
}

// mayOnlyKnock reports whether one packet is enough for the dial that follows a failure. A firewall may drop those of a
// standby for good, and a machine that answers later than a knock lasts is of use only to a node that has no other.
func (l *link) mayOnlyKnock(failure error) bool {
	if !isUnanswered(failure) || l.isListed() {
		return false
	}
	l.f.mu.Lock()
	defer l.f.mu.Unlock()
	_, hasWayUp := l.f.core.WayUp()
	return hasWayUp
}

// isUnanswered leaves out the timeouts of a name server, which say nothing of the link.
func isUnanswered(failure error) bool {
	_, inLookup := errors.AsType[*net.DNSError](failure)
	return errors.Is(failure, context.DeadlineExceeded) && !inLookup
}

func (l *link) run(ctx context.Context) {
	var conn *peer.Conn
	var err error
	for wait := l.redialPauses().Shortest; ; wait = l.redialPauses().After(wait) {
		began, service := time.Now(), followService
		service.Knocks = l.mayOnlyKnock(err)
		wasCut := conn != nil || isUnanswered(err)
		if err = nil; conn == nil {
			// So late a link is no short cut, and a firewall may drop a standby's dials for good.
			if conn, err = l.dial(ctx, service); l.isListed() {
				l.measureIfLate(ctx, err)
			}
		}
		if err == nil {
			if wasCut {
				l.f.transfer.Redial(l.address)
			}
			conn, err = l.converse(ctx, conn)
		}
		if ctx.Err() != nil {
			return
		}
		l.tell(func(now time.Duration) { l.f.core.Disconnected(now, l.address, l.problem(err)) })
		if service.Knocks && isUnanswered(err) {
			wait = knockPause
		} else if time.Since(began) > time.Second {
			wait = l.redialPauses().Shortest
		}
		if !parallel.Sleep(ctx, wait/2+rand.N(wait/2)) {
			return
		}
	}
}

func (l *link) problem(err error) status.Problem {
	self := l.f.opts.Self.Name
	if foreign, ok := errors.AsType[*peer.ForeignError](err); ok {
		detail := fmt.Sprintf("%s lists %s as an upstream, but %v", self, l.address, foreign)
		return status.Problem{Kind: status.Foreign, Detail: detail}
	}
	if forgotten, ok := errors.AsType[forgottenUpstreamError](err); ok {
		detail := fmt.Sprintf("%s lists %v, as an upstream", self, forgotten)
		return status.Problem{Kind: status.Forgotten, Upstream: l.address, Detail: detail}
	}
	if errors.Is(err, errForged) {
		return status.Problem{Kind: status.Fork, Detail: fmt.Sprintf(
			"%s does not follow %s: %v; if that relay's key may be lost, forget it", self, l.address, err)}
	}
	if errors.Is(err, protocol.ErrForgotten) {
		return status.Problem{Kind: status.Forgotten, Detail: fmt.Sprintf("%s: %v", self, protocol.ErrForgotten)}
	}
	detail := fmt.Sprintf("%s cannot follow %s: %v", self, l.address, rootCause(err))
	return status.Problem{Kind: status.Unreachable, Upstream: l.address, Detail: detail}
}

// rootCause returns the innermost error. The outer ones name a port or a file that differs at each attempt, so one
// lasting problem would be logged as many.
func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

func (l *link) dial(ctx context.Context, service peer.Service) (*peer.Conn, error) {
	conn, err := l.f.opts.Credentials.Dial(ctx, l.address, service)
	if err == nil && l.f.shuns(conn.Peer) {
		conn.Close()
		l.askIfReadmitted(ctx, conn.Peer.Name)
		return nil, forgottenUpstreamError(conn.Peer.Name)
	}
	return conn, err
}

// askIfReadmitted gets the rules through a forgotten relay, which may be the only way up that is left. Whoever has its
// key can neither forge them nor pass off older ones.
func (l *link) askIfReadmitted(ctx context.Context, relay string) {
	call := upward[nonce]{Request: newNonce()}
	signed, err := rulesQuestion.method().Call(ctx, l.f.opts.Credentials, l.address, call)
	if err != nil {
		return // as long as it is forgotten, it has no way to ask
	}
	rules, err := signed.Verify(l.f.opts.Credentials, rulesQuestion.topic(call.Request))
	if err == nil && !rules.Forgets(relay) {
		l.f.tell(func(now time.Duration) { l.f.core.Ruled(now, rules) })
	}
}

// measureIfLate lets later dials succeed, if this one has failed only because the link is very late.
func (l *link) measureIfLate(ctx context.Context, failure error) {
	if errors.Is(failure, context.DeadlineExceeded) && l.measuring.CompareAndSwap(false, true) {
		l.f.tasks.Go(func() {
			defer l.measuring.Store(false)
			l.f.opts.Credentials.Measure(ctx, l.address, followService)
		})
	}
}

// forgottenUpstreamError has the name of an upstream that is not followed.
type forgottenUpstreamError string

func (e forgottenUpstreamError) Error() string { return string(e) + ", which was forgotten" }

// shuns reports whether an upstream is forgotten. The node's own refs count only if it can discover another way to hear
// of a readmission. A primary is spared, since a promotion can make one of a forgotten relay.
func (f *Follower) shuns(upstream peer.Identity) bool {
	f.mu.Lock()
	discovers, rules := f.core.Discovers(), f.route.Rules
	f.mu.Unlock()
	return upstream.Role != status.Primary && (rules.Forgets(upstream.Name) || discovers && f.logForgets(upstream.Name))
}

// converse exchanges messages until the connection ends. If it ended by being replaced, converse returns the
// replacement.
func (l *link) converse(ctx context.Context, conn *peer.Conn) (successor *peer.Conn, err error) {
	conn.Patience = followerPatience
	talking, hangUp := context.WithCancel(ctx)
	context.AfterFunc(talking, conn.Close)
	var helpers sync.WaitGroup
	var replacement *peer.Conn
	helpers.Go(func() {
		defer hangUp()
		replacement = l.replaceIfSilent(ctx, talking, conn)
	})
	err = l.talk(talking, conn, &helpers, hangUp)
	hangUp()
	helpers.Wait()
	return replacement, err
}

// replaceIfSilent dials again once the present connection has been silent for redialAfter, and returns the new
// connection. It returns nil when talking ends. Silence is measured in bytes, since one record may take longer than
// redialAfter to arrive.
func (l *link) replaceIfSilent(ctx, talking context.Context, present *peer.Conn) *peer.Conn {
	const interval = redialAfter / 5
	var heard uint64
	var silence time.Duration
	for parallel.Sleep(talking, interval) {
		silence += interval
		if now := present.Received(); now != heard {
			heard, silence = now, 0
		} else if silence >= redialAfter {
			// The new connection must outlive talking, but an attempt that hangs must not.
			dialling, giveUp := context.WithCancel(ctx)
			keep := context.AfterFunc(talking, giveUp)
			conn, err := l.dial(dialling, followService)
			if keep() && err == nil && present.Received() == heard {
				return conn
			}
			giveUp()
		}
	}
	return nil
}

func (l *link) talk(ctx context.Context, conn *peer.Conn, helpers *sync.WaitGroup, hangUp func()) error {
	for len(l.outbox) > 0 {
		<-l.outbox // meant for the last connection
	}
	helpers.Go(func() {
		defer hangUp()
		l.send(ctx, conn)
	})
	l.tell(func(now time.Duration) {
		// The upstream may have another history now, and must not be judged by what it sent before.
		clear(l.f.early[:])
		l.conn, l.satchel = conn, &satchel{}
		l.framed.Store(0)
		l.f.core.Connected(now, l.address, conn.Peer.Name)
	})
	waiting := unchecked{room: maxUncheckedBytes}
	for {
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		l.framed.Store(conn.Received())
		l.f.received.Add(uint64(len(body)))
		if err := l.handle(ctx, conn, &waiting, kind, body); err != nil {
			return err
		}
	}
}

// send writes the outbox to conn, and an empty message now and then as a ping. It returns no error, since the goroutine
// that reads conn sees the same failure.
func (l *link) send(ctx context.Context, conn *peer.Conn) {
	ping := time.NewTicker(followerPatience / 4)
	defer ping.Stop()
	var sent peer.Chains
	for {
		var next outgoing
		select {
		case next = <-l.outbox:
		case <-ping.C:
		case <-ctx.Done():
			return
		}
		next.message.Reports = slices.Clone(next.message.Reports)
		for i, report := range next.message.Reports {
			next.message.Reports[i].Signature = sent.Shorten(report.Name, report.Signature)
		}
		if peer.SendValue(conn, kindUp, next.message) != nil {
			return
		}
		if next.sent != nil {
			close(next.sent)
		}
	}
}

func (l *link) handle(ctx context.Context, conn *peer.Conn, waiting *unchecked, kind peer.Kind, body []byte) error {
	f, isVoter := l.f, conn.Peer.Role == status.Primary
	switch kind {
	case kindRecord:
		record, err := transfer.DecodeRecord(body)
		if err != nil {
			return err
		}
		next := arrival{Record: record, address: l.address, isFirstHand: isVoter}
		if !isVoter && len(waiting.arrivals) < maxRun && conn.HasWaiting(kindRecord) {
			waiting.add(next)
			return nil
		}
		return waiting.receive(ctx, f, next)
	case kindSignedRecord:
		record, err := signedRecord(body).decode()
		if err != nil {
			return err
		}
		l.satchel.add(record.Entry.Position, body) // only this goroutine replaces it
		return waiting.receive(ctx, f, arrival{Record: record, address: l.address, isFirstHand: isVoter})
	case kindOffer:
		if err := waiting.flush(ctx, f); err != nil {
			return err
		}
		offer, err := peer.Decode[protocol.Offer](body)
		if err == nil {
			f.tell(func(now time.Duration) {
				f.core.Checking(waiting.next())
				f.core.Offered(now, l.address, offer)
			})
		}
		return err
	case kindProof:
		proof, err := peer.Decode[protocol.Proof](body)
		if err != nil {
			return err
		}
		return f.takeProof(l.address, proof)
	}
	return conn.Unexpected(kind)
}

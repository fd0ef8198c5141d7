package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// errOutage marks a failure of the link or of the other node, which may pass.
var errOutage = errors.New("no source could give the data")

// outage wraps errOutage, and keeps only the text of err. Otherwise errors.Is could take the damage of another node's
// disk for this node's.
func outage(address string, err error) error {
	return fmt.Errorf("%w: %s: %s", errOutage, address, err.Error())
}

var (
	errSilent = errors.New("it does not answer")
	errUnused = errors.New("it is no longer used")
)

// sessions has this node's open connections for chunks, at most one for each address and service.
type sessions struct {
	mu   sync.Mutex
	open map[sessionKey]*session
}

type sessionKey struct{ address, service string }

// session is the caller's end of a connection for chunks. It can be used at once, while it is still being dialled.
type session struct {
	x *Exchange
	sessionKey
	// toSibling says that the server is a replica, whose parts are trusted only with the origin's signature.
	toSibling bool
	// life ends, with the cause, when the connection does.
	life   context.Context
	end    context.CancelCauseFunc
	outbox chan frame
	// usedAt is when the session was last handed out. The lock of the sessions guards it.
	usedAt time.Time
	// news counts the bytes of the parts that the server has sent, and that this node lacked.
	news atomic.Int64
	// connected is set once the server of a bulk link has spoken, which it does at once.
	connected atomic.Bool
	dialledAt time.Time

	mu sync.Mutex
	// calls has the open requests under small numbers, and the awaited shipments under their random IDs.
	calls    map[uint64]*call
	lastCall uint64
	// owedSince is when the server began to owe a frame. It is zero while none is owed.
	owedSince time.Time
	watchdog  *time.Timer
	// aliveAt is when the latest kindAlive came, and fedAt when any other frame did. heardAt also counts a part of a frame.
	aliveAt, fedAt, heardAt time.Time
}

type frame struct {
	kind peer.Kind
	body []byte
}

// call receives the frames that answer one request.
type call struct {
	frames chan frame
	// left is closed when the caller no longer reads frames.
	left chan struct{}
}

const (
	outboxSize = 64
	// framesPerCall lets the connection run ahead of a caller by about one request of ordinary chunks.
	framesPerCall = 32
)

func (x *Exchange) session(address string, service peer.Service) *session {
	key := sessionKey{address, service.Name}
	x.sessions.mu.Lock()
	defer x.sessions.mu.Unlock()
	if s := x.sessions.open[key]; s != nil && s.life.Err() == nil {
		s.usedAt = time.Now()
		return s
	}
	s := &session{x: x, sessionKey: key, outbox: make(chan frame, outboxSize), calls: map[uint64]*call{}}
	s.dialledAt, s.usedAt = time.Now(), time.Now()
	s.toSibling = service.Name == siblingService.Name || address == x.couriering().Address
	s.life, s.end = context.WithCancelCause(x.life)
	s.watchdog = time.AfterFunc(idlePatience, s.checkSilence)
	if x.sessions.open == nil {
		x.sessions.open = map[sessionKey]*session{}
	}
	x.sessions.open[key] = s
	if x.life.Err() == nil {
		x.tasks.Go(func() {
			s.end(s.run(service))
			s.watchdog.Stop()
			x.sessions.forget(s)
		})
	}
	return s
}

// Redial is for a source that has answered a new connection after a silence. Those that are still silent would stay so until
// their next retransmission, which TCP has put off for seconds by now.
func (x *Exchange) Redial(address string) {
	x.sessions.mu.Lock()
	defer x.sessions.mu.Unlock()
	for key, s := range x.sessions.open {
		s.mu.Lock()
		if key.address == address && min(time.Since(s.heardAt), time.Since(s.dialledAt)) > aliveInterval+s.slack() {
			s.end(errSilent)
		}
		s.mu.Unlock()
	}
}

func (all *sessions) forget(ended *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open[ended.sessionKey] == ended {
		delete(all.open, ended.sessionKey)
	}
}

// closeWhenUnused ends the session once its server is no source any more, and nobody has used it for a while.
func (s *session) closeWhenUnused(ctx context.Context) error {
	patience := longestStall
	if s.toSibling {
		patience = idlePatience // the next fan-out is likely to use it again
	}
	for parallel.Sleep(ctx, patience) {
		s.x.sessions.mu.Lock()
		s.mu.Lock()
		if len(s.calls) == 0 && time.Since(s.usedAt) >= patience && !slices.Contains(s.x.querySources(), s.address) {
			s.end(errUnused)
		}
		s.mu.Unlock()
		s.x.sessions.mu.Unlock()
	}
	return context.Cause(ctx)
}

func (s *session) run(service peer.Service) error {
	conversation, ctx := errgroup.WithContext(s.life)
	conn, err := s.dial(ctx, service)
	if err != nil {
		return err
	}
	defer conn.Close()
	conversation.Go(func() error { return s.write(ctx, conn) })
	conversation.Go(func() error { return s.read(ctx, conn) })
	conversation.Go(func() error { return s.closeWhenUnused(ctx) })
	return conversation.Wait()
}

func (s *session) dial(ctx context.Context, service peer.Service) (carrier, error) {
	const limit = maxPart + frameSize
	if service.Name != urgentService.Name {
		link, err := bulk.Dial(ctx, s.x.opts.Credentials, s.address, service, idlePatience)
		if err == nil {
			link.Limit, link.Heard = limit, s.hearLink
		}
		return link, err
	}
	conn, err := s.x.opts.Credentials.Dial(ctx, s.address, service)
	if err == nil {
		conn.Patience, conn.Limit = idlePatience, limit
	}
	return conn, err
}

func (s *session) write(ctx context.Context, conn carrier) error {
	pings := time.Tick(idlePatience / 4)
	if s.toSibling {
		pings = nil // fan-outs change, so a connection that is no longer used must end
	}
	for {
		next := frame{kind: kindAlive}
		select {
		case next = <-s.outbox:
		case <-pings:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := conn.Send(next.kind, next.body); err != nil {
			return err
		}
	}
}

func (s *session) read(ctx context.Context, conn carrier) error {
	var buffer []byte
	for {
		kind, body, err := conn.ReceiveInto(buffer)
		if err != nil {
			return err
		}
		s.heard()
		s.noteFrame(kind)
		s.x.received.Add(uint64(len(body)))
		buffer = body
		switch kind {
		case kindAlive, kindQueued:
		case kindNotice:
			err = s.takeNotice(ctx, body)
		case kindPart:
			err = s.takePart(body)
		case kindRefer:
			err = s.takeReferral(ctx, body)
		case kindHas:
			s.takeSize(codec.NewReader(body))
		case kindChunks, kindDone, kindGone:
			err = s.deliver(ctx, frame{kind, body})
			buffer = nil
		default:
			err = unexpected(s.address, kind)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) takeNotice(ctx context.Context, body []byte) error {
	if s.toSibling {
		return unexpected(s.address, kindNotice)
	}
	notice, err := peer.Decode[bundle.Notice](body)
	if err != nil {
		return err
	}
	var shipment *Shipment
	// A relay that catches up pushes old bundles. A replica that has them would ask for them afar once it had left that relay.
	if !IsDetached(notice.Reference) || s.x.store == nil || s.x.store.WholeAt() <= notice.After {
		shipment = s.x.Receive(notice, "")
	}
	// A relay may have no use for it, and yet have asked for it on behalf of a follower.
	if shipment == nil && s.x.depot.find(notice.ID) == nil {
		return s.send(ctx, kindDrop, appendNumbers(nil, notice.ID))
	}
	shipment.Release()
	return nil
}

// deliver fails if it drops a frame that a caller awaits. No later one may reach that caller, since kindDone says that the
// server lacks whatever it has not sent.
func (s *session) deliver(ctx context.Context, f frame) error {
	s.mu.Lock()
	c := s.calls[codec.NewReader(f.body).Uint64()]
	s.mu.Unlock()
	if c != nil {
		select {
		case c.frames <- f:
		case <-c.left:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *session) send(ctx context.Context, kind peer.Kind, body []byte) error {
	select {
	case s.outbox <- frame{kind, body}:
		return nil
	case <-s.life.Done():
		return s.failure()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func sendValue[T any](ctx context.Context, s *session, kind peer.Kind, value T) error {
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return s.send(ctx, kind, body)
}

func (s *session) failure() error { return outage(s.address, context.Cause(s.life)) }

// begin opens a call under id, or under a new number if that is zero.
func (s *session) begin(id uint64) (_ uint64, c *call, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id == 0 {
		s.lastCall++
		id = s.lastCall
	}
	c = &call{frames: make(chan frame, framesPerCall), left: make(chan struct{})}
	s.calls[id] = c
	if s.owedSince.IsZero() {
		s.owedSince = time.Now()
		s.watchdog.Reset(sessionPatience)
	}
	return id, c, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(c.left)
		if s.calls[id] == c {
			delete(s.calls, id)
		}
	}
}

// answered ends a call that got its whole answer. A call that is given up ends with leave alone, so the server still
// owes a frame and its silence is noticed.
func (s *session) answered(leave func()) {
	leave()
	s.heard()
}

func (s *session) heard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.heardAt = time.Now(); {
	case len(s.calls) == 0:
		s.owedSince = time.Time{}
	case s.owedSince.IsZero():
		s.watchdog.Reset(sessionPatience)
		fallthrough
	default:
		s.owedSince = time.Now()
	}
}

func (s *session) hearLink(size int) {
	s.connected.Store(true)
	s.heard()
	s.giveWay(size)
}

func (s *session) slack() time.Duration { return s.x.opts.Credentials.Slack(s.address) }

// silence is how long the server has owed a frame.
func (s *session) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owedSince.IsZero() {
		return 0
	}
	return time.Since(s.owedSince)
}

func (s *session) checkSilence() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch left := sessionPatience + s.slack() - time.Since(s.owedSince); {
	case s.owedSince.IsZero():
	case left > 0:
		s.watchdog.Reset(left)
	default:
		s.end(errSilent)
	}
}

// get calls take, in any order, with the index and the unverified bytes of each chunk that the server has. It gives up
// once the server has been silent, or has stalled, for too long.
func (s *session) get(ctx context.Context, request get, patience patience, take func(int, chunk.Packed) error) error {
	id, c, leave := s.begin(0)
	request.id = id
	err := s.send(ctx, kindGet, request.encode())
	for err == nil {
		var f frame
		var done bool
		if f, err = s.next(ctx, c, patience); err != nil {
			break
		}
		done, err = s.takeAnswer(f, len(request.addrs), take)
		if done {
			s.answered(leave)
			return err
		}
	}
	leave()
	// A request that has only run out of patience is left to the server, whose cache may then serve the next try.
	if ctx.Err() != nil && s.service != urgentService.Name {
		select {
		case s.outbox <- frame{kindDrop, appendNumbers(nil, id)}:
		default:
		}
	}
	return err
}

func (s *session) next(ctx context.Context, c *call, patience patience) (frame, error) {
	if s.service != urgentService.Name { // a query cannot wait for so long
		patience.silence += s.slack()
	}
	began := time.Now()
	for wait := patience.silence; wait > 0; wait = patience.silence - min(s.silence(), time.Since(began)) {
		select {
		case f := <-c.frames:
			return f, nil
		case <-time.After(min(wait, aliveInterval)):
			if len(c.frames) == 0 && patience.givesUp(s, began) {
				return frame{}, s.stalled()
			}
		case <-ctx.Done():
			return frame{}, ctx.Err()
		case <-s.life.Done():
			// What has arrived need not be fetched again.
			if len(c.frames) == 0 {
				return frame{}, s.failure()
			}
		}
	}
	s.x.stalls.note(s.sessionKey)
	return frame{}, outage(s.address, errSilent)
}

func (s *session) takeAnswer(f frame, asked int, take func(int, chunk.Packed) error) (done bool, err error) {
	body := f.body[idSize:]
	if f.kind != kindChunks {
		if len(body) > 0 {
			err = outage(s.address, errors.New(string(body)))
		}
		return true, err
	}
	r := codec.NewReader(body)
	for r.More() {
		index, packed := r.Uvarint(), r.Bytes()
		if index >= uint64(asked) || len(packed) == 0 {
			return false, outage(s.address, codec.ErrMalformed)
		}
		if err := take(int(index), packed); err != nil {
			return false, err
		}
	}
	return false, nil
}

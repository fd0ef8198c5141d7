package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A link carries frames one way, after a hello; only pings, the time and a final error come back. Each voter has two to each
// other, so that heartbeats and votes never wait behind entries.
var linkService = peer.Service{
	Name: "raft", Servers: peer.Voters, Callers: peer.Voters, Refusals: []error{errLaterEpoch},
}

const (
	kindHello peer.Kind = iota + 1
	kindPing            // may have the sender's room
	kindMessage
	kindReports          // to the leader: []protocol.Report
	kindStatus           // to the leader: status.Node
	kindBulletin         // from the leader: a bulletin
	kindContest          // a database and the name of a ref
	kindLull             // its length: a time.Duration
	kindClock            // a clocks.Question, and on the way back its clocks.Answer
	kindReportsForLeader // kindReports, to a voter that passes them on as that
)

const (
	linkQueue    = 4096
	pingInterval = 500 * time.Millisecond
	// linkPatience ends a silent connection, which TCP would retry ever more slowly after a partition.
	linkPatience   = 3 * time.Second
	redialInterval = 50 * time.Millisecond
	// maxUnsent keeps a link's backlog out of its socket, from where it could not be dropped.
	maxUnsent = 64 << 10
)

// errLaterEpoch tells a voter that it was left behind by a promotion.
var errLaterEpoch = errors.New("this voter is in a later epoch")

// errEarlierEpoch turns away a voter of a later epoch that has dialled. It may be a backup that is being tried out
// beside the living group. One that has replaced a member is found when this voter dials that member.
var errEarlierEpoch = errors.New("this voter still has the data of an earlier epoch")

type hello struct {
	// Address is where the group has the sender, for a voter that has yet to learn of it.
	Address string
	Bulky   bool
	Epoch   uint64 `cbor:",omitempty"`
}

type linkKey struct {
	name  string
	bulky bool
}

type link struct {
	linkKey
	queue chan frame
}

// frame has a message if its kind is kindMessage, else a body.
type frame struct {
	kind    peer.Kind
	message consensus.Message
	body    []byte
	posted  time.Time
}

// next waits for a frame. If that has queued for linkPatience, the link is offered more than it can carry, and all
// behind it are dropped: many are outdated, and appends are of no use after a gap. What still matters is sent again.
func (l *link) next(ctx context.Context) (frame, error) {
	select {
	case f := <-l.queue:
		if time.Since(f.posted) > linkPatience {
			l.dropQueue()
		}
		return f, nil
	case <-ctx.Done():
		return frame{}, ctx.Err()
	}
}

func (l *link) dropQueue() {
	for range len(l.queue) {
		<-l.queue
	}
}

// linkOwner is the voter as its links see it. Its methods are called with no lock held.
type linkOwner interface {
	// recordedAddress is where the configuration or the group has a voter, or empty.
	recordedAddress(name string) string
	// ownAddress is where the group has this voter, or empty.
	ownAddress() string
	// epoch is that of the voter's group, if it has one.
	epoch() (_ uint64, known bool)
	// receive does not keep body.
	receive(ctx context.Context, conn *peer.Conn, kind peer.Kind, body []byte) error
	// lost says that the connection which brings a voter's heartbeats has ended.
	lost(name string)
	// crawls says that one frame from a voter has been arriving for all of the last pingInterval, in which so many bytes came.
	crawls(name string, bytes uint64)
	// outlived says that a voter is in a later epoch than this one.
	outlived(by string)
}

// links are a voter's connections to the others. Posting never blocks, so the core may do it under its lock. A frame
// may be lost, but those that arrive on one link are in order.
type links struct {
	credentials *peer.Credentials
	tasks       *tasks
	clocks      *clocks.Set
	owner       linkOwner
	// changed is raised when a link breaks or mends.
	changed *parallel.Signal

	// mu is held only to use the maps, and to start a link's task.
	mu       sync.Mutex
	outgoing map[linkKey]*link
	// introduced has the addresses that voters gave for themselves, and broken why each link that is down failed.
	introduced map[string]string
	broken     map[string]error
}

func newLinks(around *surroundings, owner linkOwner, changed *parallel.Signal) *links {
	return &links{
		credentials: around.opts.Credentials, tasks: around.tasks, clocks: around.clocks, owner: owner, changed: changed,
		outgoing: map[linkKey]*link{}, introduced: map[string]string{}, broken: map[string]error{},
	}
}

// post queues a frame, or drops it.
func (ls *links) post(to linkKey, f frame) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.outgoing[to]
	if l == nil {
		l = &link{linkKey: to, queue: make(chan frame, linkQueue)}
		if !ls.tasks.spawn(handleEach(l.queue, func(ctx context.Context, first frame) { ls.connect(ctx, l, first) })) {
			return
		}
		ls.outgoing[to] = l
	}
	f.posted = time.Now()
	select {
	case l.queue <- f:
	default:
	}
}

func postValue[T any](ls *links, kind peer.Kind, v T, to ...string) {
	if body, err := cbor.Marshal(v); err == nil {
		for _, name := range to {
			ls.post(linkKey{name: name}, frame{kind: kind, body: body})
		}
	}
}

// ping tells voters of this one's room, and asks them the time. It also keeps both links to each up, so that an election waits for no
// handshake.
func (ls *links) ping(own room.Report, to []string) {
	postValue(ls, kindPing, own, to...)
	for _, name := range to {
		ls.post(linkKey{name: name, bulky: true}, frame{kind: kindPing})
		postValue(ls, kindClock, ls.clocks.Ask(), name)
	}
}

// failure says why the link to a voter is down, as far as is known, or is nil.
func (ls *links) failure(name string) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.broken[name]
}

func (ls *links) isDown(name string) bool { return ls.failure(name) != nil }

func (ls *links) noteFailure(l *link, err error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if l.bulky {
		return
	}
	if (err == nil) != (ls.broken[l.name] == nil) {
		ls.changed.Raise()
	}
	ls.broken[l.name] = err
}

// address is where the configuration or the group has a voter, or else where it said that it is.
func (ls *links) address(name string) string {
	recorded := ls.owner.recordedAddress(name)
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return cmp.Or(recorded, ls.introduced[name])
}

func (ls *links) dial(ctx context.Context, name string, service peer.Service) (*peer.Conn, error) {
	address := ls.address(name)
	if address == "" {
		return nil, fmt.Errorf("the address of %s is not known", name)
	}
	conn, err := ls.credentials.Dial(ctx, address, service)
	if err == nil && conn.Peer.Name != name {
		conn.Close()
		return nil, fmt.Errorf("the node at %s is %s, not %s", address, conn.Peer.Name, name)
	}
	return conn, err
}

// connect dials because there is a frame to send, and uses the connection until it fails. The frames that are then
// still queued are dropped.
func (ls *links) connect(ctx context.Context, l *link, first frame) {
	err := ls.carry(ctx, l, first)
	if errors.Is(err, errLaterEpoch) {
		ls.owner.outlived(l.name)
	}
	if ctx.Err() == nil {
		ls.noteFailure(l, err)
	}
	l.dropQueue()
	parallel.Sleep(ctx, redialInterval)
}

// carry sends frames over one connection, and returns why that ended.
func (ls *links) carry(ctx context.Context, l *link, f frame) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(linkPatience, func() { cancel(context.DeadlineExceeded) })
	service := linkService
	service.CallerSends = l.bulky // heartbeats keep to TCP, so that blocked datagrams cause no election
	conn, err := ls.dial(ctx, l.name, service)
	timeout.Stop()
	if err != nil {
		return err
	}
	conn.Patience = linkPatience
	conn.LimitUnsent(maxUnsent)
	ls.tasks.running.Go(func() { cancel(ls.hearPings(l, conn)) })
	epoch, _ := ls.owner.epoch()
	err = peer.SendValue(conn, kindHello, hello{Address: ls.owner.ownAddress(), Bulky: l.bulky, Epoch: epoch})
	if err == nil { // so that the answer is there before any vote
		err = peer.SendValue(conn, kindClock, ls.clocks.Ask())
	}
	var buffer []byte
	for err == nil {
		if f.kind == kindMessage {
			f.body, err = f.message.Append(buffer[:0])
			if cap(f.body) <= peer.MaxRequest {
				buffer = f.body
			}
		}
		if err == nil {
			err = conn.Queue(f.kind, f.body)
		}
		if err == nil && len(l.queue) == 0 {
			err = conn.Flush()
		}
		if err == nil {
			f, err = l.next(ctx)
		}
	}
	cancel(err)
	return context.Cause(ctx)
}

func (ls *links) hearPings(l *link, conn *peer.Conn) error {
	for {
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		if kind == kindClock {
			answer, err := peer.Decode[clocks.Answer](body)
			if err != nil {
				return err
			}
			ls.clocks.Note(l.name, answer)
		}
		ls.noteFailure(l, nil)
	}
}

func (ls *links) serve(ctx context.Context, conn *peer.Conn) error {
	conn.Limit, conn.Patience = peer.MaxFrame, linkPatience
	h, err := peer.ReceiveValue[hello](conn, kindHello)
	if err != nil {
		return err
	}
	select {
	case <-ls.tasks.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	if epoch, known := ls.owner.epoch(); known && h.Epoch > epoch {
		return errEarlierEpoch
	}
	from := conn.Peer.Name
	ls.mu.Lock()
	ls.introduced[from] = h.Address
	ls.mu.Unlock()
	if !h.Bulky {
		defer ls.owner.lost(from)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// atLastFrame is what the connection had received when its latest frame was complete.
	var atLastFrame atomic.Uint64
	go func() {
		for before := uint64(0); conn.Send(kindPing) == nil && parallel.Sleep(ctx, pingInterval); before = conn.Received() {
			if h.Bulky && before > atLastFrame.Load() {
				ls.owner.crawls(from, conn.Received()-before)
			}
		}
	}()
	var kind peer.Kind
	var body []byte
	for ls.tasks.life.Err() == nil {
		if cap(body) > peer.MaxRequest {
			body = nil
		}
		if kind, body, err = conn.ReceiveInto(body); err != nil {
			return err
		}
		atLastFrame.Store(conn.Received())
		if kind == kindClock {
			err = ls.tellTime(conn, body)
		} else {
			err = ls.owner.receive(ctx, conn, kind, body)
		}
		if err != nil {
			return err
		}
	}
	return errStopping
}

func (ls *links) tellTime(conn *peer.Conn, body []byte) error {
	question, err := peer.Decode[clocks.Question](body)
	if err != nil {
		return err
	}
	return peer.SendValue(conn, kindClock, ls.clocks.Answer(question))
}

package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A link carries frames one way, after a hello; only pings and a final error come back. Each voter has two to each
// other, so that heartbeats and votes never wait behind entries.
var linkService = peer.Service{Name: "relaychain.raft.1", Servers: peer.Voters, Callers: peer.Voters, Refusals: []error{errLaterEpoch}}

const (
	kindHello peer.Kind = iota + 1
	kindPing            // may have the sender's room
	kindMessage
	kindReports  // to the leader: []protocol.Report
	kindStatus   // to the leader: status.Node
	kindBulletin // from the leader: a bulletin
	kindContest  // a database and the name of a ref
)

const (
	linkQueue  = 4096
	pingTicks  = 10
	pingRounds = int(pingTicks * consensus.TickInterval / tidyInterval)
	// linkPatience ends a silent connection, which TCP would retry ever more slowly after a partition.
	linkPatience   = 3 * time.Second
	redialInterval = 50 * time.Millisecond
)

// errLaterEpoch tells a voter that it was left behind by a promotion.
var errLaterEpoch = errors.New("this voter is in a later epoch")

type hello struct {
	// Address is where the group has the sender, for a voter that has yet to learn of it.
	Address string
	Bulky   bool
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
}

// post queues a frame, or drops it. The caller holds mu.
func (g *Group) post(to linkKey, f frame) {
	l := g.links[to]
	if l == nil {
		l = &link{linkKey: to, queue: make(chan frame, linkQueue)}
		if !g.spawn(func(ctx context.Context) { g.runLink(ctx, l) }) {
			return
		}
		g.links[to] = l
	}
	select {
	case l.queue <- f:
	default:
	}
}

func postValue[T any](g *Group, to string, kind peer.Kind, v T) {
	if body, err := cbor.Marshal(v); err == nil {
		g.tell(func() { g.post(linkKey{name: to}, frame{kind: kind, body: body}) })
	}
}

// pingMembers is called with mu held.
func (g *Group) pingMembers(own room) {
	body, _ := cbor.Marshal(own) // a struct of numbers always encodes
	for _, member := range g.core.Status().Members {
		if member.Name != g.name {
			g.post(linkKey{name: member.Name}, frame{kind: kindPing, body: body})
			g.post(linkKey{name: member.Name, bulky: true}, frame{kind: kindPing})
		}
	}
}

// reaches reports whether the link to a voter is up, as far as is known. The caller holds mu.
func (g *Group) reaches(name string) bool {
	_, broken := g.troubles[troubleLink+trouble(name)]
	return !broken
}

// address prefers the configuration to the group's record, and that to a voter's own word.
func (g *Group) address(name string) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.addressLocked(name)
}

// noteSources lets this voter ask the others for a chunk that a follower needs and it lacks. The caller holds mu.
func (g *Group) noteSources() {
	var addresses []string
	for _, member := range g.core.Status().Members {
		if member.Name != g.name {
			addresses = append(addresses, g.addressLocked(member.Name))
		}
	}
	g.transfer.SetSources(addresses)
}

func (g *Group) addressLocked(name string) string {
	for _, voter := range g.settings.Peers {
		if voter.Name == name {
			return voter.Address
		}
	}
	if member, ok := g.core.Status().Find(name); ok {
		return member.Address
	}
	return g.introduced[name]
}

func (g *Group) dial(ctx context.Context, name string, service peer.Service) (*peer.Conn, error) {
	address := g.address(name)
	if address == "" {
		return nil, fmt.Errorf("the address of %s is not known", name)
	}
	conn, err := g.opts.Credentials.Dial(ctx, address, service)
	if err == nil && conn.Peer.Name != name {
		conn.Close()
		return nil, fmt.Errorf("the node at %s is %s, not %s", address, conn.Peer.Name, name)
	}
	return conn, err
}

// runLink dials whenever there is something to send. What waited for a connection that failed is dropped.
func (g *Group) runLink(ctx context.Context, l *link) {
	for {
		select {
		case first := <-l.queue:
			err := g.carry(ctx, l, first)
			if errors.Is(err, errLaterEpoch) {
				g.halt(outlived(l.name))
			}
			if !l.bulky && ctx.Err() == nil {
				g.setTrouble(troubleLink+trouble(l.name), status.Unreachable, fmt.Errorf("%s cannot reach %s: %w", g.name, l.name, err))
			}
			for len(l.queue) > 0 {
				<-l.queue
			}
			sleep(ctx, redialInterval)
		case <-ctx.Done():
			return
		}
	}
}

// carry sends frames over one connection, and returns why that ended.
func (g *Group) carry(ctx context.Context, l *link, f frame) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(linkPatience, func() { cancel(context.DeadlineExceeded) })
	conn, err := g.dial(ctx, l.name, linkService)
	if timeout.Stop(); err != nil {
		return err
	}
	conn.Patience = linkPatience
	g.tasks.Go(func() { cancel(g.hearPings(l, conn)) })
	self, _ := g.consensusStatus().Find(g.name)
	err = peer.SendValue(conn, kindHello, hello{Address: self.Address, Bulky: l.bulky})
	var buffer []byte
	for err == nil {
		if f.kind == kindMessage {
			if f.body, err = f.message.Append(buffer[:0]); cap(f.body) <= peer.MaxRequest {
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
			select {
			case f = <-l.queue:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	cancel(err)
	return context.Cause(ctx)
}

func (g *Group) hearPings(l *link, conn *peer.Conn) error {
	for {
		if _, _, err := conn.Receive(); err != nil {
			return err
		}
		if !l.bulky {
			g.setTrouble(troubleLink+trouble(l.name), status.Unreachable, nil)
		}
	}
}

func (g *Group) serveLink(ctx context.Context, conn *peer.Conn) error {
	conn.Limit, conn.Patience = peer.MaxFrame, linkPatience
	h, err := peer.ReceiveValue[hello](conn, kindHello)
	if err != nil {
		return err
	}
	select {
	case <-g.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	from := conn.Peer.Name
	g.tell(func() { g.introduced[from] = h.Address })
	if !h.Bulky {
		defer g.tell(func() { g.core.Lost(from) })
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for conn.Send(kindPing) == nil && sleep(ctx, pingTicks*consensus.TickInterval) {
			continue
		}
	}()
	var kind peer.Kind
	var body []byte
	for g.life.Err() == nil {
		if cap(body) > peer.MaxRequest {
			body = nil
		}
		if kind, body, err = conn.ReceiveInto(body); err != nil {
			return err
		}
		if err := g.receive(ctx, conn, kind, body); err != nil {
			return err
		}
	}
	return errStopping
}

// receive does not keep body.
func (g *Group) receive(ctx context.Context, conn *peer.Conn, kind peer.Kind, body []byte) error {
	from := conn.Peer.Name
	if g.machine.state.Load().roster.Rules.Forgets(from) { // the server checks only new connections
		return fmt.Errorf("%s: %w", from, protocol.ErrForgotten)
	}
	switch kind {
	case kindPing:
		if news, err := peer.Decode[room](body); err == nil {
			g.rooms.note(from, news)
		}
		return nil
	case kindMessage:
		m, err := consensus.ParseMessage(body)
		if err != nil {
			return err
		}
		return g.receiveMessage(ctx, from, m)
	case kindReports:
		reports, err := peer.Decode[[]protocol.Report](body)
		g.queueReports(reports)
		return err
	case kindStatus:
		node, err := peer.Decode[status.Node](body)
		g.tell(func() { g.noteVoter(from, node) })
		return err
	case kindContest:
		return g.contests.receive(body)
	case kindBulletin:
		news, err := peer.Decode[bulletin](body)
		news.at = time.Now()
		g.tell(func() { g.bulletin = news })
		return err
	}
	return conn.Unexpected(kind)
}

func (g *Group) receiveMessage(ctx context.Context, from string, m consensus.Message) error {
	for _, command := range m.Uncommitted() {
		release, ok := g.tickets.secure(ctx, command)
		if !ok {
			break
		}
		if release != nil {
			defer release()
		}
	}
	var ours consensus.Group
	g.tell(func() {
		g.core.Receive(from, m)
		ours = g.core.Status().Group
	})
	switch {
	case ours.IsZero() || m.Group.IsZero():
	case m.Group.Epoch < ours.Epoch:
		return errLaterEpoch
	case m.Group.Epoch > ours.Epoch:
		g.halt(outlived(from))
	}
	return nil
}

func outlived(by string) string {
	return fmt.Sprintf("%s is in a later epoch, so this group has been replaced: stop this voter, save what you need, "+
		"empty its data directory, start it again and add it to the new group", by)
}

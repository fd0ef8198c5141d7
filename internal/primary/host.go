package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// host is the Group as its core and its links see it. The core's calls, which are the exported ones, come with mu held.
type host struct{ g *Group }

func (h host) Send(to string, m consensus.Message) {
	h.g.links.post(linkKey{name: to, bulky: m.Bulky()}, frame{kind: kindMessage, message: m})
}

func (h host) Write(r consensus.Record)            { h.g.raftLog.writes <- r }
func (h host) Apply(entries []consensus.Committed) { h.g.applier.jobs <- job{entries: entries} }
func (h host) Copy(from string)                    { h.g.applier.jobs <- job{copyFrom: from} }

// Secure only looks up what the writer, a link or Fetch has prepared.
func (h host) Secure(c consensus.Command) (release func(), ok bool) {
	p, ok := h.g.prepared.lookUp(c)
	if p == nil {
		return nil, ok
	}
	return func() {
		if h.g.prepared.drop(c.ID) {
			h.g.seat.afterwards = append(h.g.seat.afterwards, p.releaseLeases)
		}
	}, true
}

func (h host) Confirm(round, term uint64, unsaved consensus.Unsaved) {
	h.g.seat.rounds.confirm(round, term, h.g.store.Head().Position, unsaved)
}

func (h host) Fail(id consensus.ID, err error) {
	if errors.Is(err, consensus.ErrOutcomeLost) {
		err = fmt.Errorf("%w: %w", repo.ErrUnknownOutcome, err)
	} else if refused, ok := errors.AsType[*consensus.RefusedError](err); ok && refused.Reason == consensus.FalsePremise {
		err = reflog.ErrFalsePremise
	}
	h.g.seat.settle(id, machine.Outcome{Err: err})
}

func (h host) recordedAddress(name string) string {
	for _, voter := range h.g.settings.Load().Peers {
		if voter.Name == name {
			return voter.Address
		}
	}
	member, _ := h.g.seat.standing().Find(name)
	return member.Address
}

func (h host) ownAddress() string {
	self, _ := h.g.seat.standing().Find(h.g.name)
	return self.Address
}

func (h host) epoch() (uint64, bool) { return h.g.Epoch() }

func (h host) lost(name string) { h.g.seat.tell(func(core *consensus.Core) { core.Lost(name) }) }

func (h host) crawls(name string, bytes uint64) {
	h.g.seat.tell(func(core *consensus.Core) { core.NoteUnfinished(name, int64(bytes), pingInterval) })
}

func (h host) outlived(by string) {
	h.g.seat.halt(by + " is in a later epoch, so this group has been replaced. For each old voter: " +
		protocol.SetDataAside + ", then add it to the new group")
}

func (h host) receive(ctx context.Context, conn *peer.Conn, kind peer.Kind, body []byte) error {
	g, from := h.g, conn.Peer.Name
	if g.seat.roster().Rules.Forgets(from) { // the server checks only new connections
		return fmt.Errorf("%s: %w", from, protocol.ErrForgotten)
	}
	switch kind {
	case kindPing:
		if news, err := peer.Decode[room.Report](body); err == nil {
			g.rooms.Note(from, news)
		}
		return nil
	case kindMessage:
		m, err := consensus.ParseMessage(body)
		if err != nil {
			return err
		}
		return h.receiveMessage(ctx, from, m)
	case kindReports:
		reports, err := peer.Decode[[]protocol.Report](body)
		g.leadership.queue(reports)
		return err
	case kindReportsForLeader:
		reports, err := peer.Decode[[]protocol.Report](body)
		g.reportDirectly(g.seat.standing().Leader, reports)
		return err
	case kindStatus:
		node, err := peer.Decode[status.Node](body)
		_ = g.leadership.leading(func(t *term) { t.voters[from] = voterStatus{Node: node, at: time.Now()} })
		return err
	case kindContest:
		return g.contests.receive(body)
	case kindLull:
		length, err := peer.Decode[time.Duration](body)
		g.writer.lull.begin(length)
		return err
	case kindBulletin:
		news, err := peer.Decode[bulletin](body)
		g.routing.takeBulletin(news)
		return err
	}
	return conn.Unexpected(kind)
}

func (h host) receiveMessage(ctx context.Context, from string, m consensus.Message) error {
	g := h.g
	for _, command := range m.For(g.name).Uncommitted() {
		if release, ok := g.prepared.secure(ctx, command); ok {
			defer release()
		}
	}
	var ours consensus.Group
	g.seat.tell(func(core *consensus.Core) {
		core.Receive(from, m)
		ours = core.Status().Group
	})
	switch {
	case ours.IsZero() || m.Group.IsZero():
	case m.Group.Epoch < ours.Epoch:
		return errLaterEpoch
	case m.Group.Epoch > ours.Epoch:
		return errEarlierEpoch
	}
	return nil
}

package consensus

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/relaychain/relaychain/internal/model/codec"
)

// reads shares one ReadIndex among all callers that arrive while the one before it is under way.
// A round answers every earlier round too, since it was asked later.
type reads struct {
	wanted, asked, answered uint64
	inFlight                bool
	askedAt                 ticks
	// waiting are answered rounds whose index is not yet applied, oldest first.
	waiting []ReadAnswer
	// A leader that is asked to hand over waits until the round owed is confirmed, or until owedUntil.
	confirmed, owed uint64
	owedUntil       ticks
}

// ReadAnswer is a leader's answer to a round of a run, once a majority has said that it still leads.
type ReadAnswer struct {
	Run, Round uint64
	// Index was committed when the leader was asked.
	Index   uint64
	Unsaved Unsaved
}

// fields lists the numbers of an answer, in the order that they have on the wire.
func (a *ReadAnswer) fields() [7]*uint64 {
	last, overdue := &a.Unsaved.Last, &a.Unsaved.Overdue
	return [...]*uint64{&a.Run, &a.Round, &a.Index, &last.Term, &last.Index, &overdue.Term, &overdue.Index}
}

// Unsaved names dated entries that a leader had logged beyond the index of its answer. Either may be zero. Each has been
// applied, or never will be, once the state machine is not Before it.
type Unsaved struct {
	// Last is the last of them, and Overdue the last that had waited for overdueTicks.
	Last, Overdue Point
}

// datedEntries has the last dated entry that a leader took in each tick. One that is committed may be left out, unless
// it is the last of those.
type datedEntries []datedEntry

type datedEntry struct {
	Point
	at ticks
}

func (d *datedEntries) note(entry Point, now ticks, commit uint64) {
	for len(*d) > 1 && (*d)[1].Index <= commit {
		*d = (*d)[1:]
	}
	if n := len(*d); n > 0 && (*d)[n-1].at == now {
		*d = (*d)[:n-1]
	}
	*d = append(*d, datedEntry{entry, now})
}

func (d datedEntries) after(index uint64, now ticks) (u Unsaved) {
	for _, e := range slices.Backward(d) {
		if e.Index <= index {
			break
		}
		if u.Last = later(u.Last, e.Point); now-e.at >= overdueTicks {
			u.Overdue = e.Point
			break
		}
	}
	return u
}

const (
	overdueTicks    = 4
	rereadTicks     = 6
	maxWaitingReads = 1024
)

// NextRound returns the round that the next call of Read will join.
func (c *Core) NextRound() uint64 { return c.reads.asked + 1 }

// Read has the host confirm its round once all that was committed before this call is applied. The round waits for
// the one that is under way, unless it is to overlap that.
func (c *Core) Read(overlap bool) {
	c.reads.inFlight = c.reads.inFlight && !overlap
	c.reads.wanted = c.NextRound()
	c.askRead()
	c.drain()
}

// IsIdle reports whether every entry that the voter has is applied.
func (c *Core) IsIdle() bool { return c.log.last().Index == c.checkpoint.Applied.Index }

// mayRead holds back a new leader. Raft does that too, but not for a lone voter, whose saved commit index lags.
func (c *Core) mayRead() bool { return c.hasCommittedInTerm() || len(c.checkpoint.Voters()) > 1 }

// hasCommittedInTerm reports whether a leader's commit index covers all that earlier leaders committed.
func (c *Core) hasCommittedInTerm() bool {
	term, _ := c.log.term(c.state.Commit)
	return term == c.state.Term
}

func (c *Core) askRead() {
	r := &c.reads
	if r.wanted <= r.answered || c.leader == "" || r.inFlight && c.now-r.askedAt < rereadTicks ||
		c.reign != nil && !c.mayRead() {
		return
	}
	r.asked++
	r.inFlight, r.askedAt = true, c.now
	c.node.ReadIndex(readRequest{run: c.run, round: r.asked, term: c.state.Term}.encode())
}

// readRequest is a round of a run, which asked while it was in a term.
type readRequest struct{ run, round, term uint64 }

func (r readRequest) encode() []byte {
	order := binary.LittleEndian
	return order.AppendUint64(order.AppendUint64(order.AppendUint64(make([]byte, 0, 24), r.run), r.round), r.term)
}

func decodeRead(data []byte) readRequest {
	r := codec.NewReader(data)
	return readRequest{run: r.Uint64(), round: r.Uint64(), term: r.Uint64()}
}

// receiveRead takes the request itself for the asker's word that it knows of no later term. If the two are a majority, no other
// leader had been elected when the round began, and nobody else need be heard.
func (c *Core) receiveRead(from string, m *pb.Message) {
	if c.reign == nil || !c.mayRead() || len(m.Entries) != 1 {
		return
	}
	voters, request := c.checkpoint.Voters(), m.Entries[0].Data
	areMajority := len(voters) <= 3 && slices.Contains(voters, from) && slices.Contains(voters, c.name)
	if areMajority && c.hasCommittedInTerm() && decodeRead(request).term == c.reign.term {
		c.send(from, Message{ReadAnswer: new(c.answerRead(request, c.state.Commit))})
	} else {
		c.step(m)
	}
}

// answerRead completes Raft's answer to the request that askRead made.
func (c *Core) answerRead(request []byte, index uint64) ReadAnswer {
	asked := decodeRead(request)
	a := ReadAnswer{Run: asked.run, Round: asked.round, Index: index, Unsaved: Unsaved{Last: c.log.last(), Overdue: c.log.last()}}
	if c.reign != nil {
		a.Unsaved = c.reign.dated.after(index, c.now)
	}
	return a
}

func (c *Core) noteRead(a ReadAnswer) {
	r := &c.reads
	if a.Run == c.run && a.Round > r.answered {
		r.answered, r.inFlight = a.Round, r.inFlight && a.Round < r.asked
		r.waiting = append(r.waiting[:min(len(r.waiting), maxWaitingReads)], a)
	}
	c.confirmReads()
	c.askRead()
}

func (c *Core) confirmReads() {
	r := &c.reads
	for len(r.waiting) > 0 && r.waiting[0].Index <= c.checkpoint.Applied.Index {
		c.host.Confirm(r.waiting[0].Round, c.state.Term, r.waiting[0].Unsaved)
		r.confirmed, r.waiting = r.waiting[0].Round, r.waiting[1:]
	}
}

// owesReads reports whether a handover must wait. A transaction that began on this leader's Premise fails unless its round is
// confirmed in this term.
func (c *Core) owesReads() bool {
	r := &c.reads
	if c.reign.pendingHeir == "" && c.node.BasicStatus().LeadTransferee == 0 {
		r.owed, r.owedUntil = r.wanted, c.now+2*silenceTicks
	}
	return r.confirmed < r.owed && c.now < r.owedUntil
}

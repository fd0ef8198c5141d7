package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads shares one ReadIndex among all callers that arrive while the one before it is under way.
// A round answers every earlier round too, since it was asked later.
type reads struct {
	wanted, asked, answered uint64
	inFlight                bool
	askedAt                 ticks
	// waiting are answered rounds whose index is not yet applied, oldest first.
	waiting []answeredRead
}

type answeredRead struct{ round, index uint64 }

const (
	rereadTicks     = 6
	maxWaitingReads = 1024
)

// NextRound returns the round that the next call of Read will join.
func (c *Core) NextRound() uint64 { return c.reads.asked + 1 }

// Read has the host confirm its round once all that was committed before this call is applied.
func (c *Core) Read() {
	c.reads.wanted = c.NextRound()
	c.askRead()
	c.drain()
}

// IsIdle reports whether every entry that the voter has is applied.
func (c *Core) IsIdle() bool { return c.log.last().Index == c.checkpoint.Applied.Index }

// Committed gives the term and the commit index of a leader that has committed an entry of its own. If a read round
// that begins later ends in that term, nothing beyond that index had been committed by now.
func (c *Core) Committed() (_ Point, leads bool) {
	term, _ := c.log.term(c.state.Commit)
	return Point{Term: term, Index: c.state.Commit}, c.reign != nil && term == c.reign.term
}

// mayRead holds back a new leader. Raft does that too, but not for a lone voter, whose saved commit index lags.
func (c *Core) mayRead() bool {
	term, _ := c.log.term(c.state.Commit)
	return term == c.state.Term || len(c.checkpoint.Voters()) > 1
}

func (c *Core) askRead() {
	r := &c.reads
	if r.wanted <= r.answered || c.leader == "" || r.inFlight && c.now-r.askedAt < rereadTicks ||
		c.reign != nil && !c.mayRead() {
		return
	}
	r.asked++
	r.inFlight, r.askedAt = true, c.now
	c.node.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.run), r.asked))
}

func (c *Core) noteReads(states []raft.ReadState) {
	if len(states) == 0 {
		return
	}
	r := &c.reads
	for _, s := range states {
		if len(s.RequestCtx) != 16 || binary.LittleEndian.Uint64(s.RequestCtx) != c.run {
			continue
		}
		if round := binary.LittleEndian.Uint64(s.RequestCtx[8:]); round > r.answered {
			r.answered, r.inFlight = round, r.inFlight && round < r.asked
			r.waiting = r.waiting[:min(len(r.waiting), maxWaitingReads)]
			r.waiting = append(r.waiting, answeredRead{round: round, index: s.Index})
		}
	}
	c.confirmReads()
	c.askRead()
}

func (c *Core) confirmReads() {
	r := &c.reads
	for len(r.waiting) > 0 && r.waiting[0].index <= c.checkpoint.Applied.Index {
		c.host.Confirm(r.waiting[0].round, c.state.Term)
		r.waiting = r.waiting[1:]
	}
}

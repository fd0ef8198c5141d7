package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// MaxAsks bounds the unanswered asks on a link. Asks overlap because with one at a time,
	// each relay would double the wait of those below it.
	MaxAsks = 16
	// askAgainAfter is how long an ask may go unanswered before it is taken for lost.
	askAgainAfter = time.Second
	// A node asks five times within max_staleness, and at least every maxAskInterval.
	asksPerStaleness = 5
	maxAskInterval   = 2 * time.Second
	// maxUnsettled bounds the proofs kept while the node catches up with them.
	maxUnsettled = 32
)

// Ticket is the ID of the next ask that a follower will make. The answer to that ask, or to a later one, was made after
// the ticket was taken.
type Ticket uint64

// Freshness is what a follower has proved.
type Freshness struct {
	// Answered is the latest ticket that has an answer, and Head is that answer. A relay may pass it on before it has
	// the entries up to Head.
	Answered Ticket
	Head     reflog.Mark
	// Settled is the latest ticket whose answer the node has applied, and CurrentAt the time of its ask.
	// Settled is zero while the node must answer no read.
	Settled   Ticket
	CurrentAt time.Duration
	// AnswerPending and SettledPending are the Proof.Pending of those two answers.
	AnswerPending, SettledPending bool
}

// Within reports whether the node was provably current no longer than bound ago.
func (f Freshness) Within(now, bound time.Duration) bool {
	return f.Settled != 0 && now-f.CurrentAt <= bound
}

type freshness struct {
	Freshness
	last Ask
	// askedOf is the link that carried the last ask, or nil if the way up has been lost since.
	askedOf *upstream
	// waitingSince is when the node began to wait for its next answer.
	waitingSince time.Duration
	wanted       bool
	// unsettled are proofs of entries that the node has yet to apply, oldest first.
	unsettled []Proof
	refill    refill
}

func (f *freshness) unanswered() bool { return Ticket(f.last.ID) > f.Answered }

// Freshness returns what the node has proved.
func (f *Follower) Freshness() Freshness {
	proved := f.freshness.Freshness
	if !f.mayCopy() {
		proved.Settled = 0
	}
	return proved
}

// WantProof asks for a proof made after this call.
func (f *Follower) WantProof(now time.Duration) Ticket {
	ticket := Ticket(f.freshness.last.ID + 1)
	f.now, f.freshness.wanted = now, true
	f.checkLapse()
	f.ask()
	return ticket
}

// Proved takes the answer to an ask.
func (f *Follower) Proved(now time.Duration, address string, proof Proof) {
	u, state := f.upstream(address), &f.freshness
	if u == nil || !u.connected || Ticket(proof.Ask.ID) <= state.Answered || proof.Ask.ID > state.last.ID {
		return
	}
	defer f.step(now)()
	u.heardAt = now
	f.checkHistory(u, proof.Head)
	// A true leader has every entry that this node had when it asked. A leader restored from a backup may not.
	if u.fork != "" || proof.Head.Position < proof.Ask.Shown {
		return
	}
	state.Answered, state.Head, state.waitingSince = Ticket(proof.Ask.ID), proof.Head, now
	state.AnswerPending, f.lapse.contactAt = proof.Pending, now
	// Earlier proofs of a higher position are dropped. This one is both newer and easier to reach, and they may be of a
	// history that never arrives.
	state.unsettled = slices.DeleteFunc(state.unsettled, func(earlier Proof) bool {
		return earlier.Head.Position > proof.Head.Position
	})
	state.unsettled = append(state.unsettled[:min(len(state.unsettled), maxUnsettled-1)], proof)
	f.settleProofs()
}

// settleProofs advances the node's freshness by the proofs whose entries it has applied, and reports whether there were
// any.
func (f *Follower) settleProofs() (settled bool) {
	state := &f.freshness
	for len(state.unsettled) > 0 && state.unsettled[0].Head.Position <= f.position() {
		proof := state.unsettled[0]
		state.unsettled = state.unsettled[1:]
		if hash, known := f.host.HashAt(proof.Head.Position); known && hash == proof.Head.Hash {
			state.Settled, state.CurrentAt, settled = Ticket(proof.Ask.ID), proof.Ask.At, true
			state.SettledPending = proof.Pending
		} else if !known {
			state.wanted = true // a snapshot jumped over it
		}
	}
	return settled
}

func (f *Follower) askInterval() time.Duration {
	return min(f.config.Settings.MaxStaleness/asksPerStaleness, maxAskInterval)
}

func (f *Follower) ask() {
	state, u := &f.freshness, f.wayUp()
	if u == nil || !f.mayCopy() || f.start == 0 {
		state.askedOf = nil
		return
	}
	idle := f.now - state.last.At
	due := state.askedOf == nil || // there was no way up until now
		state.wanted && Ticket(state.last.ID)-state.Answered < MaxAsks ||
		state.unanswered() && (u != state.askedOf || idle >= askAgainAfter) ||
		idle >= f.askInterval()
	if !due {
		return
	}
	if !state.unanswered() || state.askedOf == nil {
		state.waitingSince = f.now
	}
	ask := Ask{ID: state.last.ID + 1, At: f.now, Shown: f.position()}
	state.last, state.askedOf, state.wanted = ask, u, false
	f.host.Send(u.address, Up{Ask: &ask})
	if f.now-f.receiptAt >= HeartbeatInterval {
		f.sendReceipt()
	}
}

package protocol

import (
	"slices"
	"time"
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
	// Answered is the latest ticket that has an answer. A relay passes that on before it has the entries.
	Answered Ticket
	// Settled is the latest ticket whose answer the node has applied, and CurrentAt the time of its ask.
	// Settled is zero while the node must answer no read.
	Settled   Ticket
	CurrentAt time.Duration
	// SettledPending is the Proof.Pending of that answer.
	SettledPending bool
}

// Within reports whether the node was provably current no longer than bound ago.
func (f Freshness) Within(now, bound time.Duration) bool {
	return f.Settled != 0 && now-f.CurrentAt <= bound
}

// wasAway reports whether the node was last current longer ago than its asks explain.
func (f Freshness) wasAway(now time.Duration) bool {
	return f.Settled != 0 && !f.Within(now, maxAskInterval+behindAfter)
}

type freshness struct {
	Freshness
	last Ask
	// sent has the asks after Answered, and waiting those from below, oldest first. Elements of waiting never move, since
	// those of sent share its memory.
	sent    []sentAsk
	waiting []*RelayedAsk
	// askedOf is the link that carried the last ask, or nil if the way up has been lost since.
	askedOf *upstream
	// waitingSince is when the node began to wait for its next answer.
	waitingSince time.Duration
	wanted       bool
	// unsettled are proofs of entries that the node has yet to apply, oldest first.
	unsettled []Proof
	refill    refill
	// stamp is that of the latest proof, which came at stampedAt.
	stamp     Stamp
	stampedAt time.Duration
}

// stampAt is what the voter's boot clock shows at least, at a time of this node's.
func (f *freshness) stampAt(now time.Duration) Stamp {
	if f.stamp.Run == 0 {
		return Stamp{}
	}
	held := now - f.stampedAt
	return Stamp{f.stamp.Run, f.stamp.Uptime + held - held/clockDrift}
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

// Proved takes the answer to an ask. The host has checked its signature.
func (f *Follower) Proved(now time.Duration, address string, proof Proof) {
	u, state := f.upstream(address), &f.freshness
	asked := slices.IndexFunc(state.sent, func(sent sentAsk) bool { return sent.Ask == proof.Ask })
	if u == nil || !u.connected || asked < 0 {
		return
	}
	defer f.step(now)()
	u.heardAt = now
	f.checkHistory(u, proof.Head)
	// A true leader has every entry that this node had when it asked. A leader restored from a backup may not.
	if u.fork != "" || proof.Head.Position < proof.Ask.Shown {
		return
	}
	state.Answered, state.waitingSince, f.lapse.contactAt = Ticket(proof.Ask.ID), now, now
	state.stamp, state.stampedAt = proof.Stamp, now
	f.answerRelayed(asked, proof)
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
	ask := f.nextAsk()
	state.last, state.askedOf, state.wanted = ask, u, false
	f.host.Send(u.address, Up{Ask: &ask})
	if f.now-f.receiptAt >= HeartbeatInterval {
		f.sendReceipt()
	}
}

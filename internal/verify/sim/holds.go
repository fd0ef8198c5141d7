package sim

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// holdWatch is a second opinion on the roster. It works in true time, from the joins and reports that reached a leader.
type holdWatch map[string]*watched

type watched struct {
	start uint64
	// reached is the highest that durable has been by a report.
	durable, reached reflog.Position
	// since is when the member first joined, or last got further than ever. pinned says that it has joined since.
	since  time.Duration
	pinned bool
	// heard is the leader's latest report, which takes effect with its next command.
	heard protocol.Report
}

func (p *primary) joined(process protocol.Process) {
	m := p.holds[process.Name]
	if m == nil {
		m = &watched{since: p.w.now, pinned: true}
		p.holds[process.Name] = m
	}
	if m.start != process.Start {
		*m = watched{
			start: process.Start, durable: p.roster.Rules.Floor, reached: m.reached, since: p.stuckSince(m),
			pinned: true,
		}
	}
}

// stuckSince is when a member's hold began to run. Joining again does not put that off.
func (p *primary) stuckSince(m *watched) time.Duration {
	switch {
	case m.pinned:
		return m.since
	case m.durable >= p.truth.head():
		return p.w.now
	}
	return max(m.since, p.truth.after(m.durable).at)
}

func (h holdWatch) heard(report protocol.Report) {
	if m := h[report.Name]; m.start == report.Start && report.Counter > m.heard.Counter {
		m.heard = report
	}
}

func (h holdWatch) committed(head reflog.Position, now time.Duration) {
	for _, m := range h {
		if m.heard.Counter == 0 {
			continue
		}
		m.durable = m.heard.Durable
		if m.durable > m.reached || m.durable == head {
			m.reached, m.since, m.pinned = m.durable, now, false
		}
	}
}

// deposed forgets what only the leader knew.
func (h holdWatch) deposed() {
	for _, m := range h {
		m.heard = protocol.Report{}
	}
}

// checkFloor runs when the floor has moved: nothing needed is pruned.
func (p *primary) checkFloor(before reflog.Position) {
	w, floor := p.w, p.roster.Rules.Floor
	if floor < before {
		w.fail("the floor fell from %d to %d", before, floor)
	}
	// The roster counts time in steps, and a jump of the leader's clock makes one step count in full.
	step, jumps := w.Limits.Interval(), w.result.Seen["leader's clock jump"]
	slack := 2*max(step, time.Second)*time.Duration(jumps) + step
	w.checkMinHistory(floor, slack)
	for _, n := range w.nodes {
		m := p.holds[n.Name]
		if m == nil || m.durable >= floor {
			continue
		}
		if stuck := w.now - p.stuckSince(m); stuck < w.Limits.Hold-slack {
			w.fail("the floor rose to %d, past %s at %d, which has been stuck for only %s", floor, n.Name, m.durable,
				stuck)
		}
		n.overrun = floor
		w.see("hold ran out")
	}
	w.see("floor rose")
}

func (w *world) checkMinHistory(floor reflog.Position, slack time.Duration) {
	if age := w.now - w.truth.at(floor).at; age < w.Limits.MinHistory-slack {
		w.fail("the floor is at entry %d, which is only %s old", floor, age)
	}
}

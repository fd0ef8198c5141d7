package sim

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/ledger/ledgertest"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

// truth is all that the primary ever confirmed, which no node has.
type truth struct {
	refs ledgertest.Refs
	// prefixes[p] is the state at position p.
	prefixes []prefix
	buried   map[incarnation]bool
}

type prefix struct {
	hash ledger.Hash
	at   time.Duration
	refs []ledger.LiveRef
}

type incarnation struct {
	ref    ledger.Ref
	number ledger.Position
}

func newTruth() truth {
	return truth{refs: ledgertest.Refs{}, prefixes: []prefix{{}}, buried: map[incarnation]bool{}}
}

func (t *truth) head() ledger.Position { return ledger.Position(len(t.prefixes) - 1) }

func (p *primary) record(e *ledger.Entry) {
	t := &p.truth
	for _, c := range e.Changes {
		id := incarnation{c.Ref, c.Incarnation}
		if t.buried[id] {
			p.w.fail("entry %d brings back incarnation %d of %s", e.Position, c.Incarnation, c.Ref)
		}
		if c.Kind == ledger.Delete {
			t.buried[id] = true
		}
	}
	t.refs.Apply(e.Changes)
	t.prefixes = append(t.prefixes, prefix{hash: e.Hash, at: p.w.now, refs: t.refs.Sorted()})
	p.w.see("entry")
}

func (p *process) wouldAnswer() bool { return p.core.State(p.clock()) == status.Ready }

// check runs after every step of a process: one history, never the past, and bounded staleness.
func (p *process) check() {
	w, head := p.w, p.Head()
	t := &w.primary.truth
	if head.Position > t.head() || t.prefixes[head.Position].hash != head.Hash {
		w.fail("%s has an entry at %d that the primary never made", p.name, head.Position)
	}
	if state := p.core.State(p.clock()); state == status.Stopped { // no two processes ever share a name here
		w.fail("%s has stopped: %v", p.name, p.core.Problems(p.clock()))
	} else if state != status.Ready {
		return
	}
	if head.Position < p.shown {
		w.fail("%s shows position %d after it showed %d", p.name, head.Position, p.shown)
	}
	p.shown = head.Position
	if head.Position < t.head() {
		if age := w.now - t.prefixes[head.Position+1].at; age > w.MaxStaleness {
			w.fail("%s answers at position %d, which has been out of date for %s", p.name, head.Position, age)
		}
	}
}

// read is a client: it reads everything, holds its view for a while, and sometimes asks for the latest.
func (p *process) read() {
	w := p.w
	if w.chance(0.5) && len(p.waiters) == 0 {
		confirmed := w.primary.truth.head()
		p.waiters = append(p.waiters, waiter{ticket: p.core.WantProof(p.clock()), settled: true, done: func(ledger.Mark) {
			if at := p.Head().Position; at < confirmed {
				w.fail("%s gave a read of the latest at position %d, after %d was confirmed", p.name, at, confirmed)
			}
			w.see("latest read")
		}})
	}
	if !p.wouldAnswer() {
		w.see("read refused")
		return
	}
	view, unpin := p.View(), func() {}
	if !view.HasAll() {
		unpin = p.pin(view.Head().Position)
	}
	p.after(w.upTo(2*w.CollectGap), func() {
		defer unpin()
		defer view.Release()
		p.checkView(view)
		w.see("read")
	})
}

// checkView checks that deleted stays deleted, and that the data is whole.
func (p *process) checkView(view *store.View) {
	var refs []ledger.LiveRef
	var targets []chunk.Addr
	for live, err := range view.All() {
		p.w.must(err, p.name, "list its refs")
		refs, targets = append(refs, live), append(targets, live.Target)
	}
	position := view.Head().Position
	if want := p.w.primary.truth.prefixes[position].refs; !slices.Equal(refs, want) {
		p.w.fail("%s shows %v at position %d, and the primary had %v", p.name, refs, position, want)
	}
	if view.HasAll() {
		_, err := chunktest.Walk(ctx, view, targets...)
		p.w.must(err, p.name, "read all that it shows")
		return
	}
	_, err := chunktest.Walk(ctx, through{p, view}, targets...)
	p.w.checkKept(p, position, err)
	p.w.see("read through")
}

// checkResync allows a snapshot to skip entries only for a node that is empty or below the floor.
func (p *process) checkResync(from ledger.Position) {
	view := p.View()
	defer view.Release()
	p.checkView(view)
	if from == 0 {
		p.w.see("first copy")
	} else if floor := p.w.primary.roster.Rules.Floor; from < floor {
		p.w.see("resync")
	} else {
		p.w.fail("%s was resynced from position %d, although the floor is %d", p.name, from, floor)
	}
}

// checkKept fails if the primary has answered that it lacks a chunk of a position which a node still reads through.
// Only the end of the node's hold excuses that.
func (w *world) checkKept(p *process, position ledger.Position, err error) {
	if !chunk.IsMissing(err) {
		return
	}
	if floor := w.primary.roster.Rules.Floor; position >= floor {
		w.fail("%s needs position %d, and its chunks were pruned although the floor is %d: %v", p.name, position, floor, err)
	}
	w.see("chunks pruned past a hold")
}

const (
	// settling covers messages that lag still holds, and a few copies in a row down the deepest chain.
	settling = 5 * time.Minute
	quiet    = 20 * time.Second
	// A quiet link carries, each second, two offers and its share of reports, asks and answers.
	heartbeatsPerSecond = 6
)

// checkConvergence demands that a healed cluster comes to one state, that the floor reaches it, and that it falls quiet.
func (w *world) checkConvergence() {
	head := w.primary.store.Head()
	converged := func() bool {
		return w.primary.roster.Rules.Floor == head.Position && !slices.ContainsFunc(w.nodes, func(n *node) bool {
			return n.process.Head() != head || n.process.HasGap() || !n.process.wouldAnswer() || n.process.core.Route().Rules.Floor != head.Position
		})
	}
	lagging := w.now + min(w.LongestFault, 90*time.Second)
	for deadline := w.now + settling + w.Limits.MinHistory; !converged() || w.now < lagging; w.runUntil(w.now + time.Second) {
		if w.now > deadline {
			w.fail("no convergence on position %d; the floor is %d, held by %q; %v", head.Position, w.primary.roster.Rules.Floor, w.primary.roster.HeldBy, w.stragglers())
		}
	}
	w.runUntil(w.now + quiet)
	var wires []*wire
	for _, n := range w.nodes {
		wires = append(wires, n.wires...)
	}
	for _, l := range wires {
		l.messages, l.records = 0, 0
	}
	w.runUntil(w.now + quiet)
	w.checkQuiet(wires)
	for _, n := range w.nodes {
		view := n.process.View()
		n.process.checkView(view)
		view.Release()
		if slices.ContainsFunc(n.process.core.Problems(n.process.clock()), func(p status.Problem) bool { return p.Kind == status.Cycle }) {
			w.see("cycle named")
		}
	}
}

func (w *world) checkQuiet(wires []*wire) {
	// Each node's asks and answers cross every link above it, and relays pass reports on at each tick.
	asks := 2 * len(w.nodes) * int(quiet/min(w.MaxStaleness/5, 2*time.Second)+1)
	limit := int(quiet.Seconds())*heartbeatsPerSecond + int(quiet/protocol.TickInterval) + asks
	for _, l := range wires {
		if l.records > 0 || l.messages > limit {
			w.fail("the link from %s to %s carried %d entries and %d messages in %s of quiet", l.follower.name, l.address, l.records, l.messages, quiet)
		}
	}
}

func (w *world) stragglers() (nodes []status.Node) {
	for _, n := range w.nodes {
		if node := n.process.core.Status(n.process.clock()); node.State != status.Ready || node.Position != w.primary.truth.head() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// settling covers messages that lag still holds, and a few copies in a row down the deepest chain.
	settling = 5 * time.Minute
	quiet    = 20 * time.Second
	// orphansLife is how long a node keeps a shipment of a history that never comes: a minute in wait for its turn, ten
	// seconds of grace, and one until the next sweep.
	orphansLife = 71 * time.Second
	// A quiet link carries, each second, two offers and its share of reports, asks and answers.
	heartbeatsPerSecond = 6
)

// checkConvergence demands that a healed cluster comes to one state, that the floor reaches it, that it falls quiet,
// and that nothing is left of what was rolled back.
func (w *world) checkConvergence() {
	faultsEnd := max(w.now, w.laggingUntil)
	lagging := max(faultsEnd, w.now+min(w.LongestFault, 90*time.Second))
	w.await("the cluster converges", settling+w.Limits.MinHistory, func() bool {
		return w.now >= lagging && len(w.top.stragglers())+len(w.stragglers()) == 0 && w.top.floor() == w.truth.head()
	})
	w.hushed = true
	w.await("the clients end", settling+2*w.CollectGap, func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.process.open) > 0 })
	})
	w.checkReads(w.nodes...)
	w.collectEverywhere()
	w.runFor(quiet)
	w.checkQuiet()
	for w.now < faultsEnd+orphansLife && slices.ContainsFunc(w.nodes, (*node).hasShipments) {
		w.runFor(checkInterval)
	}
	w.checkNothingIsLeft()
	for _, n := range w.nodes {
		problems := n.process.follower.Status().Problems
		if slices.ContainsFunc(problems, func(p status.Problem) bool { return p.Kind == status.Cycle }) {
			w.see("cycle named")
		}
	}
}

// checkSurvivors demands what a promotion depends on: with no voter left, a follower still gets all that it keeps from
// an upstream that has it. The model has one log, so the voters then come back in place of a promoted node.
func (w *world) checkSurvivors() {
	w.Shipping, w.Bare = 0.3, 0.5 // so that the last entries arrive before their chunks
	for range 3 {
		w.primary.change()
	}
	w.runFor(w.upTo(w.upTo(time.Second)))
	w.heal()
	w.votersLost = true
	defer func() { w.votersLost = false }()
	for _, v := range w.primary.voters {
		v.stop()
	}
	couldFill := func(n *node) bool {
		return n.process.store.HasGap() && slices.ContainsFunc(w.nodes, func(upstream *node) bool {
			has := upstream.process.store
			return slices.Contains(n.Upstreams, upstream.Name) && !has.HasGap() && !has.Keeps().Partial &&
				reflect.DeepEqual(has.Head(), n.process.store.Head())
		})
	}
	w.runFor(min(w.LongestFault, 90*time.Second))
	w.await("the survivors share what they have", settling, func() bool {
		return !slices.ContainsFunc(w.nodes, couldFill)
	})
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.store.HasGap() }) {
		w.see("commit lost with the voters")
	}
}

// await runs the world until a condition holds.
func (w *world) await(what string, patience time.Duration, holds func() bool) {
	for deadline := w.now + patience; !holds(); w.runFor(checkInterval) {
		if w.now > deadline {
			w.fail("waited %s in vain until %s; the head is %d and the floor %d; %v; %v", patience, what,
				w.truth.head(), w.top.floor(), w.top.stragglers(), w.stragglers())
		}
	}
}

// stragglers describes the running nodes that are not ready, whole, at the floor and on their own upstreams.
func (w *world) stragglers() (nodes []string) {
	for _, n := range w.nodes {
		if p := n.process; p != nil && (!n.isCurrent() || p.borrows() || p.floor() != w.top.floor()) {
			nodes = append(nodes, fmt.Sprintf("%+v", p.follower.Status()))
		}
	}
	return nodes
}

func (p *process) borrows() bool {
	return slices.ContainsFunc(p.follower.Status().Upstreams, func(u status.Upstream) bool { return u.Borrowed })
}

func (p *process) followed() string {
	for _, u := range p.follower.Status().Upstreams {
		if u.Following {
			return u.Address
		}
	}
	return ""
}

// runSteadily runs the world, in which a node may only move to an upstream that it lists earlier than its present one.
func (w *world) runSteadily(d time.Duration) {
	ranks := map[*node]int{}
	for end := w.now + d; w.now < end; w.runFor(time.Second) {
		for _, n := range w.nodes {
			rank := slices.Index(n.Upstreams, n.process.followed())
			if earlier, known := ranks[n]; rank < 0 || known && rank > earlier || n.process.borrows() {
				w.fail("%s has left its upstream for no reason: %+v", n.Name, n.process.follower.Status())
			}
			ranks[n] = rank
		}
	}
}

// isCurrent reports whether the node answers at the primary's head, and has all that it keeps.
func (n *node) isCurrent() bool {
	p := n.process
	return p != nil && reflect.DeepEqual(p.store.Head(), n.w.top.head()) && !p.store.HasGap() &&
		p.follower.Status().State == status.Ready
}

// checkReads demands that each of the nodes can read all that it shows.
func (w *world) checkReads(nodes ...*node) {
	var all []*transaction
	for _, n := range nodes {
		tx := n.process.begin()
		if tx == nil {
			w.fail("%s refuses reads: %+v", n.Name, n.process.follower.Status())
		}
		all = append(all, tx)
	}
	w.finish(all...)
	for _, tx := range all {
		w.must(tx.err, tx.Name, "read all that it shows")
	}
}

// finish has transactions read everything, and waits for them.
func (w *world) finish(all ...*transaction) {
	for _, tx := range all {
		tx.readAll()
	}
	w.await("the reads end", settling, func() bool {
		return !slices.ContainsFunc(all, func(tx *transaction) bool { return !tx.done })
	})
}

func (w *world) collectEverywhere() {
	w.top.collect(true)
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			p.step(func() { p.collect(true) })
		}
	}
}

func (w *world) checkQuiet() {
	for _, l := range w.network.wires {
		l.messages, l.records = 0, 0
	}
	w.runSteadily(quiet)
	// Each node's asks and answers cross every link above it, and relays pass reports on at each tick.
	asks := 2 * len(w.nodes) * int(quiet/min(w.MaxStaleness/5, 2*time.Second)+1)
	limit := int(quiet.Seconds())*heartbeatsPerSecond + int(quiet/protocol.TickInterval) + asks
	for _, l := range w.network.wires {
		if isRaft := slices.Contains(w.voterNames(), l.from); l.records > 0 || l.messages > limit && !(isRaft && w.Real != nil) {
			w.fail("the link from %s to %s carried %d entries and %d messages in %s of quiet",
				l.from, l.to, l.records, l.messages, quiet)
		}
	}
}

// checkNothingIsLeft runs once the floor has passed every entry, so that no shipment is worth keeping.
func (w *world) checkNothingIsLeft() {
	for name, st := range w.top.stores() {
		w.checkNoSpools(name, st)
	}
	for _, n := range w.nodes {
		w.checkNoSpools(n.Name, n.process.store)
	}
	w.checkNoUnnamedFiles()
	w.collectEverywhere()
	w.checkNoNodeHas(w.rolledBack...)
}

func (n *node) hasShipments() bool { return n.process.store.Stats().SpooledBytes != 0 }

// checkNoSpools checks the store's own count, by which it decides whether there is room for more shipments.
func (w *world) checkNoSpools(name string, st *store.Store) {
	if bytes := st.Stats().SpooledBytes; bytes != 0 {
		w.fail("%s still has %d bytes of shipments", name, bytes)
	}
}

func (w *world) checkNoNodeHas(roots ...chunk.Addr) {
	for name, st := range w.top.stores() {
		w.checkLacks(name, st, roots...)
	}
	for _, n := range w.nodes {
		w.checkLacks(n.Name, n.process.store, roots...)
	}
}

func (w *world) checkLacks(name string, st *store.Store, roots ...chunk.Addr) {
	view := st.View()
	defer view.Release()
	for _, root := range roots {
		has, err := view.Has(root)
		if w.must(err, name, "look for a chunk"); has {
			w.fail("%s still has %s, which nothing needs", name, root)
		}
	}
}

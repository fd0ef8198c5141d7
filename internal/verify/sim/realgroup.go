package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	product "github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// realGroup is the production code of package primary, each voter with a machine of its own.
//
// Its truth is every entry that any voter has ever shown. No voter may show another one at that position, whatever it has
// lost since.
type realGroup struct {
	churn
	voters []*realVoter
	starts int
	// highestFloor is that of any voter so far.
	highestFloor reflog.Position
	writes       map[reflog.RequestID]*write
	// atConfirmation, unless it is nil, runs once, at the moment at which the next write is confirmed.
	atConfirmation func()
}

func newRealGroup(w *world) *realGroup {
	g := &realGroup{writes: map[reflog.RequestID]*write{}}
	g.churn = churn{w: w, truth: &w.truth, submit: g.submitAnywhere}
	var err error
	w.authority, err = peer.NewAuthority(cluster)
	w.must(err, "the simulator", "make an authority")
	var peers []product.Voter
	for i, name := range w.voterNames() {
		peers = append(peers, product.Voter{Name: name, Address: name + voterPort})
		for _, other := range w.voterNames()[:i] {
			latency := nearLatency + w.plan.upTo(w.Real.Distance)
			for _, l := range w.wiresBetween(name, other) {
				l.latency = latency
			}
		}
	}
	for _, name := range w.voterNames() {
		g.voters = append(g.voters, g.foundVoter(name, peers))
	}
	for _, v := range g.voters {
		v.start()
	}
	return g
}

func (w *world) wiresBetween(a, b string) []*wire {
	return []*wire{w.wire(w.plan, a, b), w.wire(w.plan, b, a)}
}

func (g *realGroup) running() (processes []*voterProcess) {
	for _, v := range g.voters {
		if v.process != nil {
			processes = append(processes, v.process)
		}
	}
	return processes
}

// leader returns nil if no voter thinks that it leads.
func (g *realGroup) leader() *realVoter {
	for _, p := range g.running() {
		if p.group.Leading() {
			return p.realVoter
		}
	}
	return nil
}

func (g *realGroup) observe() {
	w, running := g.w, g.running()
	// The voters may be applying entries meanwhile, so what is checked is read before the truth is extended.
	heads, floor := make([]reflog.Head, len(running)), g.highestFloor
	for i, p := range running {
		heads[i], floor = p.store.Head(), max(floor, p.group.Floor())
	}
	for _, p := range running {
		// One that has taken a snapshot lacks the entries, but its donor has them.
		for p.store.Head().Position > g.truth.head() && p.store.Oldest() <= g.truth.head() {
			records, err := p.store.Records(g.truth.head(), 0)
			w.must(err, p.name, "read its log")
			w.record(records[0].Entry)
			g.landed(records[0].Entry)
		}
	}
	for i, head := range heads {
		if head.Position > g.truth.head() || g.truth.at(head.Position).hash != head.Hash {
			w.fail("%s has another entry at %d than the group has shown there, whose last is %d",
				running[i].name, head.Position, g.truth.head())
		}
	}
	if floor > g.highestFloor {
		g.raiseFloor(floor)
	}
}

// raiseFloor cannot tell which reports have reached a leader. So it checks holds only while none can have run out.
func (g *realGroup) raiseFloor(floor reflog.Position) {
	w, before := g.w, g.highestFloor
	g.highestFloor = floor
	w.checkMinHistory(floor, w.Limits.Interval())
	for _, n := range w.nodes {
		if w.now >= w.Limits.Hold-w.Limits.Interval() {
			n.overrun = floor
		} else if p := n.process; p != nil && p.hasAnswered && p.store.Head().Position < floor {
			w.fail("the floor rose from %d to %d, past %s at %d, which has its hold", before, floor, n.Name, p.store.Head().Position)
		}
	}
	w.see("floor rose")
}

func (g *realGroup) head() (furthest reflog.Head) {
	for _, p := range g.running() {
		if head := p.store.Head(); head.Position >= furthest.Position {
			furthest = head
		}
	}
	return furthest
}

func (g *realGroup) floor() reflog.Position { return g.highestFloor }

// watchFor uses that a store goes back only at a start.
func (g *realGroup) watchFor(position reflog.Position) func() bool {
	isBehind := slices.ContainsFunc(g.running(), func(p *voterProcess) bool { return p.store.Head().Position < position })
	starts := g.starts
	return func() bool { return isBehind || g.starts > starts }
}

func (g *realGroup) stores() map[string]*store.Store {
	stores := map[string]*store.Store{}
	for _, p := range g.running() {
		stores[p.name] = p.store
	}
	return stores
}

func (g *realGroup) stragglers() (voters []string) {
	for _, p := range g.running() {
		if s := p.group.Status(); s.State != status.Ready || s.Position != g.truth.head() || p.unanswered > 0 {
			voters = append(voters, fmt.Sprintf("%+v, with %d writes under way", s, p.unanswered))
		}
	}
	return voters
}

// collect waits for the passes, since they wait for the disks.
func (g *realGroup) collect(full bool) {
	running := g.running()
	for _, p := range running {
		p.collect(full)
	}
	g.w.await("the voters have collected", time.Minute, func() bool {
		return !slices.ContainsFunc(running, func(p *voterProcess) bool { return p.collections > 0 })
	})
}

func (g *realGroup) heal() {
	g.atConfirmation = nil
	for _, v := range g.voters {
		v.start()
		v.resume()
		v.mendDisk()
	}
}

// awaitReady waits for the voters that are running.
func (g *realGroup) awaitReady() {
	g.w.await("the voters are ready", settling, func() bool { return len(g.stragglers()) == 0 })
}

// close has nothing to do, since each store ends with its process.
func (*realGroup) close() {}

package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/protocol"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

// ctx never ends: nothing in a simulation blocks.
var ctx = context.Background()

// node is a follower's machine, which outlasts its processes.
type node struct {
	w         *world
	name      string
	role      status.Role
	upstreams []string
	wires     []*wire
	below     connections

	disk *vfs.MemFS
	// backup is an old copy of the disk, and place counts the disks and boots that the node has had.
	backup *vfs.MemFS
	place  int
	// offset makes its clock unlike any other.
	offset  time.Duration
	process *process

	// shown is the highest position at which any of its processes would have answered a read.
	shown ledger.Position
}

func newNode(w *world, name string, role status.Role, upstreams []string) *node {
	n := &node{w: w, name: name, role: role, upstreams: upstreams, disk: vfs.NewCrashableMem()}
	n.boot()
	return n
}

func (n *node) boot() { n.place, n.offset = n.place+1, n.w.upTo(1000*time.Hour)-n.w.now }

func (w *world) openStore(name string, disk vfs.FS, keepHistory bool) *store.Store {
	st, err := store.Open(store.Options{
		Dir: "data", FS: disk, Cluster: "sim", Format: chunktest.Format{}, KeepHistory: keepHistory, KeepDeltas: true,
		Logger: slog.New(slog.DiscardHandler),
	})
	w.must(err, name, "open its store")
	return st
}

// process is one run of a node. It is the protocol.Host of its core.
type process struct {
	*node
	*store.Store
	core   *protocol.Follower
	dead   bool
	paused bool
	// deferred is what happened while it was paused.
	deferred []func()

	tickAt    time.Duration
	lastRoute protocol.Route
	waiters   []waiter
	copied    uint64
	filling   bool
	// pins are the positions that views and fills read through.
	pins []ledger.Position
}

// waiter wants a proof: for a follower below once it is answered, or for a read once it is settled.
type waiter struct {
	ticket  protocol.Ticket
	settled bool
	done    func(ledger.Mark)
}

func (n *node) start() {
	if n.process != nil {
		return
	}
	w := n.w
	p := &process{node: n, Store: w.openStore(n.name, n.disk, n.role == status.Relay)}
	n.process = p
	p.core = protocol.NewFollower(p.clock(), protocol.Config{
		Self: status.Self{Name: n.name, Role: n.role}, Instance: w.random.Uint64(), Place: fmt.Sprint(n.name, n.place),
		Settings: protocol.Settings{Upstreams: n.upstreams, MaxStaleness: w.MaxStaleness},
	}, p)
	for _, l := range n.wires {
		l.dial(p)
	}
	p.when(func() {})
	p.every(time.Second, func() { w.must(p.Sync(ctx), n.name, "sync") })
	p.every(w.CollectGap, p.collect)
	p.every(w.CollectGap, p.read)
}

// crash ends the process, and loses all of its unsynced writes or none.
func (n *node) crash(powerLoss bool) {
	p := n.process
	if p == nil {
		return
	}
	p.dead, n.process = true, nil
	if powerLoss {
		n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
		n.boot()
	} else {
		n.disk = n.copyOfDisk()
	}
	n.below.each((*connection).close)
	for _, l := range n.wires {
		if l.connection != nil {
			l.connection.close()
		}
	}
}

func (p *process) clock() time.Duration { return p.w.now + p.offset }

// when runs one step of the process, and then checks it.
func (p *process) when(do func()) {
	switch {
	case p.dead:
	case p.paused:
		p.deferred = append(p.deferred, do)
	default:
		do()
		p.passOn()
		p.fill()
		p.planTick()
		p.check()
	}
}

func (p *process) after(delay time.Duration, do func()) { p.w.after(delay, func() { p.when(do) }) }

func (p *process) every(interval time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		p.after(interval, again)
	}
	p.after(p.w.upTo(interval), again)
}

// planTick brings the next tick forward if the core wants that.
func (p *process) planTick() {
	at := p.w.now + p.core.NextTick()
	if p.tickAt != 0 && p.tickAt <= at {
		return
	}
	p.tickAt = at
	p.after(at-p.w.now, func() {
		if p.tickAt == at {
			p.tickAt = 0
			p.core.Tick(p.clock())
		}
	})
}

func (p *process) resume() {
	deferred := p.deferred
	p.paused, p.deferred = false, nil
	// A query may be the first thing to run after a pause.
	p.when(func() {})
	for _, do := range deferred {
		p.when(do)
	}
}

// passOn tells waiters and followers of what the last step changed.
func (p *process) passOn() {
	freshness := p.core.Freshness()
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		ready := freshness.Settled >= w.ticket || !w.settled && freshness.Answered >= w.ticket
		if ready {
			w.done(freshness.Head)
		}
		return ready
	})
	if len(p.below) == 0 {
		return
	}
	if route := p.core.Route(); !slices.Equal(route.Path, p.lastRoute.Path) || route.Rules.Newer(p.lastRoute.Rules) || !route.Claims.Equal(p.lastRoute.Claims) {
		p.lastRoute = route
		p.below.each((*connection).offer)
	}
}

func (p *process) collect() {
	floor := p.core.Route().Rules.Floor
	collected, err := p.Collect(ctx, store.CollectOptions{Floor: floor, Full: p.w.chance(0.3)})
	p.w.must(err, p.name, "collect")
	if collected.ChunksRemoved > 0 {
		p.w.see("chunks collected")
	}
	if collected.EntriesPruned > 0 {
		p.w.see("log pruned")
	}
}

func (p *process) Send(address string, m protocol.Up) {
	if c := p.wireTo(address).connection; c != nil {
		c.sendUp(m)
	}
}

func (p *process) Describe(*status.Node) {}

func (p *process) Copied() uint64 { return p.copied }

func (n *node) wireTo(address string) *wire { return n.wires[slices.Index(n.upstreams, address)] }

// The rest makes a relay a feeder.

func (n *node) serving() *store.Store {
	if n.process == nil {
		return nil
	}
	return n.process.Store
}

func (n *node) when(do func()) {
	if n.process != nil {
		n.process.when(do)
	}
}

func (n *node) downstream() *connections { return &n.below }

func (n *node) route() protocol.Route { return n.process.core.Route() }

func (n *node) report(reports []protocol.Report) { n.process.core.Relay(reports) }

func (n *node) prove(answer func(ledger.Mark)) {
	p := n.process
	if len(p.waiters) < 2*protocol.MaxAsks*len(n.below) {
		p.waiters = append(p.waiters, waiter{ticket: p.core.WantProof(p.clock()), done: answer})
	}
}

func (n *node) join(join protocol.Join, hops int, answer func(uint64, error)) {
	if address, ok := n.process.core.WayUp(); ok && hops < 32 {
		n.wireTo(address).join(join, hops+1, answer)
	} else {
		answer(0, errUnreachable)
	}
}

package sim

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// node is a follower's machine, which outlasts its processes.
type node struct {
	Placement
	w     *world
	wires []*wire

	disk *vfs.MemFS
	// backup is an old copy of the disk, and place counts the disks and boots that the node has had.
	backup *vfs.MemFS
	place  int
	// cacheDir is real. Each process gets a copy, since a killed one takes a moment to let go of its own.
	cacheDir  string
	cacheSize int64
	// format is that of the chunks which it receives.
	format chunk.Format
	// offset makes its clock unlike any other.
	offset  atomic.Int64
	process *process

	// shown is the highest position at which any of its processes would have answered a read.
	shown reflog.Position
	// overrun is the highest floor that has passed what the node needed, which takes the end of its hold.
	overrun reflog.Position
	// killIn, if positive, counts the steps of filling in that are left before it is killed.
	killIn int
}

func (w *world) addNode(placement Placement) *node {
	n := &node{Placement: placement, w: w, disk: vfs.NewCrashableMem(), format: chunktest.Format{},
		cacheSize: pick(w.plan, []int64{16 << 10, 1 << 30})}
	for _, address := range n.Upstreams {
		n.wires = append(n.wires, w.wire(w.plan, n.Name, hostOf(address)))
	}
	n.newCacheDir()
	n.boot()
	w.nodes = append(w.nodes, n)
	return n
}

func (n *node) boot() {
	n.place++
	n.offset.Store(int64(time.Second + n.w.upTo(1000*time.Hour) - n.w.now))
}

func (w *world) openStore(name string, disk vfs.FS, keepHistory bool) *store.Store {
	return w.openSyncingStore(name, disk, keepHistory, 0)
}

func (w *world) openSyncingStore(name string, disk vfs.FS, keepHistory bool, syncInterval time.Duration) *store.Store {
	st, err := store.Open(store.Options{
		Dir: dataDir, FS: watchedDisk{FS: disktest.Over(disk), owner: name, open: &w.openFiles},
		Cluster: cluster, Format: chunktest.Format{}, KeepHistory: keepHistory, SyncInterval: syncInterval, Logger: silent,
	})
	w.must(err, name, "open its store")
	return st
}

// process is one run of a node.
type process struct {
	*node
	*program
	w        *world
	store    *store.Store
	follower *follower.Follower
	// frozenAt is what its clock shows while it is paused.
	frozenAt atomic.Int64
	// forCPU is told of each pause. To watch for them would slow the simulated clock down.
	forCPU      owndelay.Meter
	last        progress
	hasAnswered bool
	open        []*transaction
}

// start assembles a follower as package node does.
func (n *node) start() {
	if n.process != nil {
		return
	}
	w := n.w
	p := &process{node: n, w: w, program: w.newProgram(n.Name, n.Role)}
	p.store = w.openStore(n.Name, n.disk, n.Role == status.Relay)
	cache := diskcache.New(n.cacheDir, n.cacheSize)
	opts := transfer.Options{
		Credentials: p.credentials, Store: p.store, Format: n.format, Cache: cache,
	}
	if n.Role == status.Replica {
		opts.SiblingAddress = n.Name
	}
	exchange := transfer.New(opts)
	p.closers = append(p.closers, func() { _ = p.store.Close() }, p.releaseViews, cache.Close, exchange.Close)
	forCPU := &p.forCPU
	if w.watching {
		forCPU = nil
	}
	p.follower = follower.NewFollower(follower.Options{
		Settings: follower.Settings{
			Upstreams: n.Upstreams, MaxStaleness: w.MaxStaleness, Discover: w.Discover, Feeds: w.Feeds,
		},
		Self:        status.Self{Name: n.Name, Role: n.Role, Peer: n.Name},
		Credentials: p.credentials, Store: p.store, Exchange: exchange,
		Cache: cache, Format: chunktest.Format{}, Place: fmt.Sprint(n.Name, n.place), Logger: silent, Clock: p.clock,
		ForCPU: forCPU,
	})
	if n.Role == status.Replica {
		follower.Share(p.server, exchange, p.follower)
	} else {
		follower.Serve(p.server, p.store, exchange, p.follower)
	}
	n.process, p.afterStep, p.onEntry = p, p.check, p.countEntry
	n.keep(n.Keeps)
	p.last = p.progress()
	p.tasks.Go(func() {
		err := p.follower.Run(p.life)
		w.post(func() { w.must(err, n.Name, "follow") })
	})
	p.every(time.Second, func() { w.must(p.store.Sync(ctx), n.Name, "sync") })
	p.every(w.CollectGap, func() { p.collect(w.chance(0.3)) })
	p.every(w.CollectGap, p.readAtRandom)
}

func (p *process) releaseViews() {
	for _, tx := range p.open {
		tx.view.Release()
	}
}

// keep changes the node's setting.
func (n *node) keep(keeps reflog.Selection) {
	n.Keeps = keeps
	if p := n.process; p != nil {
		p.whenAwake(func() { n.w.must(p.follower.Keep(ctx, n.Keeps), n.Name, "change what it keeps") })
	}
}

// crash ends the process, and loses all of its unsynced writes or none.
func (n *node) crash(powerLoss bool) {
	p := n.process
	if p == nil {
		return
	}
	if powerLoss {
		n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	} else {
		n.disk = n.copyOfDisk()
	}
	n.process = nil
	n.copyCache()
	p.freeze()
	p.kill(powerLoss)
	if powerLoss {
		n.boot()
	}
}

func (p *process) clock() time.Duration {
	if frozenAt := p.frozenAt.Load(); frozenAt != 0 {
		return time.Duration(frozenAt)
	}
	return time.Since(p.w.began) + time.Duration(p.offset.Load())
}

func (p *process) freeze() { p.frozenAt.Store(int64(p.clock())) }

func (p *process) floor() reflog.Position {
	route, _ := p.follower.Route()
	return route.Rules.Floor
}

func (p *process) collect(full bool) {
	p.noteProgress()
	collected, err := p.store.Collect(ctx, store.CollectOptions{Floor: p.floor(), Full: full})
	p.w.must(err, p.Name, "collect")
	if collected.ChunksRemoved > 0 {
		p.w.see("chunks collected")
	}
	if collected.EntriesPruned > 0 {
		p.w.see("log pruned")
	}
	p.w.checkStore(p.Name, p.store, p.Role)
}

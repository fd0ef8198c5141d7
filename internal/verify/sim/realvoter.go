package sim

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	product "github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// A voter's real directory has what it keeps outside its data: a file, and what stands for its machine's memory.
	milestoneFile, memoryDir = "reached", "memory"
	// voterSyncInterval is the default of sync_interval.
	voterSyncInterval = time.Second
	// recovery is how long a voter must have been well before all that it has caught up with counts as on its disk.
	recovery = 5 * voterSyncInterval
)

// realVoter is a voter's machine, which outlasts its processes.
type realVoter struct {
	g     *realGroup
	w     *world
	name  string
	peers []product.Voter

	image
	backup *image
	// usualSync is how long a sync takes, unless logSync or storeSync is more.
	usualSync          time.Duration
	logSync, storeSync atomic.Int64
	diskHangs          atomic.Bool
	// read is how long each read of a file takes.
	read atomic.Int64
	// hasLostData lasts from the loss of its disk until it has recovered.
	hasLostData bool
	clock       bootClock
	process     *voterProcess
}

// image is all that a machine has. Each process gets a copy, since a killed one takes a moment to stop writing.
type image struct {
	disk *vfs.MemFS
	dir  string
}

// bootClock implements clocks.Source.
type bootClock struct{ bootedAt time.Time }

func (c bootClock) Now() (time.Time, time.Duration) {
	return time.Now().Round(0), time.Since(c.bootedAt)
}

func (bootClock) Slewed() time.Duration { return 0 }

func (g *realGroup) foundVoter(name string, peers []product.Voter) *realVoter {
	w := g.w
	v := &realVoter{g: g, w: w, name: name, peers: peers, usualSync: w.plan.upTo(w.Real.Sync)}
	v.image = v.emptyImage()
	v.boot()
	st := w.openStore(name, v.disk, true)
	w.must(product.Bootstrap(ctx, st, disktest.Over(v.disk), dataDir, peers), name, "found the group")
	w.must(st.Close(), name, "close its store")
	return v
}

func (v *realVoter) boot() { v.clock.bootedAt = time.Now().Add(-time.Second - v.w.upTo(time.Hour)) }

func (v *realVoter) emptyImage() image {
	dir, err := os.MkdirTemp(v.w.dir, v.name+"-")
	if err == nil {
		err = os.Mkdir(filepath.Join(dir, memoryDir), 0o700)
	}
	v.w.must(err, "the simulator", "make a directory")
	return image{disk: vfs.NewCrashableMem(), dir: dir}
}

// copyImage is what the next process would find. A power loss ends the memory, and all or some of what was not synced.
func (v *realVoter) copyImage(powerLoss bool) image {
	synctest.Wait()
	next, kept := v.emptyImage(), 100
	v.w.must(os.CopyFS(next.dir, os.DirFS(v.dir)), "the simulator", "copy a directory")
	if powerLoss {
		volatile.RemoveAll(filepath.Join(next.dir, memoryDir), v.owner())
		if kept = 0; v.w.chance(v.w.Real.Tearing) {
			kept = 50
		}
	}
	next.disk = v.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: v.w.Rand})
	return next
}

// owner stands for the voter's configuration, by which its records in memory are named.
func (v *realVoter) owner() string { return filepath.Join(v.w.dir, v.name) }

// voterProcess is one run of a real voter.
type voterProcess struct {
	*realVoter
	*program
	w     *world
	store *store.Store
	group *product.Group
	// isUp is set once the director no longer uses the disk, for it must not wait.
	isUp atomic.Bool
	// isStopping says that it has had a signal, and will end without answering its clients.
	isStopping bool
	// collections and unanswered count the passes and the writes that are under way.
	collections, unanswered int
	unwellAt, pausedAt      time.Duration
	// ownDelay is told of each pause, since the voter's own timers still fire in one.
	ownDelay owndelay.Meter
}

// start assembles a voter as package node does.
func (v *realVoter) start() {
	if v.process != nil {
		return
	}
	w := v.w
	p := &voterProcess{realVoter: v, w: w, program: w.newProgram(v.name, status.Primary), unwellAt: w.now}
	disk := errorfs.Wrap(v.disk, errorfs.InjectorFunc(p.delayDisk))
	p.store = w.openSyncingStore(v.name, disk, true, voterSyncInterval)
	exchange := transfer.New(transfer.Options{Credentials: p.credentials, Store: p.store, Format: chunktest.Format{}})
	memory := filepath.Join(v.dir, memoryDir)
	places := milestone.Places{
		File: filepath.Join(v.dir, milestoneFile), Cluster: cluster,
		Memory: volatile.Of(memory, v.owner(), ""), Note: volatile.Of(memory, v.owner(), "note"),
	}
	p.closers = append(p.closers, func() { _ = p.store.Close() }, exchange.Close, places.Memory.Close, places.Note.Close)
	var err error
	p.group, err = product.Open(ctx, product.Options{
		Settings: product.Settings{Peers: slices.Clone(v.peers), Hold: w.Limits.Hold, MinHistory: w.Limits.MinHistory},
		Self:     status.Self{Name: v.name, Role: status.Primary, Peer: v.name + voterPort}, Credentials: p.credentials,
		Store: p.store, Exchange: exchange, Format: chunktest.Format{}, Filler: filler, Logger: silent,
		Dir: dataDir, FS: disktest.Over(disk), Milestones: places, Clock: v.clock, RaftLogBytes: w.Real.RaftLogBytes,
		OwnDelay: &p.ownDelay,
	}, p.server)
	w.must(err, v.name, "start")
	follower.Serve(p.server, p.store, exchange, p.group)
	v.process, p.afterStep = p, v.g.observe
	v.g.starts++
	p.isUp.Store(true)
	p.tasks.Go(func() {
		err := p.group.Run(p.life)
		p.tell(func() { w.fail("%s has ended: %v", v.name, err) })
	})
	p.tasks.Go(p.watchStore)
	p.every(checkInterval, p.checkStatus)
	p.every(w.CollectGap, func() { p.collect(w.chance(0.3)) })
	p.every(time.Second, p.readAtRandom)
}

func filler(ctx context.Context, stage chunk.ReadWriter) (chunk.Addr, error) {
	return stage.Put(ctx, chunktest.New([]byte("filler")).Data)
}

// tell has the director do something with a task's result, unless the process is killed first.
func (p *voterProcess) tell(do func()) { p.w.post(func() { p.whenAwake(do) }) }

// delayDisk comes before each use of the disk, so a power loss during a sync loses all of it.
func (p *voterProcess) delayDisk(op errorfs.Op) error {
	if delay := p.read.Load(); delay > 0 && op.Kind == errorfs.OpFileReadAt {
		parallel.Sleep(p.life, time.Duration(delay))
	}
	if p.isUp.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
		// Only syncs hang. Plain writes are made under mutexes, and simulated time stands still while anybody waits for one.
		for p.diskHangs.Load() && parallel.Sleep(p.life, time.Second) {
		}
		slow := &p.storeSync
		if strings.HasPrefix(op.Path, wal.DirIn(dataDir)) {
			slow = &p.logSync
		}
		parallel.Sleep(p.life, max(p.usualSync, time.Duration(slow.Load())))
	}
	return nil
}

// watchStore dates the entries that no frame brings about, such as those that wait for a sync.
func (p *voterProcess) watchStore() {
	for changed := p.store.Changed(); parallel.Await(p.life, changed) == nil; {
		changed = p.store.Changed()
		p.w.post(p.g.observe)
	}
}

func (p *voterProcess) checkStatus() {
	w, s := p.w, p.group.Status()
	p.ownDelay.Note(w.now, 0)
	switch {
	case s.State == status.Stopped:
		w.fail("%s has stopped: %v", p.name, s.Problems)
	case s.State == status.Copying:
		w.see("voter copying")
	case p.group.StandsAside():
		w.see("voter stands aside")
	}
	if s.State != status.Ready || p.logSync.Load()+p.storeSync.Load() > 0 || p.diskHangs.Load() {
		p.unwellAt = w.now
	} else if p.hasLostData && w.now-p.unwellAt > recovery {
		p.hasLostData = false
		w.see("voter's data restored")
	}
}

func (p *voterProcess) collect(full bool) {
	if p.collections > 0 && !p.w.healed || p.group.Status().State == status.Joining {
		return
	}
	p.g.observe()
	p.collections++
	options := store.CollectOptions{Floor: p.group.Floor(), Full: full}
	p.tasks.Go(func() {
		_, err := p.store.Collect(p.life, options)
		p.tell(func() {
			p.collections--
			p.w.must(err, p.name, "collect")
			p.w.checkStore(p.name, p.store, status.Primary)
		})
	})
}

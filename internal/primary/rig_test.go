package primary

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

const (
	database = "db"
	patience = 30 * time.Second
	poll     = 10 * time.Millisecond
)

var small = chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 256}

// rig is a group with real stores and TLS. Its disks are in memory, so that they can lose power or be copied. So is its
// network, so that a test can run inside synctest.Test, as each should unless it is about real time or real sockets.
type rig struct {
	testing.TB
	network   faultnet.Network
	authority peertest.Cluster
	graph     *chunktest.Graph
	nodes     []*node
	// configure may change the options of each start.
	configure func(*Options)
	realDisk  bool
}

// node keeps its port for the whole test, and hangs up on callers while it is down.
type node struct {
	*Group
	rig         *rig
	voter       Voter
	credentials *peer.Credentials
	dir         string
	// places is zero unless the test gives the node places outside its disk.
	places milestone.Places
	disk   *vfs.MemFS
	full   atomic.Bool
	// storeFull spares the Raft log, whose files have their blocks.
	storeFull atomic.Bool
	// distance delays each new connection to the node.
	distance atomic.Int64
	movedClock
	// stalled, unless it is nil, holds up each sync until it is closed.
	stalled atomic.Pointer[chan struct{}]
	// stallsAll extends that to every use of the disk.
	stallsAll    atomic.Bool
	stallsWrites atomic.Bool
	// stallsOnlyLog spares the store.
	stallsOnlyLog atomic.Bool
	accepted      atomic.Pointer[listener]
	// repair is store.Options.Repair.
	repair  func(context.Context, chunk.Addr) (chunk.Packed, error)
	stopRun func()
}

func newRig(t testing.TB, voters int, configure func(*Options)) *rig {
	return newRigOn(t, new(faultnet.Memory), voters, configure)
}

func newRigOn(t testing.TB, network faultnet.Network, voters int, configure func(*Options)) *rig {
	r := &rig{TB: t, network: network, configure: configure}
	r.found(voters)
	return r
}

func (r *rig) found(voters int) {
	if r.graph == nil {
		r.authority, r.graph = peertest.NewCluster(r), chunktest.NewGraph(1)
	}
	for range voters {
		r.addNode()
	}
	for _, n := range r.nodes {
		st := n.openStore()
		require.NoError(r, Bootstrap(r.Context(), st, n.filesystem(), n.dir, r.voters()))
		require.NoError(r, st.Close())
	}
	for _, n := range r.nodes {
		n.start()
	}
	r.awaitReady(r.nodes...)
}

func (r *rig) addNode() *node {
	socket, err := r.network.Listen()
	require.NoError(r, err)
	n := &node{rig: r, dir: "/data", disk: vfs.NewCrashableMem(), stopRun: func() {}}
	if r.realDisk {
		n.dir = r.TempDir()
	}
	n.voter = Voter{Name: fmt.Sprintf("p%d", len(r.nodes)+1), Address: socket.Addr().String()}
	n.credentials = r.authority.Node(r, n.voter.Name, status.Primary)
	n.credentials.DialSocket = r.network.Dial
	r.nodes = append(r.nodes, n)
	go n.accept(socket)
	r.Cleanup(func() {
		n.stop()
		_ = socket.Close()
	})
	return n
}

func (r *rig) voters() (voters []Voter) {
	for _, n := range r.nodes {
		voters = append(voters, n.voter)
	}
	return voters
}

// listener is one run's share of a node's socket.
type listener struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (n *node) accept(socket net.Listener) {
	for {
		conn, err := socket.Accept()
		if err != nil {
			return
		}
		time.AfterFunc(time.Duration(n.distance.Load()), func() { n.handOver(conn) })
	}
}

func (n *node) handOver(conn net.Conn) {
	if l := n.accepted.Load(); l != nil {
		select {
		case l.conns <- conn:
			return
		case <-l.closed:
		}
	}
	_ = conn.Close()
}

func (n *node) filesystem() disk.FS {
	if n.rig.realDisk {
		return disk.System
	}
	return disktest.Over(n.fs())
}

func (n *node) fs() vfs.FS {
	return errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isHung := n.stallsWrites.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose
		if stalled := n.stalled.Load(); stalled != nil && (isHung || n.stallsAll.Load() || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			if !n.stallsOnlyLog.Load() || strings.Contains(op.Path, "raft") {
				<-*stalled
			}
		}
		isFull := n.full.Load() || n.storeFull.Load() && !strings.Contains(op.Path, "raft")
		if isFull && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (n *node) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(n.rig.Output(), &slog.HandlerOptions{
		Level: slog.LevelWarn,
	})).With("node", n.voter.Name)
}

// openStore flushes only when it must, which leaves the most to the Raft log.
func (n *node) openStore() *store.Store {
	st, err := store.Open(store.Options{
		Dir: n.dir, FS: n.filesystem(), Cluster: n.credentials.Cluster, Format: chunktest.Format{},
		KeepHistory: true, SyncInterval: time.Hour, Logger: n.logger(), Repair: n.repair,
	})
	require.NoError(n.rig, err)
	return st
}

func (n *node) start() {
	r, st := n.rig, n.openStore()
	opts := Options{
		Settings: Settings{Peers: r.voters(), Hold: time.Hour, MinHistory: time.Hour},
		Self:     status.Self{Name: n.voter.Name, Role: status.Primary}, Credentials: n.credentials,
		Store: st, Format: chunktest.Format{}, Dir: n.dir, FS: n.filesystem(), Logger: n.logger(),
		Filler: filler, Milestones: n.places,
		Clock: &n.movedClock,
	}
	if r.configure != nil {
		r.configure(&opts)
	}
	server := peer.NewServer(n.credentials, slog.New(slog.DiscardHandler))
	opts.Exchange = transfer.New(transfer.Options{Credentials: n.credentials, Store: st, Format: chunktest.Format{}})
	g, err := Open(context.Background(), opts, server)
	require.NoError(r, err)
	follower.Serve(server, st, opts.Exchange, g)
	l := &listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	n.accepted.Store(l)
	ctx, cancel := context.WithCancel(context.Background())
	var parts sync.WaitGroup
	parts.Go(func() { assert.NoError(r, server.Serve(ctx, l)) })
	parts.Go(func() { assert.NoError(r, g.Run(ctx)) })
	n.Group, n.stopRun = g, sync.OnceFunc(func() {
		cancel()
		parts.Wait()
		opts.Exchange.Close()
		next := n.copyDisk()
		_ = st.Close()
		n.disk = next
	})
}

// stall holds up the syncs of some nodes until resume is called.
func (r *rig) stall(nodes ...*node) (resume func()) {
	stalled := make(chan struct{})
	for _, n := range nodes {
		n.stalled.Store(&stalled)
	}
	resume = sync.OnceFunc(func() { close(stalled) })
	r.Cleanup(resume)
	return resume
}

// stop is a power loss: only what was synced stays.
func (n *node) stop() { n.stopRun() }

func (n *node) copyDisk() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *node) restartFrom(disk *vfs.MemFS) {
	n.stop()
	n.disk = disk
	n.start()
}

func (n *node) running() bool { return n.Group != nil && n.life.Err() == nil }

func (r *rig) await(what string, condition func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(poll) {
		if time.Now().After(deadline) {
			for _, n := range r.nodes {
				if n.running() {
					r.Logf("%+v", n.Status())
				}
			}
			r.Fatalf("timed out waiting for %s", what)
		}
	}
}

func (r *rig) awaitReady(nodes ...*node) {
	r.Helper()
	for _, n := range nodes {
		r.await(n.voter.Name+" to be ready", func() bool {
			return n.Status().State == status.Ready && !n.seat.standing().Blank && parallel.IsClosed(n.tickets.admitted)
		})
	}
}

// roles returns the leader and the other running nodes.
func (r *rig) roles() (leader *node, others []*node) {
	r.Helper()
	r.await("a leader", func() bool {
		leader, others = nil, nil
		for _, n := range r.nodes {
			if n.running() && leader == nil && n.Leading() {
				leader = n
			} else if n.running() {
				others = append(others, n)
			}
		}
		return leader != nil
	})
	return leader, others
}

func (n *node) submit(ctx context.Context, update reflog.Update, chunks []chunk.Chunk) (reflog.Position, error) {
	stage, err := n.NewStage()
	if err != nil {
		return 0, err
	}
	defer stage.Close()
	for _, c := range chunks {
		if _, err := stage.Put(ctx, c.Data); err != nil {
			return 0, err
		}
	}
	return n.Submit(ctx, &reflog.Proposal{
		Database: database, Scope: reflog.AnyDatabase, Updates: []reflog.Update{update},
	}, stage)
}

// branch is a client's record of what was confirmed.
type branch struct {
	name  string
	state reflog.State
}

func (n *node) create(name string, shape chunktest.Shape) *branch {
	n.rig.Helper()
	b := &branch{name: name}
	require.NoError(n.rig, n.set(b, n.rig.graph.Tree(shape)))
	return b
}

func (n *node) set(b *branch, commit chunktest.Commit) error {
	position, err := n.submit(n.rig.Context(), reflog.Update{
		Name: b.name, Expect: b.state, Target: commit.Root,
	}, commit.Chunks)
	if err == nil {
		b.state.Target = commit.Root
		if !b.state.Exists() {
			b.state.Incarnation = position
		}
	}
	return err
}

func (n *node) edit(b *branch, times int) {
	n.rig.Helper()
	for range times {
		require.NoError(n.rig, n.set(b, n.rig.graph.Edit(b.state.Target)))
	}
}

// shows checks that a read finds each branch as it was confirmed, and whole.
func (n *node) shows(branches ...*branch) {
	r := n.rig
	r.Helper()
	view, err := n.Read(r.Context(), repo.Need{})
	require.NoError(r, err)
	defer view.Release()
	for _, b := range branches {
		state, err := view.Ref(reflog.Ref{Database: database, Name: b.name})
		require.NoError(r, err)
		require.Equal(r, b.state, state, "%s on %s", b.name, n.voter.Name)
		_, err = chunktest.Walk(r.Context(), view, state.Target)
		require.NoError(r, err)
	}
}

// agree checks that every running node shows the branches, and the same history.
func (r *rig) agree(branches ...*branch) {
	r.Helper()
	leader, others := r.roles()
	leader.shows(branches...)
	for _, n := range others {
		r.awaitReady(n)
		n.shows(branches...)
		require.Equal(r, leader.store.Head(), n.store.Head())
	}
}

// refuses checks that a node gives no read, proof or write for longer than an election takes.
func (n *node) refuses() {
	r := n.rig
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
	defer cancel()
	var tries sync.WaitGroup
	tries.Go(func() {
		_, err := n.Read(ctx, repo.Need{})
		assert.ErrorIs(r, err, repo.ErrStale)
	})
	tries.Go(func() {
		_, err := n.Prove(ctx)
		assert.Error(r, err)
	})
	commit := r.graph.Tree(small)
	_, err := n.submit(ctx, reflog.Update{Name: "refused", Target: commit.Root}, commit.Chunks)
	assert.ErrorIs(r, err, repo.ErrUnavailable)
	tries.Wait()
	route, _ := n.Route()
	assert.Empty(r, route.Path)
}

func emptyDisk() *vfs.MemFS { return vfs.NewCrashableMem() }

// movedClock adds skew to the wall clock, and slew to the boot clock as well.
type movedClock struct{ skew, slew atomic.Int64 }

func (c *movedClock) Slewed() time.Duration { return time.Duration(c.slew.Load()) }

func (c *movedClock) Now() (time.Time, time.Duration) {
	slewed := c.Slewed()
	wall := time.Now().Round(0) // the machine's own boot clock knows nothing of simulated time
	return wall.Add(time.Duration(c.skew.Load()) + slewed), wall.Sub(time.Unix(0, 0)) + slewed
}

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// pruning keeps every hop pruning throughout a test.
var pruning = config.Overrides{
	"max_staleness": "3s", "hold": "1h", "min_history": "4s", "gc_interval": "500ms", "cpus": "2", "cache_size": "1MiB",
	// A borrowed upstream would go round the proxies, and so round the faults. The tests of healing turn it on.
	"discover": "false",
}

var threeVoters = []string{"p1", "p2", "p3"}

func voters(names ...string) (members []config.Member) {
	for _, name := range names {
		members = append(members, config.Member{Name: name, Role: status.Primary})
	}
	return members
}

func relay(name string, upstreams ...string) config.Member {
	return config.Member{Name: name, Role: status.Relay, Upstreams: upstreams}
}

func replica(name string, upstreams ...string) config.Member {
	return config.Member{Name: name, Role: status.Replica, Upstreams: upstreams}
}

func shape(settings config.Overrides, group []config.Member, followers ...config.Member) config.Topology {
	return config.Topology{Settings: settings.Over(pruning), Nodes: slices.Concat(group, followers)}
}

// rig is a cluster with a proxy on every link, under a recorded workload.
type rig struct {
	*localcluster.Cluster
	t        *testing.T
	ctx      context.Context
	dir      string
	settings config.Settings
	run      *workload.Run
	// verdict names the promises that the record has broken.
	verdict string
	// broken has the moment at which each of them first was.
	broken []checker.Moment

	// busy has the nodes that a fault is working on.
	busy sync.Map
	// voterSpared is when the last fault on a voter ended.
	voterSpared atomic.Pointer[time.Time]

	// board has the proxies of the links that the topology lists. harm spoils links there, or wherever else they run.
	board *Switchboard
	harm  func(LinkFault)
	// introduce gives a process that is not in the topology its links, and returns the environment that it needs.
	introduce func(name, peerAddress string) []string
	// hosts is nil if all nodes run beside this process.
	hosts func(name string) localcluster.Host

	mu      sync.Mutex
	volumes map[string]*volume
	// abused has the nodes whose disk was damaged or filled since it was last wiped. They may exit, and are started
	// again as a supervisor would.
	abused map[string]bool
	// gone has the nodes that are not expected back.
	gone []string
}

// start returns a ready cluster under light churn.
func start(t *testing.T, topology config.Topology) *rig {
	r := open(t, topology)
	r.churn(workload.Options{Branches: 48, WritesPerSecond: 40, ReadsPerSecond: 200, Consumers: 2, Seed: 1})
	return r
}

// open returns a ready cluster, once it is the test's turn.
func open(t *testing.T, topology config.Topology) *rig {
	r := newRig(t, topology)
	r.provision(localcluster.Options{Topology: topology, Route: r.route})
	r.up(r.Nodes()...)
	return r
}

// newRig waits for the test's turn.
func newRig(t *testing.T, topology config.Topology) *rig { return newRigIn(t, 1, topology) }

func newRigIn(t *testing.T, places int64, topology config.Topology) *rig {
	t.Parallel()
	require.NoError(t, clusters.Acquire(t.Context(), places))
	t.Cleanup(func() { clusters.Release(places) })

	r := &rig{
		t: t, ctx: t.Context(), dir: t.TempDir(), settings: config.DefaultSettings(),
		board: newSwitchboard(), volumes: map[string]*volume{}, abused: map[string]bool{},
	}
	r.harm = func(f LinkFault) { assert.NoError(t, r.board.Spoil(f, nil)) }
	r.introduce = func(string, string) []string { return nil }
	if *keep != "" {
		var err error
		r.dir, err = os.MkdirTemp(*keep, strings.ReplaceAll(t.Name(), "/", "-")+"-")
		require.NoError(t, err)
	}
	require.NoError(t, r.settings.Apply(topology.Settings))
	t.Cleanup(r.keepEvidence)
	t.Cleanup(r.release)
	return r
}

func (r *rig) provision(opts localcluster.Options) {
	opts.Dir, opts.OnExit = filepath.Join(r.dir, "cluster"), r.exited
	r.hosts = opts.Host
	r.Cluster = localtest.Open(r.t, opts)
}

// churn starts a record. Each loss of the voters ends one, so the number of lost nodes tells them apart.
func (r *rig) churn(opts workload.Options) {
	isGone := func(n localcluster.Listing) bool { return slices.Contains(r.gone, n.Name) }
	opts.Nodes, opts.MaxStaleness = slices.DeleteFunc(r.Manifest().Nodes, isGone), r.settings.MaxStaleness.Duration
	opts.Record = filepath.Join(r.dir, fmt.Sprintf("record-%d.gz", len(r.gone)))
	ctx, cancel := context.WithTimeout(r.ctx, 5**patience)
	defer cancel()
	var err error
	r.run, err = workload.Start(ctx, opts)
	require.NoError(r.t, err)
	run := r.run
	r.t.Cleanup(func() { assert.NoError(r.t, run.Close()) })
	r.reach(run.Confirmed(), r.survivors()...)
}

// release runs after the nodes have ended.
func (r *rig) release() {
	for _, proxy := range r.board.proxies {
		assert.NoError(r.t, proxy.Close())
	}
	for _, v := range r.volumes {
		assert.NoError(r.t, v.remove())
	}
}

func (r *rig) route(from, to, address string) string {
	r.board.mu.Lock()
	defer r.board.mu.Unlock()
	if r.board.proxies[link{from, to}] == nil {
		proxy, err := faultnet.Listen(address)
		require.NoError(r.t, err)
		r.board.proxies[link{from, to}] = proxy
	}
	return r.board.proxies[link{from, to}].Addr()
}

func (r *rig) link(from, to string) *faultnet.Proxy {
	r.board.mu.Lock()
	defer r.board.mu.Unlock()
	require.Contains(r.t, r.board.proxies, link{from, to})
	return r.board.proxies[link{from, to}]
}

// isolate silences the links between a node and the others (all, if none is named), and returns what heals them.
func (r *rig) isolate(name string, others ...string) (heal func()) {
	r.note(name, "partition")
	return r.spoil(name, others, silence)
}

func (r *rig) note(name, fault string) { r.run.Fault(name, checker.Fault{Kind: fault}) }

func (r *rig) kill(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		r.note(n.Name, "kill")
		n.Kill()
	}
}

func (r *rig) wipe(n *localcluster.Node) {
	n.Kill()
	require.NoError(r.t, emptyDir(n.Data))
	r.run.Fault(n.Name, checker.Fault{Kind: "wiped disk", EmptiesDisk: true})
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.abused, n.Name)
}

// up starts nodes, and waits until they answer reads.
func (r *rig) up(nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		require.NoError(r.t, n.Start())
	}
	for _, n := range nodes {
		r.await(n.Name+" is ready", func(ctx context.Context) error { return n.Client.Ready(ctx) })
	}
}

// add gives the cluster and its clients a node that is not started yet.
func (r *rig) add(member config.Member) *localcluster.Node {
	added, err := r.Add(member)
	require.NoError(r.t, err)
	n := added[0]
	require.NoError(r.t, r.run.Add(localcluster.Listing{Name: n.Name, Role: n.Role, SQL: n.SQL, HTTP: n.HTTP}))
	return n
}

// destroy ends a node for good.
func (r *rig) destroy(n *localcluster.Node) {
	r.kill(n)
	r.gone = append(r.gone, n.Name)
}

func (r *rig) survivors() []*localcluster.Node {
	return slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return slices.Contains(r.gone, n.Name) })
}

func (r *rig) abuse(n *localcluster.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abused[n.Name] = true
}

func (r *rig) wasAbused(n *localcluster.Node) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.abused[n.Name]
}

func (r *rig) exited(n *localcluster.Node, err error) {
	if log := n.LogTail(200); !r.wasAbused(n) || strings.Contains(log, "\ngoroutine ") {
		r.t.Errorf("%s ended by itself: %v\n%s", n.Name, err, log)
	} else if r.ctx.Err() == nil {
		r.run.Fault(n.Name, checker.Fault{Kind: "(exit on a bad disk)"})
		defer r.run.Outage(n.Name, "exit on a bad disk")()
		_ = r.eventually(n.Client.Ready) // one that stays down fails the final check
	}
}

// finish ends the churn, and checks the record and every node's disk.
func (r *rig) finish() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, *patience)
	defer cancel()
	report, err := r.run.Finish(ctx, r.gone...)
	require.NoError(r.t, err)
	r.announce(report)
	r.t.Log(report)
	assert.Zero(r.t, report.Violations(), "violations") // the disks are worth checking all the same
	var checking errgroup.Group
	checking.SetLimit(8)
	for _, n := range r.survivors() {
		checking.Go(func() error {
			assert.NoError(r.t, r.verify(n), "the disk of %s", n.Name)
			return nil
		})
	}
	_ = checking.Wait()
	if r.t.Failed() {
		r.t.FailNow()
	}
	r.t.Log("disks verified:", len(r.survivors()))
}

func (r *rig) verify(n *localcluster.Node) error {
	if r.wasAbused(n) { // the check may be the first to read the damage, and the node must then mend it
		return r.eventually(func(ctx context.Context) error { return mended(ctx, n) })
	}
	ctx, cancel := context.WithTimeout(r.ctx, *patience)
	defer cancel()
	verified, err := n.Client.Verify(ctx, nil)
	return errors.Join(err, unless(len(verified.Problems) == 0 && verified.Repaired == 0,
		"on a sound disk, verify found %v and repaired %d chunks", verified.Problems, verified.Repaired))
}

func mended(ctx context.Context, n *localcluster.Node) error {
	if err := n.Start(); err != nil {
		return err
	}
	verified, err := n.Client.Verify(ctx, nil)
	return errors.Join(err, unless(len(verified.Problems) == 0, "verify found %v", verified.Problems),
		n.Client.Ready(ctx))
}

// await polls until try succeeds, and returns how long that took.
func (r *rig) await(what string, try func(ctx context.Context) error) time.Duration {
	r.t.Helper()
	began := time.Now()
	require.NoError(r.t, r.eventually(try), "waited in vain until %s", what)
	return time.Since(began).Round(time.Millisecond)
}

func (r *rig) eventually(try func(ctx context.Context) error) error {
	for deadline := time.Now().Add(*patience); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.ctx, *patience/4)
		err := try(ctx)
		cancel()
		if err == nil || time.Now().After(deadline) || r.ctx.Err() != nil {
			return err
		}
	}
}

// unless turns a condition into an error for await.
func unless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// meanwhile calls work again and again, until stop is called or the test ends.
func (r *rig) meanwhile(work func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			work(ctx)
		}
	})
	stop = func() { cancel(); running.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// Package localcluster runs a cluster as child processes on loopback, for `relaychain up`, benchmarks and fault tests.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// Options configure Open.
type Options struct {
	Dir string
	// Binary is the relaychain program. Empty means this process's own.
	Binary string
	// Topology is the shape of a new cluster; its addresses are ignored. A cluster that exists takes only its Settings.
	Topology config.Topology
	// Route, if set, returns the address that node from should dial to reach node to, which listens at address.
	// It is asked once for each directed link, to an upstream or between voters, so a test can put a proxy there.
	Route func(from, to, address string) string
	// Host, if set, says where the node of that name runs. Without it, all run beside this process.
	Host func(name string) Host
	// OnExit, if set, is told of each process that ends without having been asked to.
	OnExit func(n *Node, err error)
}

// Cluster is a directory of nodes, each running or not. It is safe for concurrent use.
type Cluster struct {
	opts    Options
	dir     provision.Dir
	lock    *os.File
	spawner *spawner

	mu       sync.Mutex
	topology config.Topology
	nodes    []*Node
	ports    ports
	routes   map[[2]string]string
}

// Open creates a cluster in opts.Dir, or takes up the one that is there. It starts no node.
func Open(ctx context.Context, opts Options) (_ *Cluster, err error) {
	if opts.Binary == "" {
		if opts.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	for _, path := range []*string{&opts.Binary, &opts.Dir} {
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	c := &Cluster{opts: opts, dir: provision.Dir(opts.Dir), routes: map[[2]string]string{}}
	if c.lock, err = lockDir(opts.Dir); err != nil {
		return nil, err
	}
	c.spawner = newSpawner()
	if c.dir.Exists() {
		err = c.resume()
	} else {
		err = c.create(ctx)
	}
	if err == nil {
		err = c.vouchForFolder()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// vouchForFolder lets a folder resume that has been put back whole. If only a part has, its followers show that.
func (c *Cluster) vouchForFolder() (err error) {
	hasFollowers := len(c.Nodes(status.Primary)) < len(c.Nodes())
	for _, n := range c.Nodes() {
		if n.ForgetBoot(); !hasFollowers {
			err = errors.Join(err, milestone.Unmark(milestone.MarkIn(n.Data)))
		}
	}
	return err
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("the cluster in %s is running already: %w", dir, err), lock.Close())
	}
	return lock, nil
}

// recordPath holds the topology with the ports that were given out.
func (c *Cluster) recordPath() string { return filepath.Join(c.opts.Dir, "local.toml") }

func (c *Cluster) create(ctx context.Context) error {
	configs, err := c.grow(c.opts.Topology.Settings, c.opts.Topology.Nodes)
	if err != nil {
		return err
	}
	users, err := access.RootOnly("")
	if err != nil {
		return err
	}
	if err := c.topology.Write(c.recordPath()); err != nil {
		return err
	}
	return c.dir.Create(ctx, configs, users)
}

// Add gives the cluster more nodes, and does not start them. A new primary must then be made a voter.
func (c *Cluster) Add(members ...config.Member) ([]*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	configs, err := c.grow(c.topology.Settings, members)
	if err != nil {
		return nil, err
	}
	if _, err := c.dir.Add(configs); err != nil {
		return nil, err
	}
	for _, n := range c.nodes {
		if n.Role == status.Primary {
			voters := configs[slices.Index(c.nodes, n)].Voters
			if err := n.Edit(func(cfg *config.Node) error { cfg.Voters = voters; return nil }); err != nil {
				return nil, err
			}
		}
	}
	return slices.Clone(c.nodes[len(c.nodes)-len(members):]), c.topology.Write(c.recordPath())
}

// Remove kills followers and deletes their directories. The primary holds the log for them until they are forgotten.
func (c *Cluster) Remove(nodes ...*Node) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.Kill()
		n.ForgetBoot()
		c.nodes = slices.DeleteFunc(c.nodes, func(other *Node) bool { return other == n })
		c.topology.Nodes = slices.DeleteFunc(c.topology.Nodes, func(m config.Member) bool { return m.Name == n.Name })
		maps.DeleteFunc(c.routes, func(link [2]string, _ string) bool { return slices.Contains(link[:], n.Name) })
		if err := os.RemoveAll(filepath.Dir(n.Config)); err != nil {
			return err
		}
	}
	return c.topology.Write(c.recordPath())
}

// grow gives members ports, adds them to the topology, and returns the configurations of all nodes.
func (c *Cluster) grow(settings config.Overrides, members []config.Member) (configs []config.Node, err error) {
	grown := config.Topology{Settings: settings, Nodes: slices.Concat(c.topology.Nodes, members)}
	if err := grown.Check(); err != nil {
		return nil, err
	}
	for i := len(c.topology.Nodes); i < len(grown.Nodes); i++ {
		m := &grown.Nodes[i]
		if m.Address, err = c.ports.take(); err != nil {
			return nil, err
		}
		m.Host = c.host(m.Name).IP()
		share := shareOfMachine(m.Role, len(grown.Nodes))
		if settings["memory_limit"] == "" { // Given a limit, the node sizes its cache from that.
			share["cache_size"] = shareOfCache(len(grown.Nodes))
		}
		maps.DeleteFunc(share, func(key string, _ config.Value) bool { return settings[key] != "" })
		m.Settings = m.Settings.Over(share)
	}
	if configs, err = grown.Configs(provision.UsersFromNode); err != nil {
		return nil, err
	}
	c.adopt(grown)
	for i := range configs {
		c.link(&configs[i], grown.Nodes[i].Upstreams)
	}
	return configs, nil
}

// shareOfCache divides the cache that one node would take on this machine.
func shareOfCache(nodes int) config.Value {
	const leastMiB = 16
	if nodes > crowd {
		return config.Value(fmt.Sprint(leastMiB, "MiB"))
	}
	return config.Value(fmt.Sprint(max(leastMiB, config.DefaultSettings().CacheBytes()>>20/int64(nodes)), "MiB"))
}

// crowd is the most nodes that may each use the whole machine. In a larger cluster, followers get a share.
const crowd = 16

// shareOfMachine keeps hundreds of processes from each sizing itself for the whole machine.
func shareOfMachine(role status.Role, nodes int) config.Overrides {
	cpus := func(least int) config.Value {
		return config.Value(fmt.Sprint(min(runtime.NumCPU(), max(least, 8*runtime.NumCPU()/nodes))))
	}
	switch {
	case nodes <= crowd || role == status.Primary:
		return config.Overrides{}
	case role == status.Relay:
		return config.Overrides{"cpus": cpus(4)}
	}
	return config.Overrides{"cpus": cpus(1), "heap_growth_percent": "100", "sync_interval": "5s"}
}

func (c *Cluster) host(name string) Host {
	if c.opts.Host == nil {
		return c.spawner
	}
	return c.opts.Host(name)
}

func (c *Cluster) adopt(t config.Topology) {
	c.topology = t
	for _, m := range t.Nodes[len(c.nodes):] {
		c.nodes = append(c.nodes, newNode(c, m))
	}
}

// link sets the addresses that a node dials.
func (c *Cluster) link(cfg *config.Node, upstreams []string) {
	cfg.Upstreams = nil
	for _, to := range upstreams {
		cfg.Upstreams = append(cfg.Upstreams, c.route(cfg.Name, to))
	}
	for to := range cfg.Voters {
		cfg.Voters[to] = c.route(cfg.Name, to)
	}
}

func (c *Cluster) route(from, to string) string {
	target := c.find(to)
	if target == nil {
		return ""
	}
	link := [2]string{from, to}
	if c.routes[link] == "" && c.opts.Route != nil && from != to {
		c.routes[link] = c.opts.Route(from, to, target.Peer)
	}
	return cmp.Or(c.routes[link], target.Peer)
}

// resume keeps each node's file as its owner left it, but for new settings and for ports that another
// cluster now holds.
func (c *Cluster) resume() error {
	t, err := config.ReadTopology(c.recordPath())
	if err != nil {
		return fmt.Errorf("%s does not hold a cluster that `relaychain up` made: %w", c.opts.Dir, err)
	}
	if err := c.RemoveManifest(); err != nil { // An old one would make the cluster look ready.
		return err
	}
	var displaced []*config.Member
	for i, m := range t.Nodes {
		if !c.ports.reclaim(m.Address) {
			displaced = append(displaced, &t.Nodes[i])
		}
	}
	for _, m := range displaced {
		if m.Address, err = c.ports.take(); err != nil {
			return err
		}
	}
	for i, m := range t.Nodes {
		t.Nodes[i].Host = c.host(m.Name).IP()
	}
	t.Settings = c.opts.Topology.Settings.Over(t.Settings)
	if err := t.Check(); err != nil {
		return err
	}
	c.adopt(t)
	for i, n := range c.nodes {
		err := n.Edit(func(cfg *config.Node) error {
			n.Role = cfg.Role // a follower may have been promoted
			if len(displaced) > 0 || c.opts.Route != nil || c.opts.Host != nil {
				cfg.Address = t.Nodes[i].Address
				c.link(cfg, t.Nodes[i].Upstreams)
			}
			return cfg.Apply(c.opts.Topology.SettingsOf(cfg.Role))
		})
		if err != nil {
			return err
		}
	}
	return t.Write(c.recordPath())
}

// Dir is the cluster's directory, as an absolute path.
func (c *Cluster) Dir() provision.Dir { return c.dir }

// Nodes returns the nodes that have any of roles, or all of them, in the order of the topology.
func (c *Cluster) Nodes(roles ...status.Role) []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, n.Role)
	})
}

// Node returns the node of that name, or nil.
func (c *Cluster) Node(name string) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(name)
}

func (c *Cluster) find(name string) *Node {
	if i := slices.IndexFunc(c.nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.nodes[i]
	}
	return nil
}

// Start starts those of nodes that are not running, and waits until all are ready. Without nodes it takes every node.
func (c *Cluster) Start(ctx context.Context, nodes ...*Node) error {
	return c.start(ctx, (*Node).WaitReady, nodes)
}

// StartAlone starts the primaries and vouches for their disks, so that they wait for no follower.
func (c *Cluster) StartAlone(ctx context.Context) error {
	return c.start(ctx, func(n *Node, ctx context.Context) error {
		return n.waitReadyOr(ctx, func() bool {
			_, _ = n.Client.Vouch(ctx) // it fails until the node runs and has a leader
			return false
		})
	}, c.Nodes(status.Primary))
}

// StartWatched starts all nodes, and tells settled of each that is ready, or that never will be since it is shut out:
// a follower that was forgotten, or a primary that is no longer in the group. It leaves a primary down whose data is
// from before a promotion, since the lost primaries could form their old group again and take writes.
func (c *Cluster) StartWatched(ctx context.Context, settled func(n *Node, shutOut bool)) error {
	nodes, epochs, newest := c.Nodes(), map[*Node]uint64{}, uint64(0)
	for _, n := range nodes {
		if head, err := store.Checkpointed(n.Data); err == nil { // otherwise the node copies its data
			epochs[n], newest = head.Epoch.Number, max(newest, head.Epoch.Number)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(n *Node) bool {
		epoch, hasData := epochs[n]
		isLost := n.Role == status.Primary && hasData && epoch < newest
		if isLost {
			settled(n, true)
		}
		return isLost
	})
	return c.start(ctx, func(n *Node, ctx context.Context) error {
		shutOut := false
		err := n.waitReadyOr(ctx, func() bool {
			shutOut = n.isForgotten(ctx) || c.wasRemoved(ctx, n)
			return shutOut
		})
		if err == nil {
			settled(n, shutOut)
		}
		return err
	}, nodes)
}

// wasRemoved reports whether a primary is missing from a group that works. It asks the others, since one that was
// down at its removal does not know.
func (c *Cluster) wasRemoved(ctx context.Context, n *Node) bool {
	isMember := func(m status.Member) bool { return m.Name == n.Name && m.Suffrage != "" }
	return n.Role == status.Primary && slices.ContainsFunc(c.Nodes(status.Primary), func(other *Node) bool {
		if other == n || other.Client.Ready(ctx) != nil {
			return false
		}
		s, err := other.Client.Status(ctx)
		return err == nil && s.Cluster != nil && !s.Cluster.Unconfirmed && !slices.ContainsFunc(s.Cluster.Nodes, isMember)
	})
}

func (c *Cluster) start(ctx context.Context, wait func(*Node, context.Context) error, nodes []*Node) error {
	if len(nodes) == 0 {
		nodes = c.Nodes()
	}
	for _, n := range nodes {
		if err := cmp.Or(ctx.Err(), n.Start()); err != nil {
			return err
		}
	}
	waiting, ctx := errgroup.WithContext(ctx)
	waiting.SetLimit(32) // polling takes CPU from the nodes that are starting
	for _, n := range nodes {
		waiting.Go(func() error { return wait(n, ctx) })
	}
	return waiting.Wait()
}

// Settle gives the reports of nodes that have just become ready a few seconds to reach the leader, so
// that the first status shows no problems.
func (c *Cluster) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 3*protocol.ReportInterval)
	defer cancel()
	client := c.Nodes(status.Primary)[0].Client
	defer client.Close()
	for ctx.Err() == nil {
		if s, err := client.Status(ctx); err == nil && s.Healthy {
			return
		}
		time.Sleep(5 * pollInterval)
	}
}

// Close stops every node, from the leaves up so that their last reports arrive, and gives up the directory and ports.
func (c *Cluster) Close() {
	for _, role := range []status.Role{status.Replica, status.Relay, status.Primary} {
		var stopping sync.WaitGroup
		for _, n := range c.Nodes(role) {
			stopping.Go(func() { _ = n.end(os.Interrupt) }) // a balancer would have nowhere to turn
		}
		stopping.Wait()
	}
	c.spawner.close()
	c.ports.release()
	_ = syscall.Flock(int(c.lock.Fd()), syscall.LOCK_UN) // a child that is being started shares the descriptor for a moment
	_ = c.lock.Close()
}

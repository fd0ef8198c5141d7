package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

const (
	pollInterval = 20 * time.Millisecond
	// stopPatience is how long a node may take over SIGTERM before it is killed.
	stopPatience = 30 * time.Second
)

// Node is one node of a Cluster. Its addresses stay the same while the cluster is open. It is safe for concurrent use.
type Node struct {
	Name string
	Role status.Role
	// Peer, SQL and HTTP are "host:port".
	Peer, SQL, HTTP string
	// Config, Data and Log are paths.
	Config, Data, Log string
	// Client calls the node as root.
	Client *httpapi.Client
	// Env is added to the environment of the node's process. Set it before Start.
	Env []string

	cluster *Cluster
	mu      sync.Mutex
	process *process
}

type process struct {
	*os.Process
	asked atomic.Bool
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func newNode(c *Cluster, m config.Member) *Node {
	path := c.dir.Config(m.Name)
	client, _ := httpapi.NewClient(m.HTTP(), httpapi.Login{Dial: c.host(m.Name).DialContext}) // the address is sound
	return &Node{
		Name: m.Name, Role: m.Role, Peer: m.Peer(), SQL: m.SQL(), HTTP: m.HTTP(), Client: client, cluster: c,
		Config: path, Data: config.DefaultNode().From(filepath.Dir(path)).Data,
		Log: filepath.Join(filepath.Dir(path), "node.log"),
	}
}

// Command is the argument list that starts the node.
func (n *Node) Command() []string {
	return []string{n.cluster.opts.Binary, "serve", "--config", n.Config}
}

// DSN is the node's address for go-sql-driver/mysql. database may be empty.
func (n *Node) DSN(database string) string { return "root@tcp(" + n.SQL + ")/" + database }

// Start starts the node unless it is running, and does not wait for it.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return nil
	}
	cfg, err := config.Read(n.Config)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	args := n.Command()
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), n.Env...)
	if cfg.CPUs > 0 { // the runtime sizes itself before the node reads its file
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", cfg.CPUs))
	}
	// In a process group of its own, a child does not get the terminal's interrupt, and is stopped in its turn.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := n.cluster.host(n.Name).Start(cmd); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	p := &process{Process: cmd.Process, done: make(chan struct{})}
	n.process = p
	go func() {
		p.err = cmd.Wait()
		close(p.done)
		if onExit := n.cluster.opts.OnExit; onExit != nil && !p.asked.Load() {
			onExit(n, p.err)
		}
	}()
	return nil
}

func (p *process) running() bool { return p != nil && !parallel.IsClosed(p.done) }

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// PID is the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	if p := n.current(); p.running() {
		return p.Pid
	}
	return 0
}

// WaitReady waits until the node answers reads. It fails at once, quoting the log, if the process has ended.
func (n *Node) WaitReady(ctx context.Context) error {
	return n.waitReadyOr(ctx, func() bool { return false })
}

// isForgotten reports whether the node says that it is shut out.
func (n *Node) isForgotten(ctx context.Context) bool {
	self, _ := n.Client.Node(ctx) // one that does not answer has no problems
	return slices.ContainsFunc(self.Problems, func(p status.Problem) bool {
		return p.Kind == status.Forgotten && p.Upstream == ""
	})
}

func (n *Node) waitReadyOr(ctx context.Context, hopeless func() bool) error {
	defer n.Client.Close()
	for {
		err := n.Client.Ready(ctx)
		if n.PID() == 0 {
			return fmt.Errorf("%s is not running; %s ends with:\n%s", n.Name, n.Log, n.LogTail(20))
		}
		if err == nil || hopeless() {
			return nil
		}
		if !parallel.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s is not ready (%w): %w", n.Name, err, ctx.Err())
		}
	}
}

// LogTail returns the last lines that the node logged.
func (n *Node) LogTail(lines int) string {
	text, _ := os.ReadFile(n.Log)
	all := slices.Collect(bytes.Lines(text))
	return string(slices.Concat(all[max(0, len(all)-lines):]...))
}

// Signal sends a signal to the running node.
func (n *Node) Signal(signal os.Signal) error {
	p := n.current()
	if !p.running() {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return p.Signal(signal)
}

// Pause freezes the node, leaving its connections open.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// Stop drains the node, if it is running, and waits. It fails unless the node ended cleanly.
func (n *Node) Stop() error { return n.end(syscall.SIGTERM) }

// Kill ends the node at once, if it is running, and waits.
func (n *Node) Kill() { _ = n.end(syscall.SIGKILL) }

func (n *Node) end(signal os.Signal) error {
	p := n.current()
	if !p.running() {
		return nil
	}
	p.asked.Store(true)
	_, _ = p.Signal(signal), p.Signal(syscall.SIGCONT) // these fail only if it has just ended
	defer time.AfterFunc(stopPatience, func() { _ = p.Kill() }).Stop()
	<-p.done
	n.Client.Close()
	if p.err != nil {
		return fmt.Errorf("%s: %w", n.Name, p.err)
	}
	return nil
}

// Restart is Kill and Start.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Wipe kills the node and removes its data.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Data)
}

// SeedFrom is Wipe, and then gives the node the data of a running one, by hard links.
func (n *Node) SeedFrom(ctx context.Context, source *Node) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	_, err := source.Client.Seed(ctx, n.Data)
	return err
}

// Set changes settings.
func (n *Node) Set(settings config.Overrides) error {
	return n.Edit(func(cfg *config.Node) error { return cfg.Apply(settings) })
}

// Follow changes the node's upstreams to the nodes of those names.
func (n *Node) Follow(upstreams ...string) error {
	c := n.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := n.Edit(func(cfg *config.Node) error { c.link(cfg, upstreams); return nil }); err != nil {
		return err
	}
	c.topology.Nodes[slices.Index(c.nodes, n)].Upstreams = upstreams
	return c.topology.Write(c.recordPath())
}

// Edit changes the node's file. A running node takes that up within about a second.
func (n *Node) Edit(change func(*config.Node) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	before, err := config.Read(n.Config)
	if err != nil {
		return err
	}
	after := before
	after.Upstreams = slices.Clone(before.Upstreams)
	after.Voters, after.Mirrors = maps.Clone(before.Voters), maps.Clone(before.Mirrors)
	if err := change(&after); err != nil || reflect.DeepEqual(before, after) {
		return err
	}
	return after.Write(n.Config)
}

// ForgetBoot removes what a node that is not running has left in the machine's memory, as a reboot would.
func (n *Node) ForgetBoot() { volatile.RemoveAll(volatile.Dir, n.Config) }

// Package primary is the group of voters that makes the log's entries. Package consensus orders commands; this one
// gives it a disk and a network, applies the commands to the store, and is the top of the replication tree.
package primary

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// Voter is a member of the group: the name in its certificate, and its peer address.
type Voter struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Learner is set by Group.Voters for a member that has yet to catch up. Replaces names the one that then leaves.
	Learner  bool   `json:"learner,omitempty"`
	Replaces string `json:"replaces,omitempty"`
}

// Settings are what an operator may change while a voter runs. Of the limits on the log, the leader's count.
type Settings struct {
	// Peers says where voters are reached, and overrides the addresses that the group has recorded. It makes nobody a
	// member. It may include this node.
	Peers []Voter
	// Writers says where SQL writes go, for followers' error messages.
	Writers          string
	Hold, MinHistory time.Duration
	// MaxLogBytes caps the retained log, whatever Hold and MinHistory say. Zero means no cap.
	MaxLogBytes int64
}

func (s Settings) limits() roster.Limits {
	return roster.Limits{Hold: s.Hold, MinHistory: s.MinHistory, MaxBytes: s.MaxLogBytes}
}

func namesOf(voters []Voter) []string {
	names := make([]string, len(voters))
	for i, voter := range voters {
		names[i] = voter.Name
	}
	return names
}

// Options configure a Group.
type Options struct {
	Settings
	Self        status.Self
	Credentials *peer.Credentials
	// Store must keep history, and have a SyncInterval.
	Store    *store.Store
	Exchange *transfer.Exchange
	Format   chunk.Format
	// Dir is the data directory. The Raft log is kept in its subdirectory "raft".
	Dir string
	// FS is nil for the real disk.
	FS vfs.FS
	// RaftLogBytes is how much applied Raft log is kept for a voter that falls behind. Zero means 32 MiB, or less on
	// a small disk.
	RaftLogBytes int64
	Logger       *slog.Logger
	// Describe, if not nil, adds to the status what other parts of the node know.
	Describe func(*status.Node)
}

// Group is one voter's part in the group.
type Group struct {
	opts     Options
	name     string
	store    *store.Store
	transfer *transfer.Exchange
	log      *wal.Log
	machine  *machine
	tickets  tickets
	opened   time.Time
	contests contests
	rooms    rooms
	// These space out the downloads of one write's chunks, of a snapshot in place of those, and of one that Raft asks for.
	fetching, applying, copying backoff
	// historyEnd is a position below which no voter in touch had the log.
	historyEnd atomic.Uint64
	answerer   atomic.Pointer[repo.Answerer]

	// writes and jobs have room for the one of each that the core hands out at a time.
	writes  chan consensus.Record
	jobs    chan job
	reports chan []protocol.Report

	// life ends with Run, which is when tasks end. Nothing is started before started is closed.
	life       context.Context
	end        context.CancelCauseFunc
	started    chan struct{}
	tasks      sync.WaitGroup
	complaints rate.Sometimes

	// mu guards the core and all below. It is never held across I/O, except for look-ups of chunks.
	mu       sync.Mutex
	core     *consensus.Core
	settings Settings
	links    map[linkKey]*link
	asker    *asker
	// introduced has the addresses that voters gave for themselves.
	introduced map[string]string
	waiters    map[consensus.ID]chan<- outcome
	rounds     []*round
	// provenAt is when the latest successful read barrier began.
	provenAt time.Time
	pulls    map[chunk.Addr]chan struct{}
	stagings []bundle.Notice
	// spooling counts the voters that are taking a snapshot from this one.
	spooling int
	// term is nil unless this voter leads.
	term     *term
	bulletin bulletin
	route    protocol.Route
	rerouted chan struct{}
	// halted is set as soon as this voter has a reason to stop, which the group may not have committed yet.
	halted   string
	troubles map[trouble]status.Problem
}

var (
	_ repo.Node       = (*Group)(nil)
	_ repo.Mirrors    = (*Group)(nil)
	_ follower.Source = (*Group)(nil)
)

var (
	errStopping = errors.New("the node is stopping")
	errNoSecret = errors.New("the primary's key file lacks the group's secret, which follows the key: put back the whole file")
)

// Open reads the Raft log, leases what it needs, and adds the group's services to server. Call it before any collection.
func Open(opts Options, server *peer.Server) (*Group, error) {
	if len(opts.Credentials.GroupSecret) == 0 {
		return nil, errNoSecret
	}
	if err := opts.Store.RequireAll(); err != nil {
		return nil, fmt.Errorf("%w: it was a follower's, and %w", store.ErrCorrupt, err)
	}
	if opts.FS == nil {
		opts.FS = vfs.Default
	}
	opts.RaftLogBytes = cmp.Or(opts.RaftLogBytes, min(defaultRaftLogBytes, opts.Store.Room().Total/32))
	g := &Group{
		opts: opts, name: opts.Self.Name, store: opts.Store, settings: opts.Settings, opened: time.Now(),
		transfer: opts.Exchange,
		tickets: tickets{
			store: opts.Store, format: opts.Format, byID: map[consensus.ID]*ticket{}, toUnpack: make(chan *ticket, unpackQueue),
		},
		writes: make(chan consensus.Record, 1), jobs: make(chan job, 1), reports: make(chan []protocol.Report, reportQueue),
		started: make(chan struct{}), complaints: rate.Sometimes{Interval: 10 * time.Second},
		links: map[linkKey]*link{}, introduced: map[string]string{}, waiters: map[consensus.ID]chan<- outcome{},
		pulls: map[chunk.Addr]chan struct{}{}, rerouted: make(chan struct{}), troubles: map[trouble]status.Problem{},
	}
	g.life, g.end = context.WithCancelCause(context.Background())
	var err error
	if g.machine, err = loadMachine(opts.Store, opts.Format, opts.Credentials.GroupSecret); err != nil {
		return nil, err
	}
	if err := opts.FS.RemoveAll(g.spoolDir()); err != nil {
		return nil, err
	}
	record, err := g.openLog()
	if err != nil {
		return nil, err
	}
	// What the rest of the log needs can be leased only once these entries have put their chunks back.
	// An entry that was committed without this voter enters its log before its chunks come. Those are fetched later.
	if err := g.machine.replay(g.life, record, record.Commit); err != nil && !chunk.IsMissing(err) {
		opts.Logger.Warn("cannot replay the Raft log yet", "error", err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	g.core = consensus.New(consensus.Config{
		Name: g.name, Peers: namesOf(opts.Peers), Checkpoint: g.machine.checkpoint, Log: record,
		Random: rand.New(rand.NewChaCha8(seed)), Logger: opts.Logger,
	}, host{g})
	g.refresh()
	server.Handle(linkService, g.serveLink)
	server.Handle(stageService, g.serveStage)
	server.Handle(askService, g.serveAsker)
	server.Handle(spoolService, g.serveSpool)
	joinCall.handle(g, server)
	clusterCall.handle(g, server)
	stagedCall.handle(g, server)
	return g, nil
}

func raftDir(disk vfs.FS, dir string) string { return disk.PathJoin(dir, "raft") }

// openLog starts afresh if the log is damaged. The voter is then blank, and trusts only a leader.
func (g *Group) openLog() (record consensus.Record, err error) {
	disk := g.opts.FS
	dir := raftDir(disk, g.opts.Dir)
	if g.log, record, err = wal.Open(disk, dir); !errors.Is(err, wal.ErrDamaged) {
		return record, err
	}
	g.opts.Logger.Error("setting the Raft log aside; this voter must catch up from the others", "error", err)
	if err := wal.SetAside(disk, dir); err != nil {
		return record, err
	}
	g.log, record, err = wal.Open(disk, dir)
	return record, err
}

// Run takes part in the group until ctx ends, and closes the Raft log. If it fails with store.ErrCorrupt,
// the directory must be emptied, and is then copied afresh from the other voters.
func (g *Group) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { g.end(errStopping) })()
	g.mu.Lock()
	close(g.started)
	for _, task := range []func(context.Context){
		g.keepTime, g.writeLog, g.tidyLog, g.runMachine, g.backfill, g.keepCurrent, g.takeReports, g.keepFloor,
		g.tickets.unpackAhead, g.watchRoom,
	} {
		g.spawn(task)
	}
	g.mu.Unlock()
	<-g.life.Done()
	g.mu.Lock()
	g.refresh() // this also waits out the last spawn
	g.mu.Unlock()
	g.tasks.Wait()
	if cause := context.Cause(g.life); !errors.Is(cause, errStopping) {
		return errors.Join(cause, g.log.Close())
	}
	return g.log.Close()
}

// spawn starts a task if the group is running. The caller holds mu.
func (g *Group) spawn(task func(context.Context)) bool {
	select {
	case <-g.started:
	default:
		return false
	}
	if g.life.Err() != nil {
		return false
	}
	g.tasks.Go(func() { task(g.life) })
	return true
}

// tell runs f with the lock, unless the group has ended. Raft panics when it finds that its rules were broken, and
// is of no use afterwards; that ends the group with an error.
func (g *Group) tell(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer func() {
		if reason := recover(); reason != nil {
			g.end(fmt.Errorf("the voter's Raft state is inconsistent: %v", reason))
		}
	}()
	if g.life.Err() == nil {
		f()
	}
}

func (g *Group) consensusStatus() consensus.Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.core.Status()
}

func (g *Group) keepTime(ctx context.Context) {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for tick := 0; ; tick++ {
		g.tell(func() {
			g.core.Tick()
			g.core.SetLacksHistory(g.lacksHistory())
			if g.refresh(); tick%pingTicks == 0 {
				g.noteSources()
			}
		})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Reconfigure takes effect at once.
func (g *Group) Reconfigure(settings Settings) {
	g.tell(func() {
		g.settings = settings
		g.core.SetPeers(namesOf(settings.Peers))
		g.refresh()
	})
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

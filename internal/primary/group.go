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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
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

// Settings are what an operator may change while a voter runs.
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
	Filler   Filler
	// DefaultRetention, if not nil, is what a node keeps whose file says nothing.
	DefaultRetention *decision.Retention
	// Dir is the data directory. The Raft log is kept in its subdirectory "raft".
	Dir string
	// Milestones are outside Dir.
	Milestones Milestones
	// FS is nil for the real disk.
	FS disk.FS
	// Clock is nil for the machine's.
	Clock clocks.Source
	// RaftLogBytes is how much applied Raft log is kept for a voter that falls behind. Zero means 32 MiB, or less on
	// a small disk.
	RaftLogBytes int64
	Logger       *slog.Logger
	// Describe, if not nil, adds to the status what other parts of the node know.
	Describe func(*status.Node)
}

// Group is one voter's part in the group. Each of its parts has a lock of its own. They are taken in the order
// leadership, routing, mu, and then any one of the others.
type Group struct {
	*tasks
	opts       Options
	name       string
	settings   atomic.Pointer[Settings]
	store      *store.Store
	transfer   *transfer.Exchange
	log        *wal.Log
	machine    *machine
	milestones milestoneKeeper
	landings   repo.Landings

	leadership leadership
	routing    routing
	links      *links
	rounds     rounds
	prepared   preparedWrites
	rooms      rooms
	contests   contests
	lull       lull
	clocks     *clocks.Set
	tickets    *tickets
	troubles   troubles
	brake      roster.Brake

	// heard is closed once the followers have had their chance to contradict a group that has just started.
	heard   chan struct{}
	hearing hearing
	// planning is held while a promotion is planned, since there is one place for its rehearsal.
	planning sync.Mutex
	// pulls maps each commit that is being pulled to its latest *runningPull.
	pulls sync.Map
	// These space out three kinds of download while the disk is too small: a write's chunks, a snapshot that skips a
	// write which cannot be applied, and a snapshot that Raft asks for.
	fetching, applying, copying backoff
	// pulledToApply belongs to the task that runs jobs.
	pulledToApply pullTotals
	// historyEnd is a position below which no voter in touch had the log.
	historyEnd atomic.Uint64
	// spooling counts the voters that are taking a snapshot from this one.
	spooling atomic.Int32
	// halted is set as soon as this voter has a reason to stop, which the group may not have committed yet.
	halted   atomic.Pointer[string]
	answerer atomic.Pointer[repo.Answerer]
	// applied is raised when the core has heard that the machine has moved on.
	applied parallel.Signal

	// The core hands out one write and one job at a time, so sending on these never blocks.
	writes chan consensus.Record
	jobs   chan job

	// mu guards the core, and what must change in step with it. It is never held across I/O, except for look-ups of
	// chunks.
	mu      sync.Mutex
	core    *consensus.Core
	waiters map[consensus.ID]chan<- outcome
	asker   *asker
}

var (
	_ repo.Node       = (*Group)(nil)
	_ repo.Mirrors    = (*Group)(nil)
	_ follower.Source = (*Group)(nil)
)

var (
	errStopping = errors.New("the node is stopping")
	errNoSecret = errors.New("the primary's key file lacks the group's secret, which follows the key: put back the " +
		"whole file")
)

// Open reads the Raft log, leases what it needs, and adds the group's services to server. Call it before any
// collection.
func Open(opts Options, server *peer.Server) (*Group, error) {
	if len(opts.Credentials.GroupSecret) == 0 {
		return nil, errNoSecret
	}
	if err := opts.Store.RequireAll(); err != nil {
		return nil, fmt.Errorf("%w: it was a follower's, and %w", store.ErrCorrupt, err)
	}
	if opts.FS == nil {
		opts.FS = disk.System
	}
	if err := opts.FS.RemoveAll(rehearsalDir(opts.Dir)); err != nil {
		opts.Logger.Warn("cannot remove what the plan of a promotion left", "error", err)
	}
	opts.RaftLogBytes = cmp.Or(opts.RaftLogBytes, min(defaultRaftLogBytes, opts.Store.Room().Total/32))
	g := &Group{
		tasks: newTasks(), opts: opts, name: opts.Self.Name, store: opts.Store, transfer: opts.Exchange,
		leadership: leadership{opened: time.Now(), reports: make(chan []protocol.Report, reportQueue)},
		prepared: preparedWrites{
			store: opts.Store, format: opts.Format, byID: map[consensus.ID]*preparedWrite{},
			toUnpack: make(chan *preparedWrite, unpackQueue),
		},
		troubles: troubles{byPart: map[trouble]status.Problem{}, logging: rate.Sometimes{Interval: 10 * time.Second}},
		writes:   make(chan consensus.Record, 1), jobs: make(chan job, 1), waiters: map[consensus.ID]chan<- outcome{},
		routing: routing{announcers: map[uint64]int{}}, heard: make(chan struct{}), tickets: newTickets(opts.Self.Name),
	}
	g.settings.Store(&opts.Settings)
	if opts.Clock == nil {
		opts.Clock = clocks.System
	}
	g.clocks = clocks.New(g.name, opts.Clock)
	g.links = newLinks(opts.Credentials, g.tasks, g.clocks, host{g})
	var err error
	if g.machine, err = loadMachine(opts.Store, opts.Format, opts.Credentials.GroupSecret); err != nil {
		return nil, err
	}
	record, err := g.openLog()
	if err != nil {
		return nil, err
	}
	// What the rest of the log needs can be leased only once these entries have put their chunks back.
	// An entry that was committed without this voter enters its log before its chunks come. Those are fetched later.
	err = g.machine.replay(g.life, tailOf(record, g.machine.checkpoint))
	if err != nil && !chunk.IsMissing(err) {
		opts.Logger.Warn("cannot replay the Raft log yet", "error", err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	g.core = consensus.New(consensus.Config{
		Name: g.name, Peers: namesOf(opts.Peers), Checkpoint: g.machine.checkpoint, Log: record,
		Reached: g.checkDiskAge(record), Random: rand.New(rand.NewChaCha8(seed)), Logger: opts.Logger,
		Date: g.date,
	}, host{g})
	g.reroute()
	server.Handle(detourService, g.links.serveDetour)
	server.Handle(linkService, g.links.serve)
	server.Handle(supplyService, g.serveSupply)
	server.Handle(askService, g.serveAsker)
	server.Handle(spoolService, g.serveSpool)
	joinCall.handle(g, server)
	vouchCall.handle(g, server)
	clusterCall.handle(g, server)
	prefetchedCall.handle(g, server)
	return g, nil
}

// Run takes part in the group until ctx ends, and closes the Raft log. If it fails with store.ErrCorrupt
// or ErrCramped, the directory must be emptied, and is then copied afresh from the other voters.
func (g *Group) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { g.end(errStopping) })()
	close(g.started)
	for _, task := range []func(context.Context){
		g.keepTime, g.keepCurrent, g.keepFloor, g.keepDecisions, g.tidyLog, g.backfill, g.watchRoom,
		g.keepMilestone, g.hearFollowers, g.beginRun,
		handleEach(g.writes, g.writeLog), handleEach(g.jobs, g.runJob), handleEach(g.leadership.reports, g.observe),
		handleEach(g.prepared.toUnpack, g.prepared.unpackAhead),
	} {
		g.spawn(task)
	}
	g.wait()
	g.recordMilestone(g.machine.checkpoint)
	g.reroute()
	if cause := context.Cause(g.life); !errors.Is(cause, errStopping) {
		return errors.Join(cause, g.log.Close())
	}
	return g.log.Close()
}

// tell runs f with mu held, unless the group has ended. Raft panics when it finds that its rules were broken, and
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

func (g *Group) roster() *roster.Roster { return g.machine.state.Load().roster }

func (g *Group) keepTime(ctx context.Context) {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for {
		g.tell(func() {
			g.core.Tick()
			g.core.SetLacksHistory(g.lacksHistory())
		})
		g.reroute()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// keepCurrent finds out whether this voter is caught up, and swaps news with the leader.
func (g *Group) keepCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		// A chunk that a follower needs and this voter lacks is asked of the others.
		var sources []string
		for _, name := range g.standing().others() {
			sources = append(sources, g.links.address(name))
		}
		slices.Sort(sources)
		g.transfer.SetSources(sources)
		g.checkClock()

		attempt, cancel := context.WithTimeout(ctx, checkInterval)
		_ = g.checkCurrent(attempt) // a late success counts too
		g.reroute()
		if leader := g.standing().Leader; leader == g.name {
			g.sendBulletin()
		} else if leader != "" {
			postValue(g.links, kindStatus, g.Status(), leader)
		}
		<-attempt.Done()
		cancel()
	}
}

// Reconfigure takes effect at once.
func (g *Group) Reconfigure(settings Settings) {
	g.settings.Store(&settings)
	g.tell(func() { g.core.SetPeers(namesOf(settings.Peers)) })
	g.reroute()
}

// Caching implements repo.Node. A primary has all the data.
func (*Group) Caching() repo.Caching { return nil }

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
	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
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
	// TrustDisks is a standing Vouch, for a disk that shows no sign of a restore. See vouch.go.
	TrustDisks bool
	// MemoryBytes is the node's limit. Zero means none.
	MemoryBytes int64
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
	Filler   machine.Filler
	// DefaultRetention, if not nil, is what a node keeps whose file says nothing.
	DefaultRetention *decision.Retention
	// Dir is the data directory. The Raft log is kept in its subdirectory "raft".
	Dir string
	// Milestones are outside Dir.
	Milestones milestone.Places
	// FS is nil for the real disk.
	FS disk.FS
	// Clock is nil for the machine's.
	Clock clocks.Source
	// OwnDelay is nil for a voter that measures that itself.
	OwnDelay *owndelay.Meter
	// RaftLogBytes is how much applied Raft log is kept for a voter that falls behind. Zero means 32 MiB, or less on
	// a small disk.
	RaftLogBytes int64
	Logger       *slog.Logger
	// Describe, if not nil, adds to the status what other parts of the node know.
	Describe func(*status.Node)
}

// surroundings are what the node gives every part of its voter.
type surroundings struct {
	*tasks
	opts     Options
	name     string
	settings atomic.Pointer[Settings]
	store    *store.Store
	transfer *transfer.Exchange
	clocks   *clocks.Set
	lags     lagWatch
}

// Group is one voter's part in the group. It assembles the parts, and offers them to the node. Each part uses only those
// that are listed before it. Their locks are taken in the order leadership, routing, seat, and then any one of the others.
type Group struct {
	*surroundings
	machine    *machine.Machine
	prepared   *preparedWrites
	rooms      *room.Watch
	seat       *seat
	links      *links
	calls      *leaderCalls
	tickets    *tickets
	milestones *milestoneKeeper
	raftLog    *raftLog
	history    *history
	routing    *routing
	supply     *supply
	applier    *applier
	writer     *writer
	asking     *asking
	leadership *leadership
	hearing    *hearing
	ownDelay   *owndelay.Meter
	landings   repo.Landings
	contests   contests
	// planning is held while a promotion is planned, since there is one place for its rehearsal.
	planning sync.Mutex
}

var (
	_ repo.Node       = (*Group)(nil)
	_ repo.Mirrors    = (*Group)(nil)
	_ follower.Source = (*Group)(nil)
)

var errStopping = errors.New("the node is stopping")

// Open reads the Raft log, leases what it needs, and adds the group's services to server. Call it before any
// collection. It gives up if ctx ends.
func Open(ctx context.Context, opts Options, server *peer.Server) (*Group, error) {
	if len(opts.Credentials.GroupSecret) == 0 {
		return nil, machine.ErrNoSecret
	}
	if err := opts.Store.RequireAll(); err != nil {
		return nil, fmt.Errorf("%w: it was a follower's, and %w", store.ErrCorrupt, err)
	}
	if opts.FS == nil {
		opts.FS = disk.System
	}
	opts.FS = opts.Store.Disk().Over(opts.FS, opts.Dir)
	if err := opts.FS.RemoveAll(promotion.RehearsalDir(opts.Dir)); err != nil {
		opts.Logger.Warn("cannot remove what the plan of a promotion left", "error", err)
	}
	opts.RaftLogBytes = cmp.Or(opts.RaftLogBytes, min(defaultRaftLogBytes, opts.Store.Room().Total/32))
	if opts.Clock == nil {
		opts.Clock = clocks.System{}
	}
	m, err := machine.Load(opts.Store, opts.Format, opts.Credentials.GroupSecret)
	if err != nil {
		return nil, err
	}
	g := assemble(opts, m)
	g.leadership.resumeDoubt()
	record, err := g.raftLog.openLog()
	if err != nil {
		return nil, err
	}
	reached := g.milestones.checkDiskAge(record)
	release, err := g.applier.resume(ctx, machine.TailOf(record, g.machine.Checkpoint()))
	if err != nil {
		return nil, errors.Join(err, g.raftLog.log.Close())
	}
	defer release() // by then the core has secured them
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	g.hearing.hasRun = record.Term > consensus.FirstTerm
	g.seat.core = consensus.New(consensus.Config{
		Name: g.name, Peers: namesOf(opts.Peers), Checkpoint: g.machine.Checkpoint(), Log: record,
		Reached: reached.Applied, Saved: reached.OnDisk(), Random: rand.New(rand.NewChaCha8(seed)), Logger: opts.Logger,
		OwnDelay: g.ownDelay.Delay, Date: g.date, Halted: g.seat.halted.Load() != nil, Note: opts.Milestones.RecallNote(), KeepNote: opts.Milestones.KeepNote,
	}, host{g})
	g.routing.reroute()
	server.OnOlder = g.hearing.noteOlder
	server.Handle(detourService, g.links.serveDetour)
	server.Handle(linkService, g.links.serve)
	server.Handle(supplyService, g.supply.serveSupply)
	server.Handle(askService, g.asking.serveAsker)
	server.Handle(spoolService, g.raftLog.serveSpool)
	*g.calls = leaderCalls{
		join:       serveCall(g, server, "leader.join", g.leadership.admit),
		cluster:    serveCall(g, server, "leader.cluster", g.leadership.describe),
		prefetched: serveCall(g, server, "leader.staged", g.leadership.countPrefetched),
		lock:       serveCall(g, server, "leader.lock", g.leadership.postLock),
		roll:       serveCall(g, server, "leader.roll", g.leadership.callRoll),
		rollAnswer: serveCall(g, server, "leader.present", g.leadership.takeRollAnswer),
		vouch:      serveCall(g, server, "leader.vouch", g.hearing.takeVouch),
	}
	return g, nil
}

func assemble(opts Options, m *machine.Machine) *Group {
	name := opts.Self.Name
	around := &surroundings{
		tasks: newTasks(), opts: opts, name: name, store: opts.Store, transfer: opts.Exchange, clocks: clocks.New(name, opts.Clock),
	}
	around.settings.Store(&opts.Settings)
	g := &Group{surroundings: around, machine: m, rooms: room.NewWatch(name), calls: &leaderCalls{}}
	g.ownDelay = cmp.Or(opts.OwnDelay, new(owndelay.Meter))
	g.prepared = &preparedWrites{
		store: opts.Store, format: opts.Format, byID: map[consensus.ID]*preparedWrite{},
		toUnpack: make(chan *preparedWrite, unpackQueue),
	}
	g.seat = &seat{
		surroundings: around, machine: m, heard: make(chan struct{}), onHalt: func() { g.routing.reroute() },
		troubles: troubles{byPart: map[trouble]failure{}, logging: rate.Sometimes{Interval: 10 * time.Second}},
		waiters:  map[consensus.ID]chan<- machine.Outcome{},
	}
	g.links, g.tickets = newLinks(around, host{g}, &g.seat.changed), newTickets(g.seat)
	g.milestones = &milestoneKeeper{surroundings: around, machine: g.machine, seat: g.seat, places: opts.Milestones}
	g.raftLog = &raftLog{
		surroundings: around, machine: g.machine, seat: g.seat, links: g.links, writes: make(chan consensus.Record, 1),
		erasures: make(chan erasure),
	}
	g.history = &history{surroundings: around, rooms: g.rooms, seat: g.seat, links: g.links}
	g.routing = &routing{surroundings: around, seat: g.seat, history: g.history, announcers: map[uint64]int{}}
	g.supply = &supply{
		surroundings: around, prepared: g.prepared, rooms: g.rooms, seat: g.seat, links: g.links, routing: g.routing,
	}
	g.applier = &applier{
		surroundings: around, machine: g.machine, prepared: g.prepared, rooms: g.rooms, seat: g.seat, links: g.links,
		milestones: g.milestones, history: g.history, routing: g.routing, supply: g.supply, jobs: make(chan job, 1),
	}
	g.writer = &writer{
		surroundings: around, machine: g.machine, prepared: g.prepared, rooms: g.rooms, seat: g.seat, calls: g.calls,
		tickets: g.tickets, routing: g.routing, supply: g.supply,
	}
	g.asking = &asking{surroundings: around, seat: g.seat, links: g.links, writer: g.writer}
	g.leadership = &leadership{
		surroundings: around, seat: g.seat, links: g.links, routing: g.routing, writer: g.writer,
		ownStatus: g.Status, opened: time.Now(), reports: make(chan []protocol.Report, reportQueue),
		goodbyes: make(chan struct{}, 1), joins: newJoinQueue(g.seat),
	}
	g.hearing = &hearing{
		surroundings: around, rooms: g.rooms, seat: g.seat, milestones: g.milestones, routing: g.routing,
		leadership: g.leadership, opened: time.Now(),
	}
	return g
}

// Run takes part in the group until ctx ends, and closes the Raft log. If it fails with store.ErrCorrupt
// or ErrCramped, the directory must be emptied, and is then copied afresh from the other voters.
func (g *Group) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { g.end(errStopping) })()
	close(g.started)
	for _, task := range []func(context.Context){
		g.keepTime, g.keepCurrent, g.leadership.keepFloor, g.leadership.keepDecisions, g.raftLog.tidyLog, g.history.backfill, g.watchRoom,
		g.milestones.keepMilestone, g.hearing.hearFollowers, g.tickets.beginRun, g.applier.releaseTail, g.leadership.watchLag,
		g.watchOwnDelay,
		g.raftLog.runWrites, handleEach(g.applier.jobs, g.applier.runJob),
		handleEach(g.leadership.reports, g.leadership.observe),
		handleEach(g.leadership.joins.waiting, g.leadership.joins.order),
		handleEach(g.prepared.toUnpack, g.prepared.unpackAhead),
	} {
		g.spawn(task)
	}
	g.wait()
	g.milestones.recordMilestone(g.machine.Checkpoint(), g.seat.standing().Saved)
	g.routing.reroute()
	if cause := context.Cause(g.life); !errors.Is(cause, errStopping) {
		return errors.Join(cause, g.raftLog.log.Close())
	}
	return g.raftLog.log.Close()
}

func (g *Group) keepTime(ctx context.Context) {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	for {
		g.seat.tell(func(core *consensus.Core) {
			core.Tick()
			g.hearing.useStandingWord(core)
			core.SetLacksHistory(g.history.lacksHistory())
			core.SetDiskHangs(g.store.Disk().Hangs())
			core.SetMemory(g.settings.Load().MemoryBytes)
		})
		g.routing.reroute()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (g *Group) watchOwnDelay(ctx context.Context) {
	if began := time.Now(); g.opts.OwnDelay == nil {
		g.ownDelay.Watch(ctx, func() time.Duration { return time.Since(began) }, owndelay.LeastDetour/2)
	}
}

// keepCurrent finds out whether this voter is caught up, and swaps news with the leader.
func (g *Group) keepCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		g.transfer.SetSources(g.chunkSources())
		g.checkClock()

		attempt, cancel := context.WithTimeout(ctx, checkInterval)
		_ = g.seat.checkCurrent(attempt) // a late success counts too
		g.routing.reroute()
		if leader := g.seat.standing().Leader; leader == g.name {
			g.leadership.sendBulletin()
		} else if leader != "" {
			postValue(g.links, kindStatus, g.Status(), leader)
		}
		<-attempt.Done()
		cancel()
	}
}

// chunkSources are asked for a chunk that a follower needs and this voter lacks. An empty voter knows no members yet, and
// with nobody to ask it would answer that the chunk is gone.
func (g *Group) chunkSources() (addresses []string) {
	s := g.seat.standing()
	names := s.others()
	if len(s.Members) == 0 {
		names = append(names, namesOf(g.settings.Load().Peers)...)
	}
	for _, name := range names {
		if name != g.name {
			addresses = append(addresses, g.links.address(name))
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Reconfigure takes effect at once.
func (g *Group) Reconfigure(settings Settings) {
	g.settings.Store(&settings)
	g.seat.tell(func(core *consensus.Core) { core.SetPeers(namesOf(settings.Peers)) })
	g.routing.reroute()
}

// Caching implements repo.Node. A primary has all the data.
func (*Group) Caching() repo.Caching { return nil }

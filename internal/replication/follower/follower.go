package follower

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/rawio"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// Settings are what an operator may change while a follower runs.
type Settings = protocol.Settings

// Options configure a Follower.
type Options struct {
	Settings
	Self        status.Self
	Credentials *peer.Credentials
	Store       *store.Store
	Exchange    *transfer.Exchange
	// Cache is the disk cache that Exchange was given.
	Cache  *diskcache.Cache
	Format chunk.Format
	// Place identifies the data directory, and comes from PlaceOf.
	Place string
	// DirBirth is when that directory was made, if its filesystem knows.
	DirBirth time.Time
	// Dir is that directory, and DamagedDir is where its files are while the node copies afresh. Both may be empty.
	Dir, DamagedDir string
	// Fallbacks may be borrowed until the node has learnt the cluster's list of distributors.
	Fallbacks []protocol.Distributor
	Logger    *slog.Logger
	// Describe, if not nil, adds to the status what other parts of the node know.
	Describe func(*status.Node)
	// Clock is the machine's uptime. It is nil except in the simulator.
	Clock func() time.Duration
	// ForCPU has how long the node waits for a CPU. It is nil except in the simulator, and the follower then measures that.
	ForCPU *owndelay.Meter
}

// Follower is a relay or a replica. Its core, a protocol.Follower, makes the decisions, and the Follower supplies the
// links, the store and the clock. It implements repo.Node and Source. Route().Rules has the floor, up to which the
// store may be pruned.
type Follower struct {
	opts     Options
	store    *store.Store
	transfer *transfer.Exchange
	received atomic.Uint64
	// pins has the positions that open views need from upstream, and fillPins those that the filling of a gap needs.
	pins, fillPins pins
	warmer         *warmer
	forCPU         *owndelay.Meter
	toil           toil
	// localReads counts the read-through views that found all their chunks on this node, and remoteReads the others.
	// remoteChunks counts the chunks that the others fetched.
	localReads, remoteReads, remoteChunks atomic.Uint64
	// reclaimFailure is why an archive cannot get what a promotion gave up.
	reclaimFailure atomic.Pointer[status.Problem]
	// fillFailure is why the gap cannot be filled.
	fillFailure   atomic.Pointer[status.Problem]
	interruptFill atomic.Pointer[context.CancelFunc]
	// lastDropped is the position of the latest entry that deleted or forced a kept ref.
	lastDropped atomic.Uint64
	abandonment abandonment
	// complaints keeps a failure that repeats from filling the log.
	complaints rate.Sometimes
	// currentUntil is the uptime until which the latest proof satisfies max_staleness, so that reads need no lock.
	currentUntil atomic.Int64
	// turn is held by the link that applies an entry, and guards appliedAt, the time of the last.
	turn      chan struct{}
	appliedAt time.Duration
	// held is the record that waits for its shipments, or nil. The turn guards it.
	held *heldRecord
	// callOffs end the latest job of each kind. The lock guards them.
	callOffs [protocol.JobKinds]context.CancelFunc
	// lateJoins counts the joins in a row that timed out. It needs no lock, since one join runs at a time.
	lateJoins    int
	decisions    decision.Records
	landings     repo.Landings
	authenticity authenticity

	mu   sync.Mutex
	core *protocol.Follower
	// copied is the count of copied bytes that the core was last given.
	copied uint64
	// running is the context of Run, and nil outside it. Goroutines start only within it, and count in tasks.
	running context.Context
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup

	tick   *time.Timer
	tickAt time.Duration

	links map[string]*link
	// passing has the joins from below that are on their way over a late link.
	passing map[lateJoinKey]*lateJoin
	early   earlyRecords
	// inquiry is the one whose outcome no link has seen yet, or nil.
	inquiry *inquiry
	// announced holds the shipments that the route lists. It has nil for one that this node does not take.
	announced    map[uint64]*transfer.Shipment
	route        protocol.Route
	routeChanged parallel.Signal
	freshness    protocol.Freshness
	proved       parallel.Signal
	logged       []status.Problem
	reclaiming   reclaiming
}

// NewFollower returns a follower that does nothing until Run.
func NewFollower(opts Options) *Follower {
	if opts.Clock == nil {
		opts.Clock = rawio.Uptime
	}
	f := &Follower{
		opts: opts, store: opts.Store, links: map[string]*link{}, announced: map[uint64]*transfer.Shipment{},
		passing: map[lateJoinKey]*lateJoin{}, forCPU: cmp.Or(opts.ForCPU, &owndelay.Meter{}),
		transfer: opts.Exchange, warmer: newWarmer(), turn: make(chan struct{}, 1),
		tick: time.NewTimer(protocol.TickInterval), complaints: rate.Sometimes{Interval: 10 * time.Second},
	}
	f.abandonment.restart = f.restartFill
	config := protocol.Config{
		Self: opts.Self, Instance: rand.Uint64(), Place: opts.Place, Settings: opts.Settings,
		SiblingAddress: opts.Exchange.SiblingAddress(), IsOwnHost: opts.Exchange.IsOwnHost,
	}
	_, _ = cryptorand.Read(config.Secret[:]) // it never fails
	if config.Distributors = knownDistributors(opts); len(config.Distributors) == 0 {
		config.Distributors = distributorsBeforeDamage(opts)
	}
	if len(config.Distributors) == 0 {
		config.Distributors = opts.Fallbacks
	}
	f.core = protocol.NewFollower(f.opts.Clock(), config, host{opts.Store, f})
	return f
}

// Run follows the upstreams until ctx ends. It returns sooner, with store.ErrCorrupt, only if the refs disagree with
// the log.
func (f *Follower) Run(ctx context.Context) error {
	// Links outlive ctx by a moment, to carry the last report.
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	f.tell(func(time.Duration) {
		f.running, f.fail = running, fail
		f.spawn(f.fillGaps)
		f.spawn(f.reclaim)
		f.spawn(f.saveDistributors)
		f.spawn(f.keepWarm)
		if opts := f.opts; opts.ForCPU == nil {
			f.spawn(func(ctx context.Context) { watchScheduler(ctx, f.forCPU, opts) })
		}
	})
	for ctx.Err() == nil && running.Err() == nil {
		select {
		case <-f.tick.C:
			f.tell(func(now time.Duration) {
				f.core.Tick(now)
				f.tickAt = 0
			})
		case <-ctx.Done():
		case <-running.Done():
		}
	}
	f.leave()
	fail(nil)
	f.tasks.Wait()
	if err := context.Cause(running); errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return nil
}

// leave sends the node's last report, so that a successor of the same name need not wait for this process to fall
// silent.
func (f *Follower) leave() {
	f.mu.Lock()
	f.core.Leave(f.opts.Clock())
	f.running = nil
	links := slices.Collect(maps.Values(f.links))
	f.mu.Unlock()
	deadline, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	for _, l := range links {
		l.drain(deadline)
	}
}

// Reconfigure applies new settings at once.
func (f *Follower) Reconfigure(settings Settings) {
	f.tell(func(now time.Duration) {
		f.opts.Settings = settings
		f.core.Reconfigure(now, settings)
	})
}

// Status is the node's account of itself.
func (f *Follower) Status() status.Node {
	f.mu.Lock()
	defer f.mu.Unlock()
	node := f.core.Status(f.opts.Clock())
	node.Lost, node.SeeksHistory = f.route.Lost, f.route.Reclaims
	return node
}

// tell runs event, which calls the core, under the lock. It then brings the links, the transfers, the timer and the
// route into line with what the core has decided.
func (f *Follower) tell(event func(now time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.opts.Clock()
	f.core.Shipped(now, f.transfer.ShortBytes())
	event(now)
	f.dialUpstreams()
	f.steerTransfers()
	f.prefetchAnnounced(now)
	// A stream of events must not keep postponing a short tick. A long tick is only a fallback, so each event resets
	// it.
	if wait := f.core.NextTick(); f.tickAt == 0 || wait > protocol.TickInterval || now+wait < f.tickAt {
		f.tickAt = now + wait
		f.tick.Reset(wait)
	}
	f.logProblems(now)
	f.publishFreshness()
	route := f.core.Route()
	route.Lacking = f.ReadsThrough()
	if wholeAt := f.store.WholeAt(); f.core.NoteWhole(now, wholeAt) {
		route.Refilling, route.WholeAt = true, wholeAt
	}
	route.Reclaims = f.noteReclaims(route)
	// A new route wakes every node below. These fields change often, so they travel with the next heartbeat instead.
	f.route.Delay, f.route.Lacking, f.route.Receiving = route.Delay, route.Lacking, route.Receiving
	if !reflect.DeepEqual(route, f.route) {
		f.route = route
		f.routeChanged.Raise()
	}
}

// steerTransfers says where chunks come from. The caller holds the lock.
func (f *Follower) steerTransfers() {
	courier, isSelf := f.core.Courier()
	ways := transfer.Ways{
		Courier:  transfer.Courier{Address: courier.Address, Lacking: courier.Lacking, IsSelf: isSelf},
		Entrance: f.core.Entrance(), ShortCut: f.core.ShortCut(), Aloof: !f.opts.Discover,
		RoundTrip: f.core.ShortestTrip().Round(time.Millisecond),
	}
	late, near := f.core.LogIsLate()
	f.transfer.GiveWay(late, f.received.Load(), near)
	nearest, _ := f.core.Nearest()
	f.transfer.SetNearest(nearest)
	if f.transfer.SetWays(f.core.Sources(), ways).Courier != ways.Courier {
		f.restartFill() // it may have asked another region for megabytes
	}
}

func (f *Follower) publishFreshness() {
	freshness := f.core.Freshness()
	var until time.Duration
	if freshness.Settled != 0 {
		until = freshness.CurrentAt + f.opts.MaxStaleness
	}
	f.currentUntil.Store(int64(until))
	if freshness != f.freshness {
		f.freshness = freshness
		f.proved.Raise()
	}
}

// spawn runs task in a goroutine that Run waits for. It does nothing outside Run. The caller holds the lock.
func (f *Follower) spawn(task func(ctx context.Context)) {
	if ctx := f.running; ctx != nil {
		f.tasks.Go(func() { task(ctx) })
	}
}

// logProblems logs each problem once. The caller holds the lock.
func (f *Follower) logProblems(now time.Duration) {
	was, problems := f.logged, f.core.Problems(now)
	f.logged = problems
	for _, problem := range problems {
		if !slices.Contains(was, problem) {
			f.opts.Logger.Warn(problem.Detail, "problem", problem.Kind)
		}
	}
	if len(was) > 0 && len(problems) == 0 {
		f.opts.Logger.Info("replication has no problems any more")
	}
}

// Package transfer moves all data that does not travel in an entry's record, on connections of its own so that the log
// never queues behind it. Chunks move in two ways.
//
// A shipment is a stream of chunks, mostly as deltas, that its origin encodes once. Every node passes the bytes on as
// they come, so it crosses the whole tree in the time of the slowest link. A big commit is pushed as one, and a node
// that is empty or far behind asks for a series of them, which is called a copy.
//
// A load asks for chunks by hash. It serves queries on a node that lacks data, repairs, and whatever a shipment did not
// bring. A node that lacks a chunk asks its own source, so loads also pass through the tree.
//
// Snapshots of the refs, and old parts of the log, have a conversation each.
package transfer

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// Options configure an Exchange.
type Options struct {
	Credentials *peer.Credentials
	Store       *store.Store
	Format      chunk.Format
	// Cache may be nil.
	Cache *diskcache.Cache
	// SiblingAddress is where a replica serves ServeSiblings. Empty means that it does not share.
	SiblingAddress string
	// CheckpointInterval is how often a follower saves a big commit that is arriving. Zero means 30 s.
	CheckpointInterval time.Duration
}

// Exchange is one node's end of all transfers, in both directions. It is safe for concurrent use.
type Exchange struct {
	opts  Options
	store *store.Store
	// beganEmpty says that the store had no entry when this process started.
	beganEmpty bool
	// life ends at Close, which then waits for tasks.
	life  context.Context
	end   context.CancelFunc
	tasks sync.WaitGroup
	// spareBeforeHistory is the room at the first call of WithinRoomForHistory.
	spareBeforeHistory atomic.Int64

	// steering is held to replace the sources.
	steering sync.Mutex
	sources  atomic.Pointer[sources]
	nearest  atomic.Pointer[string]
	keepers  atomic.Pointer[[]string]
	sessions sessions
	nearby   nearby
	flights  flights
	stalls   stalls
	depot    depot
	backlog  backlog
	progress progress
	// pastStalls counts the fetches that pastPatience has ended.
	pastStalls atomic.Uint32
	siblings   siblings
	rightOfWay rightOfWay
	// brought is raised when a shipment or the backlog has yielded chunks.
	brought              parallel.Signal
	received, shortBytes atomic.Uint64
	// logWanted is set once a reader has waited for a backfill.
	logWanted atomic.Bool
	// loadOverflowed says that the latest load by hash of a gap found the disk full.
	loadOverflowed atomic.Bool
	obtaining      *semaphore.Weighted
	// repairing has the addresses of the damaged chunks that voters and relays are waiting for.
	repairing   sync.Map
	diskReaders diskReaders
}

// New returns an Exchange without sources, which must be closed before its store.
func New(opts Options) *Exchange {
	x := &Exchange{opts: opts, store: opts.Store, nearby: nearby{store: opts.Store, cache: opts.Cache}}
	x.beganEmpty = x.store != nil && x.store.Head().Position == 0
	x.obtaining = semaphore.NewWeighted(1)
	x.life, x.end = context.WithCancel(context.Background())
	x.depot.arriving, x.depot.arrived = make(chan struct{}, maxUnloading), make(chan struct{}, maxUnloading)
	x.depot.packing, x.depot.beginning = semaphore.NewWeighted(maxPacking), semaphore.NewWeighted(1)
	x.depot.shipments, x.depot.copies = map[uint64]*Shipment{}, map[uint64]*series{}
	x.siblings.began, x.siblings.shunned = time.Now(), map[string]backoff.Backoff{}
	x.sources.Store(newSources(nil, Ways{}))
	if x.role() != status.Primary {
		x.tasks.Go(x.watch)
	}
	return x
}

// Close ends all transfers, and drops what was not admitted. It may be called more than once.
func (x *Exchange) Close() {
	// Tasks begin under one of these locks, and only while life lasts.
	x.sessions.mu.Lock()
	x.depot.mu.Lock()
	x.end()
	x.depot.mu.Unlock()
	x.sessions.mu.Unlock()
	x.tasks.Wait()
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	for _, s := range x.depot.shipments {
		s.spool.close()
	}
}

func (x *Exchange) role() status.Role { return x.opts.Credentials.Role }

// SiblingAddress is that of the Options.
func (x *Exchange) SiblingAddress() string { return x.opts.SiblingAddress }

// IsOwnHost reports whether a replica reaches an address without crossing any link.
func (x *Exchange) IsOwnHost(address string) bool {
	return hostOf(address) == hostOf(x.opts.SiblingAddress) && os.Getenv(peer.ProxyVariable) == ""
}

// Serve offers the node's chunks, shipments, refs and log on peers.
func (x *Exchange) Serve(peers *peer.Server) {
	x.serveChunks(peers)
	peers.Handle(snapshotService, x.serveSnapshot)
	peers.Handle(copyService, x.serveCopy)
	peers.Handle(backfillService, x.serveBackfill)
}

func (x *Exchange) serveChunks(peers *peer.Server) {
	peers.Handle(urgentService, func(ctx context.Context, conn *peer.Conn) error {
		conn.Patience = idlePatience
		return x.serve(ctx, conn, conn.Peer, urgent)
	})
	bulk.Handle(peers, bulkService, idlePatience, func(ctx context.Context, link *bulk.Server) error {
		return x.serve(ctx, link, link.Peer, background)
	})
}

// ServeSiblings lets other replicas take from this one, when their upstream refers them to it. A node that is being
// promoted may Pull and Backfill from it too.
func (x *Exchange) ServeSiblings(peers *peer.Server) {
	x.serveChunks(peers)
	peers.Handle(backfillService, x.serveBackfill)
	bulk.Handle(peers, siblingService, idlePatience, func(ctx context.Context, link *bulk.Server) error {
		link.AllowQueue(siblingQueue)
		return x.serve(ctx, link, link.Peer, background)
	})
}

// Received counts all bytes of data received.
func (x *Exchange) Received() uint64 { return x.received.Load() }

// Copied counts the bytes that copies have brought, as a measure of progress. A pull that fails again and again, say on
// a full disk, is counted only once.
func (x *Exchange) Copied() uint64 {
	x.progress.mu.Lock()
	defer x.progress.mu.Unlock()
	return x.progress.kept + x.progress.furthest
}

type progress struct {
	mu sync.Mutex
	// kept counts the bytes of shipments and of finished pulls. furthest is the most bytes that any pull has fetched
	// since the last one finished.
	kept, furthest uint64
}

func (p *progress) add(shipped uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept += shipped
}

func (p *progress) note(pulled uint64, finished bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.furthest = max(p.furthest, pulled)
	if finished && pulled > 0 {
		p.kept, p.furthest = p.kept+p.furthest, 0
	}
}

// Package store is one node's data directory: chunks, refs and the log.
//
// Two invariants hold at every instant and through any crash. The refs are those of a whole prefix of the log. And
// having a chunk means having everything under it. A follower may show a ref before it has its target; see gap.go.
//
// A change is called a step. Readers see it at once, as a new immutable state (apply.go). A flush later appends its
// chunks to a pack, and then the step to the log. Now and then a checkpoint writes what changed as runs, which are
// sorted files of the index and of the refs, and names all files in a new manifest (flush.go). A start reads the
// manifest and replays the log beyond it (open.go). No byte of a file is ever overwritten.
//
// A step with many chunks shows before they are made, and is flushed only with them (opening.go).
//
// Chunks too many for one step gather in a stage, and are admitted together (stage.go, admit.go). Garbage is removed by
// a collection pass, which marks and sweeps while writers go on (collect.go, mark.go, sweep.go, barrier.go).
package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Options configure Open.
type Options struct {
	Dir string
	// FS is nil for the real disk.
	FS disk.FS
	// Cluster is recorded in a new directory; a directory of another cluster is refused.
	Cluster string
	Format  chunk.Format
	// KeepHistory keeps each entry's bundle, and the chunks that the retained log reaches. Primaries and relays set it.
	KeepHistory bool
	// HistoryAsFound takes KeepHistory from the directory, so that inspecting it does not change what it keeps.
	HistoryAsFound bool
	// Archives, which may be nil, reports whether the store is an archive now. See archive.go.
	Archives func() bool
	// ReadOnly opens a store of any cluster as it is found. It takes no lock, and changes no file.
	ReadOnly bool
	// Salvage, with ReadOnly, opens it even if files are lost. Only the reads that need those fail, and none needs the index.
	Salvage bool
	// SyncInterval is how long an applied entry may wait for the disk. With zero the store does nothing in the
	// background, and entries wait until Sync is called or too many have gathered.
	SyncInterval time.Duration
	// RecentBytes bounds the edited chunks that stay in memory after their flush.
	RecentBytes int64
	// Repair fetches a chunk that is damaged here. It may be nil.
	Repair func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error)
	Logger *slog.Logger
}

var (
	// ErrCorrupt marks damage found on disk.
	ErrCorrupt = files.ErrCorrupt
	// ErrNoCopy is what Options.Repair wraps if every source answered, and none has the chunk.
	ErrNoCopy = errors.New("no other node has the chunk")
	// ErrClosed means that the store, view or stage is no longer open.
	ErrClosed = errors.New("the store is closed")
)

// limits are the sizes at which the store flushes, makes a checkpoint or starts a new file. Tests lower them.
type limits struct {
	// A flush starts early once flushBytes of steps are waiting. At waitingBytes, Apply waits for the flush.
	flushBytes, waitingBytes int
	// laneChunks is about how many chunks a core encodes at a time in a flush.
	laneChunks int
	// A checkpoint is due after so many chunks, changed refs or bytes of log. They bound memory and the replay at a
	// start.
	checkpointChunks, checkpointRefs int
	checkpointBytes                  int64
	packBytes, segmentBytes          int64
	// A stage moves to disk when it outgrows stageBytes, and then writes its index in runs of stageEntries.
	stageBytes, stageEntries int
	// But stages may borrow lentBytes between them, so that a changeset of a few thousand rows stays in memory.
	lentBytes int64
	// smallStore is a number of chunks so low that a pass over all of them is always affordable.
	smallStore uint64
	// deltaBytes is the smallest chunk that is kept as a delta.
	deltaBytes int
	// deadBytes is the least estimated garbage for which a pass takes old runs too.
	deadBytes int64
	// openFiles is how many files a start keeps open.
	openFiles int
	// sortedKeys is how many keys a sorter keeps in memory.
	sortedKeys int
}

func defaultLimits() limits {
	return limits{
		flushBytes: 3 << 20, waitingBytes: 32 << 20, laneChunks: 64,
		checkpointChunks: 32 << 10, checkpointRefs: 16 << 10, checkpointBytes: 16 << 20,
		packBytes: 256 << 20, segmentBytes: 32 << 20,
		stageBytes: 4 << 20, stageEntries: 48 << 10, lentBytes: 48 << 20,
		smallStore: 16 << 10, deltaBytes: 512, deadBytes: 1 << 20, openFiles: files.OpenLimit() / 2,
		sortedKeys: 512 << 10,
	}
}

// Store is safe for concurrent use. It publishes states, and leaves each other job to one of its parts.
//
// Locks are taken in this order: resuming, collector.turn, merger.mu, logStart, logEnd, flusher.turn, mu.
type Store struct {
	opts    Options
	limits  limits
	dir     *files.Dir
	buffers bufferPool
	recent  recentEdits
	lag     lag.Meter
	// life ends when Close begins.
	life context.Context
	end  context.CancelFunc

	flusher   flusher
	opener    opener
	merger    merger
	collector collector
	barrier   writeBarrier
	repairer  repairer
	space     space
	gaps      gaps
	// lent is the memory that stages have borrowed.
	lent atomic.Int64
	// resuming is held by the one resumable stage that may be open.
	resuming *semaphore.Weighted

	// logStart is held to move the start of the log or of a gap, and logEnd to move the head.
	logStart parallel.SlowLock
	logEnd   sync.Mutex
	// mu is held to check a step and publish the next state. It is never held during a write to the disk.
	mu sync.Mutex
	// addrs is memory that the checks reuse. mu guards it.
	addrs []chunk.Addr

	state   atomic.Pointer[state]
	changed parallel.Signal
	// damage is the first damage that was found and cannot be repaired.
	damage      atomic.Pointer[error]
	lastDropped atomic.Uint64
	wasClosed   bool
	// displaced is the failure of the latest CheckFiles, or nil.
	displaced atomic.Pointer[error]
}

// Head is the end of the prefix of the log that readers see.
func (s *Store) Head() reflog.Head { return s.state.Load().head }

// Disk knows whether the node's disk hangs. Whoever else writes to the data directory may show it those writes too.
func (s *Store) Disk() *disk.Watch { return s.dir.Watch() }

// WasClosed reports whether Open had no entry or chunk to replay. That is so after a Close, and seldom otherwise.
func (s *Store) WasClosed() bool { return s.wasClosed }

// LastDropped is a position after which no entry has deleted or forced a ref.
func (s *Store) LastDropped() reflog.Position { return reflog.Position(s.lastDropped.Load()) }

// Cluster is the one to which the directory belongs.
func (s *Store) Cluster() string { return s.state.Load().saved.Cluster }

// Durable is the end of the prefix that would survive a power loss.
func (s *Store) Durable() reflog.Head { return s.state.Load().saved.Head }

// Note returns the latest value of a note, or nil.
func (s *Store) Note(name string) []byte { return s.state.Load().notes[name] }

// Changed returns a channel that is closed when Head or Oldest next changes.
func (s *Store) Changed() <-chan struct{} { return s.changed.Next() }

// Await returns once the head has reached a position, or with ctx's error.
func (s *Store) Await(ctx context.Context, position reflog.Position) error {
	for s.Head().Position < position {
		changed := s.Changed()
		if s.Head().Position >= position {
			break
		}
		if err := parallel.Await(ctx, changed); err != nil {
			return err
		}
	}
	return nil
}

// publish makes next the state that readers see, and wakes those who wait for it. The caller holds mu.
func (s *Store) publish(next *state) {
	before := s.state.Swap(next)
	if !before.hasGap() && next.hasGap() {
		parallel.Wake(s.gaps.opened)
	}
	if before.head.Mark != next.head.Mark || before.saved.oldest() != next.saved.oldest() {
		s.changed.Raise()
	}
}

// Stats are the store's size and health. Taking them reads no file.
type Stats struct {
	Refs, Chunks, Repairs uint64
	DiskBytes             int64
	// SpooledBytes are passing through the node in spools, and are not counted in DiskBytes.
	SpooledBytes int64
	// Failure is why the store cannot write now, such as a full disk; it keeps trying.
	Failure error
	// Damage is the first damage that could not be repaired. The cure is to Discard the directory and copy afresh, or
	// else DropDamagedLog.
	Damage error
}

// Stats returns the store's size and health.
func (s *Store) Stats() Stats {
	now := s.state.Load()
	stats := Stats{
		Refs: now.refCount, Chunks: now.chunkCount(),
		Repairs: s.repairer.count.Load(), SpooledBytes: s.space.spooled.Load(),
	}
	for _, size := range now.saved.files() {
		stats.DiskBytes += size
	}
	if failure := cmp.Or(s.flusher.failure.Load(), s.space.logRefusal.Load()); failure != nil {
		stats.Failure = *failure
	}
	stats.Failure = cmp.Or(s.Displaced(), stats.Failure)
	if damage := s.damage.Load(); damage != nil {
		stats.Damage = *damage
	}
	return stats
}

// IsDamaged reports whether Stats has Damage. It is cheap enough for each write.
func (s *Store) IsDamaged() bool { return s.damage.Load() != nil }

// noteDamage passes on an error from reading the refs, log or index, and remembers it if it is damage.
func (s *Store) noteDamage(err error) error {
	if err != nil && errors.Is(err, ErrCorrupt) {
		damage := err
		if s.damage.CompareAndSwap(nil, &damage) {
			s.opts.Logger.Error("the data directory must be copied afresh", "dir", s.opts.Dir, "error", err)
		}
	}
	return err
}

// untilClosed returns a context that also ends when Close begins.
func (s *Store) untilClosed(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.life, cancel)
	return ctx, func() { stop(); cancel() }
}

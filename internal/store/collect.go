package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
)

// CollectOptions choose a collection pass.
type CollectOptions struct {
	// Floor is the position up to which the log, and what only it reaches, may go.
	Floor reflog.Position
	// Full makes the pass read all data. A routine pass reads only the young runs, which no pass has promoted yet, and
	// those old runs that are estimated to hold much garbage.
	Full   bool
	DryRun bool
	// Erase, with Full, leaves no garbage in any file. That may copy the whole store, and ends its sharing of files with
	// seeds, so it is for an operator to ask for.
	Erase bool
	// mayBorrow lets an erasure copy into the reserve.
	mayBorrow bool
	// Hurry lets the pass keep a processor busy, which delays queries. Otherwise it works for a fifth of the time.
	Hurry bool
	// withoutFootholds, in a dry run, has the refs whose footholds are not marked. Unless it is nil, the disk counts as short of room.
	withoutFootholds map[reflog.Ref]bool
	// asArchive keeps what the log from before a resync reaches, whatever the store is now.
	asArchive bool
}

// Collected says what a pass removed, or would remove.
type Collected struct {
	Full           bool            `json:"full"`
	DryRun         bool            `json:"dry_run"`
	Floor          reflog.Position `json:"floor"`
	EntriesPruned  uint64          `json:"entries_pruned"`
	ChunksExamined uint64          `json:"chunks_examined"`
	ChunksRemoved  uint64          `json:"chunks_removed"`
	// BytesFreed is the size of the removed chunks. The disk gets it back when much of their pack is garbage.
	BytesFreed int64         `json:"bytes_freed"`
	Duration   time.Duration `json:"duration_ns"`
	// These count the files in which an erasure may have left garbage: those that the disk had no room to write again,
	// and those that go once a query or a transfer has ended.
	FilesWithoutRoom int `json:"files_without_room"`
	FilesInUse       int `json:"files_in_use"`
}

// collector decides when a pass is worth running, and over which runs. It runs one pass at a time.
//
// Its fields are estimates that a restart forgets. They decide only when garbage goes, and never what is garbage.
type collector struct {
	store *Store
	// lastFull is when the latest full pass ended, or else when the store was opened.
	lastFull atomic.Pointer[time.Time]
	// spared is the argument of Spare.
	spared atomic.Pointer[error]

	// turn is held for a whole pass, and guards the fields below.
	turn     *semaphore.Weighted
	lastPass passStamp
	// noCopyPasses counts how many passes in a row have ended in ErrNoCopy.
	noCopyPasses int
	// reckoned is the position up to which the stakes show the deletes and forced moves of the log.
	reckoned   reflog.Position
	falseAlarm falseAlarm
}

// passStamp is what the outcome of a routine pass depends on. A pass with the same stamp as the last one is skipped.
type passStamp struct {
	done   bool
	events uint64
	floor  reflog.Position
}

// Collect prunes the log and removes unreachable chunks while the store goes on applying and serving.
func (s *Store) Collect(ctx context.Context, opts CollectOptions) (Collected, error) {
	c, started := &s.collector, time.Now()
	ctx, cancel := s.untilClosed(ctx)
	defer cancel()
	if err := c.turn.Acquire(ctx, 1); err != nil {
		return Collected{}, err
	}
	defer c.turn.Release(1)
	collect := c.collect
	if opts.Erase && !opts.DryRun {
		collect = c.erase
	}
	result, err := collect(ctx, opts)
	result.Duration = time.Since(started)
	c.noCopyPasses++
	if !errors.Is(err, ErrNoCopy) {
		c.noCopyPasses = 0
	} else if c.noCopyPasses >= hopelessPasses {
		err = s.noteDamage(fmt.Errorf("%w: collection cannot go on: %w", ErrCorrupt, err))
	}
	return result, err
}

// Spare makes every later pass fail for that reason, before it removes anything.
func (s *Store) Spare(reason error) { s.collector.spared.Store(&reason) }

// hopelessPasses is how many passes in a row must fail for a chunk that no node has, before the directory counts as
// damaged. A single failure may only mean that this node is a moment behind the others.
const hopelessPasses = 3

func (c *collector) collect(ctx context.Context, opts CollectOptions) (Collected, error) {
	s := c.store
	result := Collected{Full: opts.Full, DryRun: opts.DryRun}
	if s.life.Err() != nil {
		return result, ErrClosed
	}
	if reason := c.spared.Load(); reason != nil {
		return result, *reason
	}
	if opts.Floor > s.Durable().Position {
		if err := s.Sync(ctx); err != nil {
			return result, err
		}
	}
	// The log lists what a gap lacks, so it is not pruned past the start of the gap. The exception is a full disk,
	// where the log, or the chunks that it keeps, may be the reason why the gap cannot be filled.
	result.Floor = min(opts.Floor, s.Durable().Position)
	if s.HasGap() && !s.space.isShort() && !s.space.isReserveInUse() {
		result.Floor = min(result.Floor, s.WholeAt())
	}
	var pacer *pace.Pacer
	if !opts.Hurry {
		pacer = s.newPacer()
	}
	if !opts.DryRun {
		if err := c.reckonLosses(ctx, result.Floor, pacer); err != nil {
			return result, err
		}
	}
	if err := c.pruneLog(ctx, &result, pacer); err != nil {
		return result, err
	}
	if !opts.DryRun {
		if err := s.dropOutdatedStage(ctx); err != nil {
			return result, err
		}
	}
	s.mu.Lock()
	stamp := passStamp{done: true, events: s.barrier.events, floor: result.Floor}
	s.mu.Unlock()
	saved := s.state.Load().saved
	tail := c.dueTail(saved)
	if !opts.Full && tail.first == saved.Old && (stamp == c.lastPass || !c.isRoutinePassDue(result.Floor)) {
		return result, nil
	}
	p := &pass{store: s, result: &result, pacer: pacer, opts: opts}
	p.firstOf = func(saved *catalog) int { return c.dueTail(saved).first }
	if opts.Erase {
		p.erasure = newErasure(&s.space, opts.mayBorrow)
	}
	started := time.Now()
	err := p.run(ctx)
	if opts.Erase {
		result.FilesWithoutRoom = len(p.erasure.left)
	}
	if !opts.DryRun && !opts.Full && 4*result.BytesFreed < tail.dead {
		c.falseAlarm = falseAlarm{bytes: tail.bytes, until: time.Now().Add(restPerFalseAlarm * time.Since(started))}
	}
	s.merger.tidy()
	if err != nil || opts.DryRun {
		return result, err
	}
	c.lastPass = stamp
	if opts.Full {
		c.lastFull.Store(new(time.Now()))
		err = s.merger.mergeAllRefs(ctx, opts.Hurry)
	}
	if err == nil && opts.Full && s.IsArchive() {
		_, err = s.ResurveyDataless(ctx)
	}
	return result, err
}

// falseAlarm describes the latest pass over old runs that found far less garbage than was estimated, as happens when a
// deleted branch had been merged. Passes of over half its size must wait, so that wrong estimates waste little time.
type falseAlarm struct {
	bytes int64
	until time.Time
}

// restPerFalseAlarm is how long those passes wait, as a multiple of the time that the false alarm took.
const restPerFalseAlarm = 20

// dueTail chooses the runs for a routine pass. The caller holds turn.
func (c *collector) dueTail(saved *catalog) deadTail {
	if c.store.state.Load().isUnanchored() {
		return deadTail{first: saved.Old}
	}
	most := int64(math.MaxInt64)
	if time.Now().Before(c.falseAlarm.until) {
		most = c.falseAlarm.bytes / 2
	}
	return c.longestDeadTail(saved, most)
}

// pruneLog drops the log up to result.Floor, and counts the entries in result. It does not need turn.
func (c *collector) pruneLog(ctx context.Context, result *Collected, pacer *pace.Pacer) error {
	s := c.store
	s.logStart.Lock()
	defer s.logStart.Unlock()
	view := s.View()
	defer view.Release()
	holes := view.Head().Holes()
	saved, floor := view.state.saved, holes.Back(result.Floor, 0)
	result.EntriesPruned = holes.Count(saved.oldest(), floor)
	pruned := saved.clone()
	pruned.prune(floor)
	if result.DryRun || result.EntriesPruned == 0 && pruned.oldestEvent() == saved.oldestEvent() {
		return nil
	}
	var orphans uint64
	if s.IsArchive() {
		orphans = holes.Count(saved.oldestEvent(), min(pruned.oldestEvent(), saved.oldest()))
	}
	if s.opts.KeepHistory {
		for item, err := range pace.Each(pacer, whileOpen(view, view.state.entries(saved.oldest()))) {
			if err != nil {
				return err
			}
			if item.Entry.Position > floor {
				break
			}
			orphans += countOrphans(item.Entry.Changes)
		}
	}
	footholds, err := view.footholdsAt(floor, pacer)
	if err != nil {
		return err
	}
	last, isFull := view.eventAt(pruned.oldestEvent()), s.space.isReserveInUse()
	return s.flusher.commit(ctx, func(next *catalog) {
		next.prune(floor)
		next.LastPruned, next.Footholds = last, footholds
		// Pruning frees only whole files, so on a full disk the last one ends here.
		next.Appending = !isFull
		next.Orphans += orphans
	})
}

// isRoutinePassDue reports whether a pass over the young runs is worth its cost. It is not while they are big and
// mostly above the floor, since the log keeps those chunks anyway. So each young chunk is marked only a few times,
// however often passes are asked for.
func (c *collector) isRoutinePassDue(floor reflog.Position) bool {
	now := c.store.state.Load()
	if now.isUnanchored() {
		return false
	}
	young := now.chunkCount() - index.Count(now.saved.Index[:now.saved.Old]...)
	if !c.store.opts.KeepHistory || young <= c.store.limits.smallStore || floor >= now.head.Position {
		return young > 0
	}
	passed := slices.DeleteFunc(slices.Clone(now.saved.young()), func(run *index.Run) bool { return run.Until > floor })
	return 4*index.Count(passed...) >= young
}

// FullPassDue reports whether a full pass is worth running: the disk is full, or there are signs of garbage that
// routine passes would not find.
func (s *Store) FullPassDue() bool {
	const (
		// chunksPerOrphan is about how many chunks a dropped target leaves behind. A pass is due when that would make a
		// fifth of all chunks garbage.
		chunksPerOrphan = 4
		// restPerChunk sets the time between passes when only a few targets were dropped. Even one may have held much
		// data, so such passes do run, but they take only about a thousandth of the time.
		restPerChunk = 10 * time.Millisecond
		// smallPacksPerRun is more small packs than a merge leaves. A directory of an earlier release may have more.
		smallPacksPerRun = 32
	)
	now := s.state.Load()
	var size, garbage int64
	small := 0
	for _, p := range now.saved.Packs {
		size += p.Size
		if p.isWasteful() {
			garbage += p.garbage()
		}
		if s.limits.isSmall(p) {
			small++
		}
	}
	switch {
	case s.space.isShort() && (now.saved.Orphans > 0 || 64*garbage > size):
		return true
	case now.isUnanchored():
		return false
	case s.repairer.count.Load() > 0 && s.hasPackCutShort():
		return true
	case garbage > 4*s.limits.deadBytes && 8*garbage > size, small > smallPacksPerRun*(len(now.saved.Index)+1):
		return true
	}
	chunks, orphans := now.chunkCount(), now.saved.Orphans
	rested := uint64(time.Since(*s.collector.lastFull.Load())/restPerChunk) >= chunks
	return orphans > 0 && (chunks <= s.limits.smallStore || 5*chunksPerOrphan*orphans >= chunks || rested)
}

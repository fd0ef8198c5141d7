package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Verified is the result of Verify.
type Verified struct {
	Position reflog.Position `json:"position"`
	// Partial means that the node reads some data through from upstream, so the directory is no backup.
	Partial  bool   `json:"partial"`
	Refs     uint64 `json:"refs"`
	Entries  uint64 `json:"entries"`
	Chunks   uint64 `json:"chunks"`
	Bytes    int64  `json:"bytes"`
	Repaired uint64 `json:"repaired"`
	// Problems are the first of those that remain.
	Problems []string `json:"problems"`
}

const maxProblems = 100

// Add notes a problem, unless it is nil.
func (v *Verified) Add(problem error) {
	if problem != nil && len(v.Problems) < maxProblems {
		v.Problems = append(v.Problems, problem.Error())
	}
}

// Verify checks every hash, completeness, the log's chain, the ref digest and the files' names and lengths, and
// repairs chunks if it can. progress, which may be nil, is told the chunks done and the total.
func (s *Store) Verify(ctx context.Context, progress func(done, total uint64)) (Verified, error) {
	return s.verify(ctx, progress, false)
}

// VerifyBackup is Verify for a directory that no node runs on. It counts all of the past that the directory has as
// needed, since its node may have been an archive.
func (s *Store) VerifyBackup(ctx context.Context, progress func(done, total uint64)) (Verified, error) {
	return s.verify(ctx, progress, true)
}

func (s *Store) verify(ctx context.Context, progress func(done, total uint64), isBackup bool) (Verified, error) {
	ctx, cancel := s.untilClosed(ctx)
	defer cancel()
	ctx = turns.With(ctx, &turns.Task{Kind: turns.Bulk})
	repairs := s.repairer.count.Load()
	view, err := s.openedView()
	if err != nil {
		return Verified{}, err
	}
	defer view.Release()
	view.readsTheDisk = true
	v := &verifier{view: view, progress: progress, lost: map[chunk.Addr]error{}}
	v.result = Verified{Position: view.Head().Position, Partial: !view.HasAll(), Problems: []string{}}
	v.report(s.CheckFiles())
	v.checkRefs(ctx)
	v.checkLog(ctx)
	v.checkChunks(ctx)
	if len(v.lost) > 0 && isBackup { // one that is damaged stays as it is
		v.markLost(ctx)
	}
	if len(v.lost) > 0 && !s.opts.ReadOnly && (!isBackup || len(v.result.Problems) == 0) {
		v.collectLost(ctx, CollectOptions{Full: true, asArchive: isBackup})
	}
	if err := ctx.Err(); err != nil {
		return v.result, err
	}
	if !s.opts.ReadOnly {
		v.report(s.merger.settle(ctx))
	}
	v.result.Repaired = s.repairer.count.Load() - repairs
	if v.result.Repaired > 0 {
		v.report(s.Sync(ctx))
	}
	if s.opts.Repair != nil && len(v.result.Problems) == 0 && s.hasPackCutShort() {
		_, err := s.Collect(ctx, CollectOptions{Full: true, asArchive: isBackup})
		v.report(err)
	}
	v.report(s.CheckLengths())
	return v.result, nil
}

// CheckLengths fails if a file is shorter than the store knows it to be, as a copy that was interrupted leaves it.
// Unlike Verify it takes no time for the size of the data.
func (s *Store) CheckLengths() error {
	view := s.View()
	defer view.Release()
	if view.released.Load() {
		return ErrClosed
	}
	for f, size := range view.state.saved.files() {
		if err := f.Fill(make([]byte, 1), size-1); err != nil {
			return err
		}
	}
	return nil
}

type verifier struct {
	view     *View
	progress func(done, total uint64)
	mu       sync.Mutex
	result   Verified
	// lost has the damaged chunks that could not be repaired. Only the first manyAddrs keep their errors.
	lost map[chunk.Addr]error
}

// mostLost bounds the memory of a verifier to about 100 MB. Beyond 4 GB of damage it does not ask what is garbage.
const mostLost = 1 << 20

func (v *verifier) report(problem error) {
	if problem == nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.result.Add(problem)
}

// absent returns an error for the first of addrs that is not present.
func (v *verifier) absent(addrs ...chunk.Addr) error {
	for _, addr := range addrs {
		if present, err := v.view.Has(addr); err != nil {
			return err
		} else if !present {
			return chunk.Missing(addr)
		}
	}
	return nil
}

func (v *verifier) checkRefs(ctx context.Context) {
	for ref, err := range matchingDigest(v.view.All(), v.view.Head().Digest) {
		if errors.Is(err, reflog.ErrMismatch) {
			err = v.view.store.noteDamage(fmt.Errorf("%w: %w", ErrCorrupt, err))
		}
		v.report(err)
		if err != nil || turns.SmallStep(ctx) != nil {
			return
		}
		v.result.Refs++
		if v.view.state.hasGap() || !v.view.store.Keeps().Has(ref.Ref) {
			continue
		}
		if err := v.absent(ref.Target); err != nil {
			v.report(fmt.Errorf("ref %s: %w", ref.Ref, err))
		}
	}
}

func (v *verifier) checkLog(ctx context.Context) {
	now := v.view.state
	for _, seg := range now.saved.Resynced {
		for _, err := range whileOpen(v.view, seg.Items(seg.After)) {
			v.report(err)
		}
	}
	// The log is read from the disk even where memory has it.
	onDisk := *now
	onDisk.recent = now.recentAfter(now.saved.Head.Position)
	last := now.head.Hash
	lost, err := v.view.lostTargets()
	v.report(err)
	for item, err := range whileOpen(v.view, onDisk.entries(now.saved.oldest())) {
		v.report(err)
		if err != nil || turns.SmallStep(ctx) != nil {
			return
		}
		entry := item.Entry
		v.result.Entries++
		if v.result.Entries > 1 && entry.Prev != last {
			v.report(fmt.Errorf("entry %d does not follow the one before it", entry.Position))
		}
		last = entry.Hash
		if v.view.store.opts.KeepHistory && v.view.HasAll() {
			if err := v.absent(loggedTargets(entry, lost)...); err != nil {
				v.report(fmt.Errorf("entry %d: %w", entry.Position, err))
			}
		}
	}
	if last != now.head.Hash {
		v.report(errors.New("the log does not end at the head"))
	}
}

// noteLost sets a chunk that could not be repaired aside for a judgeLost, and reports whether it did.
func (v *verifier) noteLost(addr chunk.Addr, err error) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !errors.Is(err, ErrCorrupt) || len(v.lost) == mostLost {
		return false
	}
	if len(v.lost) >= manyAddrs {
		err = nil
	}
	v.lost[addr] = err
	return true
}

func (v *verifier) reportLost(addr chunk.Addr) {
	v.report(cmp.Or(v.lost[addr], fmt.Errorf("%w: chunk %s", ErrCorrupt, addr)))
}

// markLost marks as a full pass would, and reports the lost chunks that it reaches. If it cannot, it reports all.
func (v *verifier) markLost(ctx context.Context) {
	s := v.view.store
	if s.collector.turn.Acquire(ctx, 1) != nil {
		return
	}
	defer s.collector.turn.Release(1)
	p := &pass{store: s, result: &Collected{Full: true, DryRun: true}, opts: CollectOptions{asArchive: true}}
	defer p.end()
	isMarked := s.collector.spared.Load() == nil && p.begin(ctx) == nil && p.markRoots(ctx) == nil
	for addr := range v.lost {
		if !isMarked || !p.marks.Omits(addr) {
			v.reportLost(addr)
		}
	}
}

// collectLost runs a full pass, and reports the lost chunks that survive it. The others were garbage, which must go
// before a write can come to need it.
func (v *verifier) collectLost(ctx context.Context, opts CollectOptions) {
	s := v.view.store
	if _, err := s.Collect(ctx, opts); err != nil && !errors.Is(err, ErrCorrupt) {
		v.report(fmt.Errorf("cannot tell whether the damaged chunks are garbage: %w", err))
	}
	after := s.View()
	defer after.Release()
	for addr := range v.lost {
		if present, err := after.Has(addr); present || err != nil {
			v.reportLost(addr)
		}
	}
}

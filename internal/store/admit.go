package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// manyAddrs is more look-ups than should be done in one hold of Store.mu.
const manyAddrs = 4096

// Admit makes what roots reach present, in one step that does not hold up Apply. The lease keeps those chunks from
// collection. If anything is absent, Admit fails with a *chunk.MissingError, and may be called again after more puts.
// The stage keeps its chunks, so it can admit other roots later. Call Sync to be sure that they are durable.
func (st *Stage) Admit(ctx context.Context, roots []chunk.Addr) (lease *Lease, err error) {
	defer func() {
		if err == nil {
			st.admitted.Store(true)
		}
	}()
	roots = slices.Clone(roots)
	chunks, isSmall, err := st.reached(roots)
	switch {
	case err != nil:
		return nil, err
	case !isSmall:
		return st.admitBig(ctx, roots)
	}
	before := st.store.state.Load()
	if lease, err = st.admitSmall(ctx, chunks, roots); len(before.openings) == 0 || !chunk.IsMissing(err) {
		return lease, err
	}
	_ = before.awaitOpenings() // after a failure the chunks are still missing
	return st.admitSmall(ctx, chunks, roots)
}

// reached returns the staged chunks that roots reach, if the work is small enough to be done as one step.
func (st *Stage) reached(roots []chunk.Addr) (chunks []chunk.Chunk, isSmall bool, err error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed || st.spill != nil || st.borrowed.Load() > 0 || len(roots) > manyAddrs {
		return nil, false, nil
	}
	seen := make(map[chunk.Addr]bool, st.small.len())
	for todo := slices.Clone(roots); len(todo) > 0 && len(chunks) < st.small.len(); {
		addr := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		data, held := st.small.get(addr)
		if !held || seen[addr] {
			continue
		}
		seen[addr] = true
		chunks = append(chunks, chunk.Chunk{Addr: addr, Data: data})
		if todo, err = st.store.appendChildren(todo, chunks[len(chunks)-1]); err != nil {
			return nil, false, err
		}
	}
	// Leaves then come in the order of their keys, and before their parents.
	slices.Reverse(chunks)
	return chunks, true, nil
}

func (st *Stage) admitSmall(ctx context.Context, chunks []chunk.Chunk, roots []chunk.Addr) (*Lease, error) {
	s := st.store
	// Chunks that fill a gap can wait for room on the disk. Others cannot: a voter must store what its group agreed on.
	if len(chunks) > 0 && s.HasGap() {
		if err := s.ClaimRoom(ctx, chunks); err != nil {
			return nil, err
		}
	}
	var edits []chunk.Edit
	if len(chunks) > 0 {
		var err error
		if edits, err = s.findEdits(ctx, chunks, roots); err == nil {
			err = s.flusher.awaitCapacity(ctx, Batch{Chunks: chunks}.Size())
		}
		if err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil {
		return nil, err
	}
	fresh, err := s.checkWhole(now, chunks, edits, nil, roots)
	if err != nil {
		return nil, err
	}
	s.enqueue(now, &step{fresh: fresh, admitted: true})
	return s.barrier.lease(roots), nil
}

// admitBig walks the stage on disk outside Store.mu, and then hands the stage's packs to the store. Only edits are
// written again.
func (st *Stage) admitBig(ctx context.Context, roots []chunk.Addr) (*Lease, error) {
	onDisk, err := st.snapshot(ctx, false)
	if err != nil {
		return nil, err
	}
	defer onDisk.release()
	s := st.store
	defer s.barrier.holdOffSweeps()()
	// An admission that another writer overtakes finds less to store at its next try. The last makes no deltas.
	const tries = 3
	err = errOvertaken
	for try := 1; errors.Is(err, errOvertaken); try++ {
		err = st.walkAndLink(ctx, onDisk, roots, try < tries)
	}
	if errors.Is(err, errNoRoomForDeltas) {
		err = st.walkAndLink(ctx, onDisk, roots, false)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.barrier.lease(roots), nil
}

var (
	errOvertaken       = errors.New("another writer has stored some of the chunks")
	errNoRoomForDeltas = errors.New("the disk has no room for deltas beside the stage")
)

func (st *Stage) walkAndLink(ctx context.Context, onDisk *spill, roots []chunk.Addr, makesDeltas bool) error {
	walk := &admission{view: st.store.View(), staged: onDisk, marks: index.NewMarks(onDisk.runs), live: map[uint32]int64{}}
	defer walk.view.Release()
	if err := walk.visitAll(ctx, roots); err != nil {
		return err
	}
	if err := walk.missing.err(); err != nil || len(walk.live) == 0 {
		return err
	}
	reached := newRestaging(walk)
	defer reached.release()
	if makesDeltas {
		if err := reached.write(ctx, roots); errors.Is(err, syscall.ENOSPC) {
			return errNoRoomForDeltas
		} else if err != nil {
			return err
		}
	}
	return st.link(ctx, reached)
}

// link makes the chunks that a walk has reached the newest run of the index, and their packs the store's.
func (st *Stage) link(ctx context.Context, reached *restaging) error {
	// A spool appends to its files without the stage's lock, so the sizes come before the sync.
	packs, err := reached.packs()
	if err != nil {
		return err
	}
	var sealing errgroup.Group
	sealing.Go(st.seal)
	run, err := index.Write(ctx, st.store.dir, reached.walk.marks.Count(reached.walk.staged.runs...), reached.entries())
	if err == nil {
		defer run.File.Release()
		err = run.File.Sync()
	}
	if err := errors.Join(err, sealing.Wait()); err != nil {
		return err
	}
	var overtaken error
	err = st.store.flusher.commit(ctx, func(next *catalog) {
		if reached.isOvertaken(run, next) {
			overtaken = errOvertaken
			return
		}
		run.After, run.Until = next.Head.Position, next.Head.Position
		next.Index = append(next.Index, run)
		next.Partials = slices.DeleteFunc(next.Partials, st.owns)
		for _, p := range packs {
			next.addPack(p)
		}
	})
	return cmp.Or(err, overtaken)
}

func (st *Stage) seal() error {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed {
		return ErrClosed
	}
	return st.spill.seal()
}

// A walk goes down by levels, at most mostLevels, until it has so many subtrees that cores can share them evenly.
const mostLevels, walkShares = 12, 256

// admission is a walk from roots, through staged chunks, down to chunks that the store has. It runs beside Apply, and
// holds off sweeps so that the chunks at which it stops stay present.
type admission struct {
	view   *View
	staged *spill
	marks  *index.Marks
	// live is the bytes reached in each of the stage's packs.
	live    map[uint32]int64
	present []chunk.Addr
	missing absentees
}

// visitAll walks from the roots, on several cores if there is much under them.
func (a *admission) visitAll(ctx context.Context, roots []chunk.Addr) (err error) {
	if a.view.released.Load() {
		return ErrClosed
	}
	for level := 0; level < mostLevels && len(roots) < 8*walkShares; level++ {
		var below []chunk.Addr
		for _, addr := range roots {
			if below, err = a.visit(addr, below); err != nil {
				return err
			}
		}
		roots = below
	}
	a.shade()
	shares := slices.Collect(slices.Chunk(roots, len(roots)/walkShares+1))
	var joining sync.Mutex
	return parallel.EachInBulk(len(shares), func(i int) error {
		part := admission{view: a.view, staged: a.staged, marks: a.marks, live: map[uint32]int64{}}
		err := a.marks.Walk(ctx, slices.Clone(shares[i]), part.visit)
		part.shade()
		joining.Lock()
		defer joining.Unlock()
		for id, live := range part.live {
			a.live[id] += live
		}
		for _, addr := range part.missing.addrs {
			a.missing.add(addr)
		}
		return err
	})
}

// visit marks a staged chunk, and pushes its children.
func (a *admission) visit(addr chunk.Addr, stack []chunk.Addr) ([]chunk.Addr, error) {
	if a.view.state.surelyHas(addr) {
		a.buildOn(addr)
		return stack, nil
	}
	entry, outcome, err := a.marks.Mark(addr)
	if err != nil || outcome == index.MarkedBefore {
		return stack, err
	}
	if outcome == index.Absent {
		present, err := a.view.Has(addr)
		if present {
			a.buildOn(addr)
		} else {
			a.missing.add(addr)
		}
		return stack, err
	}
	a.live[entry.Pack] += int64(entry.Length)
	if entry.Leaf {
		return stack, nil
	}
	data, err := a.staged.read(entry)
	if err != nil {
		return stack, fmt.Errorf("read the stage: %w", err)
	}
	return a.view.store.opts.Format.Children(stack, data)
}

// buildOn notes a chunk of the store at which the walk stopped, so that it will be shaded.
func (a *admission) buildOn(addr chunk.Addr) {
	a.present = append(a.present, addr)
	if len(a.present) >= manyAddrs {
		a.shade()
	}
}

func (a *admission) shade() {
	s := a.view.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.barrier.shade(a.present...)
	a.present = a.present[:0]
}

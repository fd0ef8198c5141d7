package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// ErrBadBatch marks a batch that no store can have exported. Its sender is at fault, and not this node.
var ErrBadBatch = errors.New("a batch of a copy is not valid")

const (
	// An intake may admit whenever it has taken another eighth of the stream so far, and at the latest after
	// sectionBytes or sectionRecords. That is the most that an interruption costs. These points depend on the stream
	// alone, so nodes that are interrupted together have the same left to take.
	sectionsPerDoubling = 8
	sectionBytes        = 256 << 20
	sectionRecords      = 64 << 10
)

// NoteIntake names the note with the position of the head at an intake's latest admission. The intake's owner removes
// it once refs reach what the copy has brought.
const NoteIntake = "store.intake"

// awaitsChunks reports whether chunks that no ref reaches may yet be needed, so that no pass should start by itself.
func (st *state) awaitsChunks() bool { return st.isUnanchored() || st.isMidCopy() }

// isMidCopy reports whether the store has part of a copy, which no lease keeps between two intakes. A store that is
// whole at another head has gone on without its copy.
func (st *state) isMidCopy() bool {
	note := st.notes[NoteIntake]
	return note != nil && (st.hasGap() || decodePosition(note) == st.head.Position)
}

// IntakeOptions configure an Intake.
type IntakeOptions struct {
	// Tips are those of an earlier intake that this one continues. They must be present.
	Tips []chunk.Addr
	// Start is the byte of the stream at which the intake begins.
	Start int64
	// Fetch gets the chunks that the stream should have brought, and did not.
	Fetch func(ctx context.Context, addrs []chunk.Addr, put func(chunk.Chunk, chunk.Packed) error) error
	// Notes returns the notes to save with an admission. reached is the end of the last batch admitted. tips are the
	// chunks taken so far that no other of them points at. They reach all the rest, so they are the haves with which an
	// export goes on.
	Notes func(reached int64, tips []chunk.Addr) map[string][]byte
}

// Intake takes the batches of another store's Export from a spool, whose files become packs as they are. It hashes
// every chunk, on several cores. It admits them a section at a time, durably, once it has found every child of every
// chunk in the section or in the store. Its methods are for one goroutine.
type Intake struct {
	store *Store
	opts  IntakeOptions

	// open takes the batches. before is the section before it, whose admission may be under way.
	open, before *section
	// checking runs the checks of batches. A delta's base may be in an earlier batch, so wholesIn is closed once the
	// whole chunks of all batches so far are in open.
	checking *errgroup.Group
	wholesIn chan struct{}
	// reached is the end of the last batch. point is that of the last point, and records counts those since.
	reached, point int64
	records        int

	// admitted is closed while no admission runs. The fields below belong to the admission until then.
	admitted chan struct{}
	failure  error
	tips     map[chunk.Addr]struct{}
	// lease keeps the tips, since no ref may reach them yet.
	lease *Lease
}

// NewIntake returns an intake, which must be finished.
func (s *Store) NewIntake(opts IntakeOptions) *Intake {
	done := make(chan struct{})
	close(done)
	in := &Intake{
		store: s, opts: opts, wholesIn: done, admitted: done,
		open: newSection(s, s.state.Load().chunkCount() > 0), before: newSection(s, false),
		checking: new(errgroup.Group), tips: map[chunk.Addr]struct{}{}, lease: s.NewLease(), point: opts.Start,
	}
	in.checking.SetLimit(copyWays())
	for _, tip := range opts.Tips {
		in.tips[tip] = struct{}{}
		in.lease.Add(tip)
	}
	return in
}

// Add takes the next batch, which ends at byte end of the stream, and lies at a byte of a spool. It calls done when it
// no longer reads batch. After a failure, only Finish may be called.
func (in *Intake) Add(ctx context.Context, batch []byte, end int64, from *Spool, at int64, done func()) error {
	places, err := pack.ReadTable(batch)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadBatch, err)
	}
	file, offset, err := in.open.addBatch(from, at, len(batch))
	if err != nil {
		return err
	}
	check := &batchCheck{
		section: in.open, before: in.before, batch: batch, places: places, file: file, offset: offset,
		earlier: in.wholesIn, wholesIn: make(chan struct{}),
	}
	in.wholesIn, in.reached, in.records = check.wholesIn, end, in.records+len(places)
	in.open.records += len(places)
	in.checking.Go(func() error {
		defer done()
		return check.run(ctx)
	})
	if end-in.point < min(end/sectionsPerDoubling, sectionBytes) && in.records < sectionRecords {
		return nil
	}
	in.point, in.records = end, 0
	// While the disk is busy with one admission, the next one grows, up to a bound on its memory.
	if !parallel.IsClosed(in.admitted) && in.open.records < sectionRecords {
		return nil
	}
	return in.cut(ctx, false)
}

// cut starts to admit the open section, once the one before it is in.
func (in *Intake) cut(ctx context.Context, isLast bool) error {
	err := in.checking.Wait()
	<-in.admitted
	if err = errors.Join(err, in.failure); err != nil {
		return err
	}
	in.before.release()
	full, reached, admitted := in.open, in.reached, make(chan struct{})
	in.before, in.open, in.admitted = full, newSection(in.store, full.mayRepeat), admitted
	go func() {
		defer close(admitted)
		in.failure = in.admit(ctx, full, reached, isLast)
	}()
	return nil
}

// Finish ends the intake. If the stream is complete it admits the rest, and otherwise it keeps only the sections that
// were full. The lease holds all that was admitted, and must be released even after a failure.
func (in *Intake) Finish(ctx context.Context, isComplete bool) (_ *Lease, err error) {
	if isComplete {
		err = in.cut(ctx, true)
	} else {
		err = in.checking.Wait()
	}
	<-in.admitted
	in.before.release()
	in.open.release()
	if err == nil {
		err = in.failure
	}
	return in.lease, err
}

// admit makes a section present. What it lacks is fetched by hash: a delta whose base this store does not have, say.
func (in *Intake) admit(ctx context.Context, sec *section, reached int64, isLast bool) error {
	// What has arrived is kept even if the node is stopping.
	for fetched := 0; sec.records > 0; {
		err := in.tryToAdmit(context.WithoutCancel(ctx), sec, reached, isLast)
		missing, isMissing := errors.AsType[*chunk.MissingError](err)
		if !isMissing || fetched > sectionRecords {
			return err
		}
		fetched += len(missing.Addrs)
		err = in.opts.Fetch(ctx, missing.Addrs, func(c chunk.Chunk, _ chunk.Packed) error { return sec.addAside(c) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *Intake) tryToAdmit(ctx context.Context, sec *section, reached int64, isLast bool) error {
	s := in.store
	if err := sec.sync(); err != nil {
		return err
	}
	defer s.barrier.holdOffSweeps()()
	proof, err := sec.prove(ctx)
	if err != nil {
		return err
	}
	defer proof.run.File.Release()
	for _, addr := range proof.builtOn {
		delete(in.tips, addr)
	}
	for _, addr := range proof.tips {
		in.tips[addr] = struct{}{}
	}
	tips := slices.Collect(maps.Keys(in.tips))
	notes := in.opts.Notes(reached, slices.Clone(tips))
	err = s.flusher.commit(ctx, func(next *catalog) {
		sec.addTo(next, proof, isLast)
		next.Notes = withNotes(next.Notes, notes)
		next.Notes = withNotes(next.Notes, map[string][]byte{NoteIntake: encodePosition(next.Head.Position)})
	})
	if err != nil {
		return err
	}
	in.lease.Release()
	s.mu.Lock()
	defer s.mu.Unlock()
	in.lease = s.barrier.lease(tips)
	return nil
}

package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// noteSeeded holds the position at which the data directory was made as a copy of another.
const noteSeeded = "store.seeded"

// IsSeed reports whether Seed made the store, and it has neither taken an entry since, nor had EndSeed.
func (s *Store) IsSeed() bool {
	now := s.state.Load()
	return now.notes[noteSeeded] != nil && decodePosition(now.notes[noteSeeded]) == now.head.Position
}

// EndSeed records that a seed has become the data of a living node.
func (s *Store) EndSeed(ctx context.Context) error {
	if !s.IsSeed() {
		return nil
	}
	if err := s.Apply(ctx, Batch{Notes: map[string][]byte{noteSeeded: encodePosition(math.MaxUint64)}}); err != nil {
		return err
	}
	return s.Sync(ctx)
}

// WasSeeded reports whether Seed made the store, however far it has come since.
func (s *Store) WasSeeded() bool { return s.Note(noteSeeded) != nil }

// Seed makes dir a data directory with the present state, notes included, hard-linking sealed files where the
// filesystem allows. dir must hold no store yet.
func (s *Store) Seed(ctx context.Context, dir string) (reflog.Head, error) {
	if err := s.RequireAll(); err != nil {
		return reflog.Head{}, fmt.Errorf("seed %s: %w", dir, err)
	}
	return s.cloneIf(ctx, dir, requireAll)
}

// SeedAsItIs is Seed for a store that need not be whole.
func (s *Store) SeedAsItIs(ctx context.Context, dir string) (reflog.Head, error) {
	return s.cloneIf(ctx, dir, func(map[string][]byte) error { return nil })
}

// Clone opens the result of SeedAsItIs.
func (s *Store) Clone(ctx context.Context, dir string) (*Store, error) {
	if _, err := s.SeedAsItIs(ctx, dir); err != nil {
		return nil, err
	}
	return s.OpenSeed(dir)
}

// OpenSeed opens a seed of this store. It repairs its chunks from this store, which thereby repairs its own.
func (s *Store) OpenSeed(dir string) (*Store, error) {
	opts := s.opts
	opts.Dir, opts.HistoryAsFound = dir, true
	opts.Repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
		view := s.View()
		defer view.Release()
		return view.GetPacked(ctx, addr)
	}
	limits := s.limits
	limits.openFiles /= 16 // this store has most of the process's descriptors, and several seeds may be open
	return open(opts, limits)
}

// Discard closes the store, and removes its files.
func (s *Store) Discard() error {
	_ = s.Close() // nothing needs to be durable
	dir, err := files.Lock(s.opts.FS, s.opts.Dir)
	if err != nil {
		return err
	}
	return errors.Join(empty(dir), dir.Close())
}

// notesCheck refuses a state by its notes.
type notesCheck func(notes map[string][]byte) error

func (s *Store) cloneIf(ctx context.Context, dir string, check notesCheck) (head reflog.Head, err error) {
	target, err := files.Lock(s.opts.FS, dir)
	if err != nil {
		return head, err
	}
	var made heldFiles
	defer made.release() // after Close, so that the files stay
	defer func() { err = errors.Join(err, target.Close()) }()
	if err := checkUnused(target); err != nil {
		return head, fmt.Errorf("seed %s: %w", dir, err)
	}
	if errors.Is(s.CheckFiles(), disk.ErrDisplaced) {
		head, err = s.rescueInto(ctx, target, check, &made)
	} else {
		head, err = s.linkInto(ctx, target, check)
	}
	if err != nil {
		return reflog.Head{}, errors.Join(fmt.Errorf("seed %s: %w", dir, err), empty(target))
	}
	return head, nil
}

func checkUnused(dir *files.Dir) error {
	found, err := dir.List()
	if err != nil {
		return err
	}
	if _, err := dir.ReadAll(manifestName); err == nil || len(found) > 0 {
		return errors.New("it already has a node's data")
	}
	return nil
}

// seal makes a checkpoint and seals its files, so that none of them grows. It returns the catalog, with a hold on them.
func (s *Store) seal(ctx context.Context) (*catalog, *fileSet, error) {
	var sealed *catalog
	var held *fileSet
	keep := func(c *catalog) { c.Appending = false; sealed, held = c, c.hold() }
	err := s.flusher.save(ctx, keep, func(now *state) bool {
		if now.isCheckpointed() && s.flusher.tail.pack == nil && s.flusher.tail.log == nil {
			keep(now.saved.clone())
		}
		return sealed == nil
	})
	if err != nil && held != nil {
		held.release()
	}
	return sealed, held, err
}

func (s *Store) linkInto(ctx context.Context, target *files.Dir, check notesCheck) (head reflog.Head, _ error) {
	sealed, held, err := s.seal(ctx)
	if err != nil {
		return head, err
	}
	defer held.release()
	if err := check(sealed.Notes); err != nil {
		return head, err
	}
	seeded := sealed.clone()
	markAsSeed(seeded)
	for f, size := range seeded.files() {
		if err := cmp.Or(ctx.Err(), target.Link(f, size)); err != nil {
			return head, err
		}
	}
	_, err = writeManifest(target, seeded)
	return seeded.Head, err
}

// rescueInto needs no name in the store's own directory, and writes nothing there. It copies the open files, and
// flushes what waits in memory to the target, in files that it adds to made.
func (s *Store) rescueInto(
	ctx context.Context, target *files.Dir, check notesCheck, made *heldFiles,
) (head reflog.Head, _ error) {
	view, err := s.openedView()
	if err != nil {
		return head, err
	}
	defer view.Release()
	if err := check(view.state.notes); err != nil {
		return head, err
	}
	for f, size := range view.state.saved.files() {
		if err := cmp.Or(ctx.Err(), target.Copy(f, size)); err != nil {
			return head, err
		}
	}
	// The flush takes the bases of its deltas from the state of its store, and those must be among the copied files.
	elsewhere := &Store{opts: s.opts, limits: s.limits, dir: target}
	elsewhere.space.store = elsewhere
	elsewhere.state.Store(view.state)
	written, err := (&flusher{store: elsewhere}).write(view.state, markAsSeed, made)
	if err != nil {
		return head, err
	}
	written.held.release()
	return written.head, nil
}

func markAsSeed(c *catalog) {
	c.Partials, c.Appending = nil, false
	c.Notes = withNotes(c.Notes, map[string][]byte{noteSeeded: encodePosition(c.Head.Position)})
	// In the new store every run is old and shared, so only a full pass reads those files or replaces them.
	c.Old, c.Shared, c.Orphans = len(c.Index), len(c.Index), 0
}

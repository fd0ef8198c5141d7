package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
)

// noteSeeded holds the position at which the data directory was made as a copy of another.
const noteSeeded = "store.seeded"

// IsSeed reports whether Seed made the store, and it has taken no entry since.
func (s *Store) IsSeed() bool {
	now := s.state.Load()
	return now.notes[noteSeeded] != nil && decodePosition(now.notes[noteSeeded]) == now.head.Position
}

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
	opts := s.opts
	opts.Dir = dir
	return open(opts, s.limits)
}

func (s *Store) cloneIf(
	ctx context.Context, dir string, check func(notes map[string][]byte) error,
) (head reflog.Head, err error) {
	target, err := files.Lock(s.opts.FS, dir)
	if err != nil {
		return head, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if err := checkUnused(target); err != nil {
		return head, fmt.Errorf("seed %s: %w", dir, err)
	}
	sealed, held, err := s.seal(ctx)
	if err != nil {
		return head, err
	}
	defer held.release()
	if err := check(sealed.Notes); err != nil {
		return head, fmt.Errorf("seed %s: %w", dir, err)
	}
	if err := copyInto(ctx, target, sealed); err != nil {
		return head, errors.Join(fmt.Errorf("seed %s: %w", dir, err), empty(target))
	}
	return sealed.Head, nil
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

func copyInto(ctx context.Context, target *files.Dir, sealed *catalog) error {
	seeded := sealed.clone()
	seeded.Partial = nil
	seeded.Notes = withNotes(seeded.Notes, map[string][]byte{noteSeeded: encodePosition(seeded.Head.Position)})
	for f := range seeded.files() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := target.Link(f); err != nil {
			return err
		}
	}
	// In the new store every run is old and shared, so only a full pass reads those files or replaces them.
	seeded.Old, seeded.Shared, seeded.Orphans = len(seeded.Index), len(seeded.Index), 0
	_, err := writeManifest(target, seeded)
	return err
}

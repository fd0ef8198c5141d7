package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/index"
)

// repairer replaces damaged chunks with copies from other nodes. It checks each copy's hash, and stores it as an
// ordinary step, so it needs no lock of its own. A repair never makes an absent chunk present.
type repairer struct {
	store *Store
	// count includes the runs of the index that were restored from parity.
	count atomic.Uint64
}

// repair returns the bytes of a chunk that the view cannot read.
func (v *View) repair(ctx context.Context, addr chunk.Addr, cause error) ([]byte, error) {
	s := v.store
	if data, err := s.repairer.mendedCopy(addr); err == nil {
		return data, nil
	}
	if s.opts.Repair == nil {
		return nil, cause
	}
	// A delta may be unreadable only because its base is damaged. Repairing the base mends every delta on it, even
	// those that no other node has.
	if record, err := v.read(addr, v.state.sweep, nil); err == nil && record.IsScript() {
		maker := newLeafMaker(v)
		maker.repair = func(source chunk.Addr, cause error) ([]byte, error) { return v.repair(ctx, source, cause) }
		if data, err := maker.make(patch.Leaf{Addr: addr, Script: record.Block}, nil); err == nil {
			return data, nil
		}
	} else if err == nil && record.IsDelta() {
		if base, err := s.repairer.fetchAndMend(ctx, record.Base, cause); err == nil {
			return chunk.Delta(record.Block).Unpack(nil, base)
		}
	}
	return s.repairer.fetchAndMend(ctx, addr, cause)
}

// fetchAndMend fetches a chunk that could not be read because of cause, stores it again, and returns its bytes.
func (r *repairer) fetchAndMend(ctx context.Context, addr chunk.Addr, cause error) ([]byte, error) {
	c, err := r.fetch(ctx, addr)
	if errors.Is(err, ErrNoCopy) {
		return nil, fmt.Errorf("%w, and %w", cause, ErrNoCopy)
	} else if err != nil {
		// err is not wrapped, or a chunk that the upstream lacks would look like a chunk that is absent here.
		return nil, fmt.Errorf("%w; repair failed: %s", cause, err.Error())
	}
	r.count.Add(1)
	r.store.opts.Logger.Warn("repaired a damaged chunk", "chunk", addr, "cause", cause)
	r.mend(c)
	return c.Data, nil
}

// mendedCopy finds a repair that was made after a view was opened.
func (r *repairer) mendedCopy(addr chunk.Addr) ([]byte, error) {
	now := r.store.View()
	defer now.Release()
	packed, err := now.Peek(addr)
	if err != nil {
		return nil, err
	}
	return packed.Unpack(nil)
}

func (r *repairer) fetch(ctx context.Context, addr chunk.Addr) (chunk.Chunk, error) {
	if r.store.opts.Repair == nil {
		return chunk.Chunk{}, ErrNoCopy
	}
	packed, err := r.store.opts.Repair(ctx, addr)
	if err != nil {
		return chunk.Chunk{}, err
	}
	data, err := packed.Unpack(nil)
	if err != nil {
		return chunk.Chunk{}, err
	}
	return chunk.Verify(r.store.opts.Format, addr, data)
}

// mend stores a new copy of a chunk, unless it has been collected or the disk is behind. It never waits.
func (r *repairer) mend(c chunk.Chunk) {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil || now.waitingBytes >= s.limits.waitingBytes {
		return
	}
	if entry, found, _ := now.locate(c.Addr, index.Checked); found {
		s.barrier.shade(c.Addr)
		s.enqueue(now, &step{fresh: []freshChunk{{Chunk: c, leaf: entry.Leaf, mended: true}}})
	}
}

// countHealed counts and logs the degraded ones among runs that have just been replaced.
func (r *repairer) countHealed(runs ...*index.Run) {
	for _, run := range runs {
		if run.Degraded() {
			r.count.Add(1)
			r.store.opts.Logger.Warn("repaired a damaged index", "file", run.File.String())
		}
	}
}

// hasPackCutShort reports whether a full pass has a pack to replace.
func (s *Store) hasPackCutShort() bool {
	view := s.View()
	defer view.Release()
	return !view.released.Load() && slices.ContainsFunc(view.state.saved.Packs, packFile.isCutShort)
}

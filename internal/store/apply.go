package store

import (
	"bytes"
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/lag"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Batch is one atomic step. Any part may be empty. The store keeps the entry, the bundle and the chunks' bytes.
type Batch struct {
	Record
	// Chunks are verified and in any order. Those already present are skipped.
	Chunks []chunk.Chunk
	// Edits is an optional hint: Edits[i], unless it is zero, says how Chunks[i] was made from a verified base. If the
	// store has that base, it skips the look-ups of the children that the two share, and may store the delta.
	Edits []chunk.Edit
	// Leaves are further chunks, of a bundle that is vouched for. Apply then claims the room for all of them.
	Leaves []patch.Leaf
	// Notes are small named values that become durable with, and only with, this step. An empty value removes a note.
	Notes map[string][]byte
	// MayLack accepts the entry even if kept targets are absent, which opens a gap. Chunks must then be empty.
	MayLack bool
	// ShowFirst shows the entry at once, and checks its chunks afterwards. If there are no Chunks, the store makes them
	// from the Bundle. That must be one patch, and CanShowFirst must have been asked.
	ShowFirst bool
	// KeepScripts, with ShowFirst and MayLack, stores the leaves that the bundle names as scripts, if the entry vouches for it.
	KeepScripts bool
}

// Size is the bytes of the batch's chunks.
func (b Batch) Size() (size int) {
	if b.ShowFirst && len(b.Chunks) == 0 {
		return bundle.DeclaredSize(b.Bundle)
	}
	for _, c := range b.Chunks {
		size += len(c.Data)
	}
	return size
}

// isLight reports whether a step is too small to be kept waiting for the sake of one big one.
func (l *limits) isLight(size int) bool { return size <= l.waitingBytes/maxOpenings }

// Apply makes b visible at once. It waits for the disk only if too many steps are waiting already. If it fails it
// changes nothing. The error is one of reflog.Head.Extend, or a *chunk.MissingError if a kept target or a chunk's child
// would be absent.
func (s *Store) Apply(ctx context.Context, b Batch) error {
	var scripts []freshChunk
	if len(b.Leaves) > 0 {
		var err error
		if b.Chunks, scripts, err = boundChains(s, patch.Result{Chunks: b.Chunks, Leaves: b.Leaves}); err != nil {
			return err
		} else if err := s.space.claimFor(ctx, b.Chunks, scripts); err != nil {
			return err
		}
	}
	for {
		if err := s.flusher.awaitCapacity(ctx, b.Size()); err != nil {
			return err
		}
		first, err := s.tryApply(b, scripts)
		if first == nil {
			return err
		}
		s.state.Load().hurry()
		if err := parallel.Await(ctx, first.tried); err != nil {
			return err
		}
	}
}

// tryApply is Apply, unless it returns an opening that must be tried first.
func (s *Store) tryApply(b Batch, scripts []freshChunk) (first *opening, _ error) {
	p := &step{Step: segment.Step{Entry: b.Entry, Notes: cloneNotes(b.Notes)}}
	if s.opts.KeepHistory && b.Entry != nil {
		p.Bundle = b.Bundle
	}
	s.logEnd.Lock()
	defer s.logEnd.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err = cmp.Or(err, s.opener.stuck); err != nil {
		return nil, err
	}
	var targets []chunk.Addr
	if b.Entry != nil {
		if p.head, err = now.head.Extend(b.Entry, now.refs); err != nil {
			return nil, s.noteDamage(err)
		}
		targets = keptTargets(b.Entry, s.Keeps())
	}
	if !b.ShowFirst {
		p.fresh, err = s.checkWhole(now, b.Chunks, b.Edits, scripts, targets)
	}
	switch {
	case b.ShowFirst && now.hasGap():
		return nil, ErrNotWhole
	case b.ShowFirst || b.Entry != nil && len(scripts) == 0 && !now.hasGap() && now.expectsAll(err):
		if first := s.opener.begin(p, b, targets); first != nil {
			return first, nil
		}
		p.fresh, err = nil, nil
	case len(now.openings) > 0 && chunk.IsMissing(err):
		return now.openings[len(now.openings)-1], nil
	}
	if b.MayLack && chunk.IsMissing(err) {
		s.gaps.lastLacking, err = p.head.Position, nil
		if !now.hasGap() {
			p.Notes = withNotes(p.Notes, map[string][]byte{noteGap: encodePosition(now.head.Position)})
		}
	}
	if err != nil {
		return nil, err
	}
	s.enqueue(now, p)
	if b.Entry != nil {
		s.lag.Observe(b.Entry.Time)
	}
	return nil, nil
}

// Lag measures how old entries were when they became visible.
func (s *Store) Lag() *lag.Meter { return &s.lag }

func keptTargets(entry *reflog.Entry, keeps reflog.Selection) []chunk.Addr {
	targets := make([]chunk.Addr, 0, len(entry.Changes))
	for _, c := range entry.Changes {
		if !c.New.IsZero() && keeps.Has(c.Ref) {
			targets = append(targets, c.New)
		}
	}
	return targets
}

func cloneNotes(notes map[string][]byte) map[string][]byte {
	if len(notes) == 0 {
		return nil
	}
	clone := make(map[string][]byte, len(notes))
	for name, value := range notes {
		clone[name] = bytes.Clone(value)
	}
	return clone
}

// writable returns the present state, or ErrClosed. The state's files stay open while the caller holds mu.
func (s *Store) writable() (*state, error) {
	if s.life.Err() != nil {
		return nil, ErrClosed
	}
	return s.state.Load(), nil
}

// enqueue publishes the state that follows a checked step, and arranges its flush. The caller holds mu.
func (s *Store) enqueue(now *state, p *step) {
	if p.Entry == nil && len(p.fresh) == 0 && len(p.Notes) == 0 {
		return
	}
	next := *now
	if p.Entry != nil {
		next.refs = now.refs.Fork()
		if countOrphans(p.Entry.Changes) > 0 {
			s.lastDropped.Store(uint64(p.Entry.Position))
		}
	}
	next.add(p)
	s.publish(&next)
	s.barrier.events++
	s.flusher.planFlush(now, &next)
}

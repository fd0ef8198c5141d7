package store

import (
	"bytes"
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/latency"
	"github.com/relaychain/relaychain/internal/model/chunk"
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
	// Notes are small named values that become durable with, and only with, this step. An empty value removes a note.
	Notes map[string][]byte
	// MayLack accepts the entry even if kept targets are absent, which opens a gap. Chunks must then be empty.
	MayLack bool
}

// Apply makes b visible at once. It waits for the disk only if too many steps are waiting already. If it fails it
// changes nothing. The error is one of reflog.Head.Extend, or a *chunk.MissingError if a kept target or a chunk's child
// would be absent.
func (s *Store) Apply(ctx context.Context, b Batch) error {
	if err := s.flusher.awaitCapacity(ctx); err != nil {
		return err
	}
	return s.applyAtOnce(b)
}

// applyAtOnce is Apply, however many steps are waiting.
func (s *Store) applyAtOnce(b Batch) error {
	p := &step{Step: segment.Step{Entry: b.Entry, Notes: cloneNotes(b.Notes)}}
	if s.opts.KeepHistory && b.Entry != nil {
		p.Bundle = b.Bundle
	}
	s.logEnd.Lock()
	defer s.logEnd.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil {
		return err
	}
	var targets []chunk.Addr
	if b.Entry != nil {
		if p.head, err = now.head.Extend(b.Entry, now.refs); err != nil {
			return s.noteDamage(err)
		}
		targets = keptTargets(b.Entry, s.Keeps())
	}
	p.fresh, err = s.checkWhole(now, b.Chunks, b.Edits, targets)
	if b.MayLack && chunk.IsMissing(err) {
		s.gaps.lastLacking, err = p.head.Position, nil
		if !now.hasGap() {
			p.Notes = withNotes(p.Notes, map[string][]byte{noteGap: encodePosition(now.head.Position)})
		}
	}
	if err != nil {
		return err
	}
	s.enqueue(now, p)
	if b.Entry != nil {
		s.lag.Observe(time.Since(b.Entry.Time))
	}
	return nil
}

// Lag describes how old entries were when they became visible, by this machine's clock.
func (s *Store) Lag() latency.Summary { return s.lag.Summary() }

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
	}
	next.add(p)
	s.publish(&next)
	s.barrier.events++
	s.flusher.planFlush(now, &next)
}

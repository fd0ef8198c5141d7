package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Batch is one atomic step. Any part may be empty. The store keeps the entry, the cargo and the chunks' bytes.
type Batch struct {
	Record
	// Chunks are verified and in any order. Those already present are skipped.
	Chunks []chunk.Chunk
	// Bases is an optional hint. Bases[i], unless it is zero, is a verified chunk that Chunks[i] is an edit of.
	// If it is present, the children that they share need no look-up.
	Bases []chunk.Chunk
	// Notes are small named values that become durable with, and only with, this step. An empty value removes a note.
	Notes map[string][]byte
}

// Apply shows b at once, without touching the disk unless too much is waiting for it. It fails, changing nothing, with
// an error of ledger.Head.Extend, or a *chunk.MissingError if a target or a chunk's child would be absent.
func (s *Store) Apply(ctx context.Context, b Batch) error {
	if err := s.waitForRoom(ctx); err != nil {
		return err
	}
	p := &step{Step: segment.Step{Entry: b.Entry, Notes: cloneNotes(b.Notes)}}
	if s.opts.KeepHistory && b.Entry != nil {
		p.Cargo = b.Cargo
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
		targets = b.Entry.Targets()
	}
	if p.fresh, err = s.checkWhole(now, b.Chunks, b.Bases, targets); err != nil {
		return err
	}
	s.enqueue(now, p)
	return nil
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

// writable returns the present state, whose files stay open while the caller holds mu.
func (s *Store) writable() (*state, error) {
	if s.life.Err() != nil {
		return nil, ErrClosed
	}
	return s.state.Load(), nil
}

// enqueue shows a checked step and arranges its flush. The caller holds mu.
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
	s.guard.events++
	if now.waitingBytes < s.limits.flushBytes && next.waitingBytes >= s.limits.flushBytes {
		s.flushAfter(0)
	} else if len(now.waiting) == 0 {
		s.flushAfter(s.opts.SyncInterval)
	}
}

// waitForRoom flushes while too much is waiting. It sits out a failing disk, unless the caller drives the flushes.
func (s *Store) waitForRoom(ctx context.Context) error {
	for s.state.Load().waitingBytes >= s.limits.waitingBytes {
		err := s.save(ctx, nil, func(now *state) bool { return now.waitingBytes >= s.limits.waitingBytes })
		if err == nil {
			continue
		}
		if s.opts.SyncInterval == 0 {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-s.life.Done():
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the disk: %w", ctx.Err(), err)
		}
	}
	return nil
}

// checkWhole returns those of chunks that are new, if all their children and all roots would be present with them.
// The caller holds mu.
func (s *Store) checkWhole(now *state, chunks, bases []chunk.Chunk, roots []chunk.Addr) ([]freshChunk, error) {
	fresh := make([]freshChunk, 0, len(chunks))
	// given says whether each chunk has been dealt with.
	given := make(map[chunk.Addr]bool, len(chunks))
	for _, c := range chunks {
		given[c.Addr] = false
	}
	var missing absentees
	need := func(addrs []chunk.Addr) error {
		for _, addr := range addrs {
			if _, isGiven := given[addr]; isGiven {
				continue
			}
			if present, err := now.has(addr); err != nil {
				return s.noteDamage(err)
			} else if !present {
				missing.add(addr)
			}
			s.guard.spare(addr)
		}
		return nil
	}
	for i, c := range chunks {
		if given[c.Addr] {
			continue
		}
		given[c.Addr] = true
		s.guard.spare(c.Addr)
		if now.surelyHas(c.Addr) {
			continue
		}
		var base chunk.Chunk
		if i < len(bases) {
			base = bases[i]
		}
		unvouched, leaf, err := s.childrenToCheck(now, c, base)
		if err != nil {
			return nil, err
		}
		if err := need(unvouched); err != nil {
			return nil, err
		}
		fresh = append(fresh, freshChunk{Chunk: c, leaf: leaf})
	}
	if err := need(roots); err != nil {
		return nil, err
	}
	return fresh, missing.err()
}

// childrenToCheck returns the children of c, less those at its start and end that a present base vouches for.
// The result is valid while the caller holds mu, until the next call.
func (s *Store) childrenToCheck(now *state, c, base chunk.Chunk) (children []chunk.Addr, leaf bool, err error) {
	if err := checkSize(c); err != nil {
		return nil, false, err
	}
	if s.children, err = s.opts.Format.Children(s.children[:0], c.Data); err != nil {
		return nil, false, fmt.Errorf("chunk %s: %w", c.Addr, err)
	}
	count := len(s.children)
	if count == 0 || base.Addr.IsZero() || !now.surelyHas(base.Addr) {
		return s.children, count == 0, nil
	}
	if s.children, err = s.opts.Format.Children(s.children, base.Data); err != nil {
		return nil, false, fmt.Errorf("chunk %s: %w", base.Addr, err)
	}
	s.guard.spare(base.Addr)
	children, vouched := s.children[:count], s.children[count:]
	for len(children) > 0 && len(vouched) > 0 && children[0] == vouched[0] {
		children, vouched = children[1:], vouched[1:]
	}
	for len(children) > 0 && len(vouched) > 0 && children[len(children)-1] == vouched[len(vouched)-1] {
		children, vouched = children[:len(children)-1], vouched[:len(vouched)-1]
	}
	return children, false, nil
}

func checkSize(c chunk.Chunk) error {
	if len(c.Data) > chunk.MaxSize {
		return fmt.Errorf("chunk %s has %d bytes; the limit is %d", c.Addr, len(c.Data), chunk.MaxSize)
	}
	return nil
}

// absentees collects the first chunks that were found missing, each once.
type absentees struct {
	addrs []chunk.Addr
	seen  map[chunk.Addr]bool
}

const maxAbsentees = 1 << 16

func (a *absentees) add(addr chunk.Addr) {
	if a.seen == nil {
		a.seen = map[chunk.Addr]bool{}
	}
	if !a.seen[addr] && len(a.addrs) < maxAbsentees {
		a.seen[addr], a.addrs = true, append(a.addrs, addr)
	}
}

func (a *absentees) err() error {
	if len(a.addrs) == 0 {
		return nil
	}
	return chunk.Missing(slices.Clip(a.addrs)...)
}

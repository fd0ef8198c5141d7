package reflog

import (
	"errors"
	"fmt"
	"slices"
)

// Reasons for which Extend refuses an entry.
var (
	// ErrNotNext means that the entry is at or before the head, or beyond the next position.
	ErrNotNext = errors.New("not the next entry")
	// ErrFork means that the entry belongs to another history.
	ErrFork = errors.New("the histories have forked")
	// ErrMismatch means that the entry continues this history but the local refs disagree with it: they are damaged.
	ErrMismatch = errors.New("the refs do not match the log")
)

// Extend returns the head after e, if e is the next entry and agrees with refs, which are the refs at h. It never tests
// the ancestry of commits, so no rewriting of a branch can stop a node.
func (h Head) Extend(e *Entry, refs Refs) (Head, error) {
	if e.After() != h.Position {
		return h, fmt.Errorf("%w: entry %d at position %d", ErrNotNext, e.Position, h.Position)
	}
	if e.Prev != h.Hash {
		return h, fmt.Errorf("%w: entry %d follows %s, and this node has %s", ErrFork, e.Position, e.Prev, h.Hash)
	}
	next := h
	next.Mark, next.MAC = e.Mark, e.MAC
	if e.Epoch.leaps() && e.Position == e.Epoch.Start {
		next.Earlier = h.epochs()
	}
	if e.LostSince != 0 {
		next.Setbacks = append(slices.Clip(h.Setbacks), Setback{Since: e.LostSince, Next: e.Position})
	}
	for i, c := range e.Changes {
		found, err := refs.Ref(c.Ref)
		if err != nil {
			return h, err
		}
		if i > 0 && e.Changes[i-1].Ref == c.Ref {
			found = e.Changes[i-1].After()
		}
		if found != c.Before() {
			return h, fmt.Errorf("%w: entry %d finds %s as %v, not %v",
				ErrMismatch, e.Position, c.Ref, found, c.Before())
		}
		next.Digest = next.Digest.Apply(c)
		if c.Kind == Delete {
			next.LastTombstone = e.Position
		}
	}
	if next.Digest != e.Digest {
		return h, fmt.Errorf("%w: the digest after entry %d differs", ErrMismatch, e.Position)
	}
	return next, nil
}

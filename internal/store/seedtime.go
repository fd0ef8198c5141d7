package store

import (
	"context"
	"encoding/binary"
	"time"
)

// noteComplete holds a position, and a time in microseconds by which no read had shown a later one.
const noteComplete = "store.complete"

// NoteComplete records that the store has all that any read had shown by a time. That counts until its next entry.
func (s *Store) NoteComplete(ctx context.Context, until time.Time) error {
	note := binary.AppendVarint(encodePosition(s.Head().Position), until.UnixMicro())
	return s.Apply(ctx, Batch{Notes: map[string][]byte{noteComplete: note}})
}

// CompleteUntil is the time from NoteComplete, or that of the last entry if this is later.
func (s *Store) CompleteUntil() time.Time {
	view := s.View()
	defer view.Release()
	head, note := view.Head().Position, view.state.notes[noteComplete]
	last := view.TimeAt(head)
	if position, size := binary.Uvarint(note); size > 0 && position == uint64(head) {
		if micros, _ := binary.Varint(note[size:]); time.UnixMicro(micros).After(last) {
			return time.UnixMicro(micros)
		}
	}
	return last
}

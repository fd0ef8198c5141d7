package reflog

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Epoch is the stretch of the log that one primary group has written. A cluster is created in the zero Epoch, and each
// promotion begins another.
type Epoch struct {
	// Number is the epoch's identity, and is higher than that of every epoch before it. See NextEpoch.
	Number uint64 `json:"number"`
	// Start is the position of the entry that began the epoch. It equals Number, which no earlier epoch can have
	// reached, so no position is used twice. In the epochs of earlier releases it is the parent's last position plus 1.
	Start Position `json:"start"`
	// Parent is the Number of the epoch that the entry before Start belongs to.
	Parent uint64 `json:"parent,omitempty" cbor:",omitempty"`
	// After is the position of the entry before Start. It is zero in the epochs of earlier releases.
	After Position `json:"after,omitempty" cbor:",omitempty"`
}

// Epochs with numbers below firstDated were counted from 1 by earlier releases, and did not record their parents.
const firstDated = 1 << 32

func (e Epoch) isDated() bool { return e.Number >= firstDated }

// leaps reports whether e began at its own number, and so after a hole.
func (e Epoch) leaps() bool { return e.isDated() && uint64(e.Start) == e.Number }

// kept is the last position that the promotion kept.
func (e Epoch) kept() Position {
	if e.leaps() {
		return e.After
	}
	return e.Start - 1
}

// Follows reports whether e directly follows the epoch with that number.
func (e Epoch) Follows(number uint64) bool {
	if e.isDated() {
		return number == e.Parent
	}
	return number+1 == e.Number
}

// Continues reports whether e directly follows the epoch with that number, and has kept a position of it.
func (e Epoch) Continues(number uint64, position Position) bool {
	return e.Follows(number) && position <= e.kept()
}

// Skips reports whether an epoch with that number is known to be older than e, and yet no part of its history.
func (e Epoch) Skips(number uint64) bool {
	return e.isDated() && e.Parent < number && number < e.Number
}

// Skipper returns the number of the epoch of h's history that Skips the one with a number, or zero.
func (h Head) Skipper(number uint64) uint64 {
	for _, e := range h.epochs() {
		if e.Skips(number) {
			return e.Number
		}
	}
	return 0
}

// MaxEpoch bounds the numbers of epochs, so that their positions stay below 2^53, which JSON and Prometheus can hold.
const MaxEpoch = 1 << 52

// NextEpoch draws the number of a new epoch. above is the highest epoch or position that is known.
//
// Two nodes may be promoted without knowing of each other, so counting would give both the same number. The time in
// microseconds tells them apart, and also says which promotion replaces the other. No group makes a million entries
// a second, so the positions of the earlier one stay below the later one's number. If the clock is behind above, or
// absurdly far ahead, the number is random instead.
func NextEpoch(above uint64, now time.Time) uint64 {
	above = max(above, firstDated)
	if micros := now.UnixMicro(); micros > 0 && uint64(micros) > above && micros < MaxEpoch {
		return uint64(micros)
	}
	var chance [4]byte
	_, _ = rand.Read(chance[:]) // it never fails
	return above + 1<<32 + uint64(binary.LittleEndian.Uint32(chance[:]))
}

// Loss is what a promotion gives up, because no surviving node has the chunks.
type Loss struct {
	// Changes force each ref whose target is lost back to an earlier one, or delete it. A Create among them needs
	// no incarnation.
	Changes []Change
	// Targets are the targets in the log whose chunks are lost. No node waits for them once it has the epoch's first
	// entry.
	Targets []chunk.Addr
	// Since is at or before the position of the first change that Changes undo. It is zero if there are none.
	Since Position
	// EntriesAfter, unless it is zero, is a time after which the old primaries may have made entries that are not kept.
	EntriesAfter time.Time
}

// BeginEpoch makes the entry with which an operator starts an epoch after head. The number is from NextEpoch.
func BeginEpoch(head Head, number uint64, loss Loss, now time.Time) *Entry {
	e := &Entry{Changes: slices.Clone(loss.Changes)}
	for i, c := range e.Changes {
		if c.Kind == Create {
			e.Changes[i].Incarnation = Position(number)
		}
	}
	e.Epoch = Epoch{Number: number, Start: Position(number)}
	if e.Epoch.isDated() {
		e.Epoch.Parent, e.Epoch.After = head.Epoch.Number, head.Position
		e.Lost, e.LostSince = loss.Targets, loss.Since
		if !loss.EntriesAfter.IsZero() {
			e.Margin.Earlier = max(0, time.UnixMicro(now.UnixMicro()).Sub(loss.EntriesAfter))
		}
	}
	return e.finish(head, now)
}

// After is the position of the entry before the one that m names.
func (m Mark) After() Position {
	if m.Position == m.Epoch.Start {
		return m.Epoch.kept()
	}
	return m.Position - 1
}

// listsLost reports whether the encoding of e has a list of lost targets.
func (e *Entry) listsLost() bool { return e.Epoch.isDated() && e.Position == e.Epoch.Start }

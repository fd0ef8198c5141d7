package reflog

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Epoch is the stretch of the log that one primary group has written. A cluster is created in the zero Epoch, and each
// promotion begins another.
type Epoch struct {
	// Number is the epoch's identity, and is higher than that of every epoch before it. See NextEpoch.
	Number uint64 `json:"number"`
	// Start is the position of the entry that began the epoch.
	Start Position `json:"start"`
	// Parent is the Number of the epoch that the entry before Start belongs to.
	Parent uint64 `json:"parent,omitempty" cbor:",omitempty"`
}

// Epochs with numbers below firstDated were counted from 1 by earlier releases, and did not record their parents.
const firstDated = 1 << 32

func (e Epoch) isDated() bool { return e.Number >= firstDated }

// Follows reports whether e directly follows the epoch with that number.
func (e Epoch) Follows(number uint64) bool {
	if e.isDated() {
		return number == e.Parent
	}
	return number+1 == e.Number
}

// Includes reports whether a position that was read in the epoch with that number is known to belong to e's history.
func (e Epoch) Includes(number uint64, position Position) bool {
	return number == e.Number || e.Follows(number) && position < e.Start
}

// Skips reports whether an epoch with that number is known to be older than e, and yet no part of its history.
func (e Epoch) Skips(number uint64) bool {
	return e.isDated() && e.Parent < number && number < e.Number
}

// NextEpoch draws the number of a new epoch, which is higher than above.
//
// Two nodes may be promoted without knowing of each other, so counting would give both the same number. The time in
// microseconds tells them apart, and also says which promotion replaces the other. If the clock is behind above, the
// number is random instead.
func NextEpoch(above uint64, now time.Time) uint64 {
	above = max(above, firstDated)
	if micros := now.UnixMicro(); micros > 0 && uint64(micros) > above {
		return uint64(micros)
	}
	var chance [4]byte
	_, _ = rand.Read(chance[:]) // it never fails
	return above + 1<<32 + uint64(binary.LittleEndian.Uint32(chance[:]))
}

// Loss is what a promotion gives up, because no surviving node has the chunks.
type Loss struct {
	// Changes force each ref whose target is lost back to an earlier one, or delete it.
	Changes []Change
	// Targets are the targets in the log whose chunks are lost. No node waits for them once it has the epoch's first
	// entry.
	Targets []chunk.Addr
}

// BeginEpoch makes the entry with which an operator starts an epoch after head. The number is from NextEpoch.
func BeginEpoch(head Head, number uint64, loss Loss, now time.Time) *Entry {
	e := &Entry{Changes: loss.Changes}
	e.Epoch = Epoch{Number: number, Start: head.Position + 1}
	if e.Epoch.isDated() {
		e.Epoch.Parent, e.Lost = head.Epoch.Number, loss.Targets
	}
	return e.finish(head, now)
}

// listsLost reports whether the encoding of e has a list of lost targets.
func (e *Entry) listsLost() bool { return e.Epoch.isDated() && e.Position == e.Epoch.Start }

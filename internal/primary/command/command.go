// Package command has the commands of the Raft log, and their bytes. A command never changes its meaning, since the log
// outlasts an upgrade.
package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/clocks"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// A command is a byte for its kind and version, and then:
//
//	write: earliest(8) latest(8) checksum(8) voter run(8) ticket tenure locks
//	       shippedBytes request(16) database scope(1) no-tombstone-since mirror
//	       count (name incarnation old(20) new(20) flags(1))...  count (name incarnation)...  bundle
//	chained write: the same, and then  count external(20)...
//	decision: a write, and then its decision.Edit in CBOR
//	watched write: a write, and then  count (pattern digest(16))...
//	each, if its kind has the bit withReach, has a commit(20) after the incarnation of each guard
//	and after the last guard, with the bit withReachedAt:  reachedAt
//	each, if its kind has the bit withAuthor, ends in:  user account
//	and after that, with the bit withOrigin, in:  follower run(8) ticket
//	and after that, if it has a CheckedAt or watches another database, in:  checkedAt  database... (one for each watch)
//	order: CBOR
//
// Numbers are uvarints, and names and the bundle have their length in front. The leader fills in the two times, in
// Unix microseconds. The checksum covers the kind and all that follows it.
//
// The writes of earlier releases lack the bit withFencing. Their first line is only a time(8), and a chained one has a
// term before its count.
const (
	// commandTwinWrite is a write that may create twins, as all could at first. It is encoded like any other.
	commandTwinWrite = iota + 1
	commandOrder
	commandWrite
	commandChainedWrite
	commandDecision
	commandWatchedWrite

	// withAuthor is a bit of the kind.
	withAuthor = 0x80
	// withFencing is set in every write of this release.
	withFencing = 0x40
	withReach   = 0x20
	// withOrigin is set in a write that came from a follower.
	withOrigin = 0x10
	// withReachedAt goes with withReach, except in the Raft logs of earlier builds.
	withReachedAt = 0x08
)

// The offsets in a write.
const (
	earliestAt = 1 + 8*iota
	latestAt
	checksumAt
	checkedAt
)

// The flags of an update.
const (
	flagForce = 1 << iota
	flagRenew
)

// ErrLaterRelease holds a voter up: to skip a command that others apply would fork the history.
var ErrLaterRelease = errors.New("the command is from a later release")

var errDamagedWrite = errors.New("a write fails its checksum")

// Write asks for an entry of the log. Every voter makes the entry itself when it applies the command.
type Write struct {
	*reflog.Proposal
	// Time is that of the entry. The machine sets it, except for a write of an earlier release.
	Time   time.Time
	Bundle []byte
	// ShippedBytes is the size of a big commit, whose chunks went ahead.
	ShippedBytes int64
	// A chained write needs only the external chunks, besides its bundle and what its old target reaches.
	Chained  bool
	External []chunk.Addr
	// Unpacked has the chunks of the bundle, on the voter that packed it.
	Unpacked *bundle.Contents
	// term, if not zero, is the only one in which a chained write of an earlier release makes an entry.
	Term uint64
	// ReachedAt is a position at which the ref of each guard reached that guard's commit. Earlier builds left it zero.
	ReachedAt reflog.Position
	// Edit is set for a decision, whose proposal is a decision.Blank.
	Edit []byte
}

// OldTargets lists the commits that the write moves refs from, or merges. Its bundle may hold deltas against their chunks.
func (w *Write) OldTargets() (addrs []chunk.Addr) {
	for _, u := range w.Updates {
		if len(w.Bundle) > 0 && !u.Expect.Target.IsZero() && !u.Target.IsZero() {
			addrs = append(addrs, u.Expect.Target)
		}
	}
	for _, guard := range w.Guards {
		if len(w.Bundle) > 0 && !guard.Reaches.IsZero() {
			addrs = append(addrs, guard.Reaches)
		}
	}
	return addrs
}

// Order is any other command. One field is set.
type Order struct {
	Joins    []Join           `cbor:",omitempty"`
	Progress *roster.Progress `cbor:",omitempty"`
	// Join, Forget, Readmit and Mirror are only in the Raft logs of earlier releases.
	Join    *Join                `cbor:",omitempty"`
	Forget  string               `cbor:",omitempty"`
	Readmit string               `cbor:",omitempty"`
	Mirror  *decision.MirrorEdit `cbor:",omitempty"`
	// Reserve and DropCounter are about AUTO_INCREMENT values.
	Reserve     *repo.Reservation `cbor:",omitempty"`
	DropCounter *repo.Counter     `cbor:",omitempty"`
	Fence       *Fence            `cbor:",omitempty"`
	// FenceOrigin voids a follower's tickets up to one. With the number zero, its run takes the place of the last.
	FenceOrigin *reflog.Ticket `cbor:",omitempty"`
	// Halt is why the group must take no more writes.
	Halt string `cbor:",omitempty"`
}

// Join admits a follower, with a start number of at least AtLeast.
type Join struct {
	protocol.Join
	AtLeast uint64
}

// Run is a process whose tickets up to Void no longer count.
type Run struct{ ID, Void uint64 }

// Fence voids tickets of a run. The first of a run also puts that in the place of the one before, by
// compare-and-swap, so that a late order of a dead process cannot put that back.
type Fence struct {
	Voter    string
	Run      Run
	Replaces uint64
	// ManyRewrites is set in each of this release. The first has the group tell more forced refs apart.
	ManyRewrites bool `cbor:",omitempty"`
}

// Encode returns the command.
func (o *Order) Encode() ([]byte, error) {
	body, err := EncodeReadable(*o)
	return append([]byte{commandOrder}, body...), err
}

// EncodeReadable fails unless its result can be decoded, since a command that cannot would stop every voter.
func EncodeReadable[T any](v T) ([]byte, error) {
	body, err := cbor.Marshal(v)
	if err == nil {
		err = cbor.Unmarshal(body, new(T))
	}
	return body, err
}

// Encode returns the command, with no times yet.
func (w *Write) Encode() []byte {
	b := append(make([]byte, 0, 240+len(w.Bundle)+96*len(w.Updates)), commandWrite)
	if w.AllowTwins {
		b[0] = commandTwinWrite
	}
	if w.Chained {
		b[0] = commandChainedWrite
	}
	b = appendTicket(b[:checkedAt], w.Fencing.Ticket)
	for _, number := range [...]uint64{w.Fencing.Tenure, w.Locks, uint64(w.ShippedBytes)} {
		b = binary.AppendUvarint(b, number)
	}
	b = append(codec.AppendBytes(append(b, w.Request[:]...), w.Database), byte(w.Scope))
	b = codec.AppendBytes(binary.AppendUvarint(b, uint64(w.NoTombstoneSince)), w.Mirror)
	b = binary.AppendUvarint(b, uint64(len(w.Updates)))
	for _, u := range w.Updates {
		b = binary.AppendUvarint(codec.AppendBytes(b, u.Name), uint64(u.Expect.Incarnation))
		b = append(append(append(b, u.Expect.Target[:]...), u.Target[:]...), 0)
		if u.Force {
			b[len(b)-1] |= flagForce
		}
		if u.Renew {
			b[len(b)-1] |= flagRenew
		}
	}
	b = binary.AppendUvarint(b, uint64(len(w.Guards)))
	hasReach := w.HasReach()
	for _, guard := range w.Guards {
		b = binary.AppendUvarint(codec.AppendBytes(b, guard.Name), uint64(guard.Incarnation))
		if hasReach {
			b = append(b, guard.Reaches[:]...)
		}
	}
	if w.ReachedAt != 0 {
		b = binary.AppendUvarint(b, uint64(w.ReachedAt))
	}
	b = codec.AppendBytes(b, w.Bundle)
	if w.Chained {
		b = binary.AppendUvarint(b, uint64(len(w.External)))
		for _, addr := range w.External {
			b = append(b, addr[:]...)
		}
	}
	if w.Edit != nil {
		b = codec.AppendBytes(b, w.Edit)
		b[0] = commandDecision
	}
	if len(w.Watches) > 0 {
		b = binary.AppendUvarint(b, uint64(len(w.Watches)))
		for _, watch := range w.Watches {
			b = codec.AppendBytes(b, watch.Name)
			for _, word := range watch.Digest {
				b = binary.LittleEndian.AppendUint64(b, word)
			}
		}
		b[0] = commandWatchedWrite
	}
	if w.Author.Name != "" {
		b[0] |= withAuthor
		b = binary.AppendUvarint(codec.AppendBytes(b, w.Author.Name), uint64(w.Author.Account))
	}
	if hasReach {
		b[0] |= withReach
	}
	if w.ReachedAt != 0 {
		b[0] |= withReachedAt
	}
	if w.Fencing.Origin != (reflog.Ticket{}) {
		b[0] |= withOrigin
		b = appendTicket(b, w.Fencing.Origin)
	}
	if w.CheckedAt != 0 || slices.ContainsFunc(w.Watches, func(watch reflog.Watch) bool { return watch.Database != "" }) {
		b = binary.AppendUvarint(b, uint64(w.CheckedAt))
		for _, watch := range w.Watches {
			b = codec.AppendBytes(b, watch.Database)
		}
	}
	b[0] |= withFencing
	binary.LittleEndian.PutUint64(b[checksumAt:], checksumOf(b))
	return b
}

func appendTicket(b []byte, t reflog.Ticket) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(codec.AppendBytes(b, t.Voter), t.Run), t.Number)
}

func checksumOf(data []byte) uint64 { return xxh3.HashSeed(data[checkedAt:], uint64(data[0])) }

// HasFencing reports whether a command is a write of this release.
func HasFencing(data []byte) bool {
	return IsWrite(data) && data[0]&withFencing != 0 && len(data) >= checkedAt
}

// IsIntact reports whether a write has the bytes that its voter made, as far as that can be told.
func IsIntact(data []byte) bool {
	return data[0]&withFencing == 0 ||
		len(data) >= checkedAt && binary.LittleEndian.Uint64(data[checksumAt:]) == checksumOf(data)
}

// unconfirmedBit is in the second time of a reading.
const unconfirmedBit = 1 << 63

// PutReading dates a write that HasFencing. The end that dates it comes first.
func PutReading(data []byte, reading clocks.Reading) {
	first, second := reading.Earliest, reading.Latest
	if reading.TakesLatest {
		first, second = second, first
	}
	binary.LittleEndian.PutUint64(data[earliestAt:], uint64(first.UnixMicro()))
	flagged := uint64(second.UnixMicro())
	if reading.Unconfirmed {
		flagged |= unconfirmedBit
	}
	binary.LittleEndian.PutUint64(data[latestAt:], flagged)
}

// ReadingOf returns what PutReading put.
func ReadingOf(data []byte) clocks.Reading {
	first, flagged := binary.LittleEndian.Uint64(data[earliestAt:]), binary.LittleEndian.Uint64(data[latestAt:])
	r := clocks.Reading{
		Earliest: time.UnixMicro(int64(first)), Latest: time.UnixMicro(int64(flagged &^ unconfirmedBit)),
		Unconfirmed: flagged&unconfirmedBit != 0,
	}
	if r.Earliest.After(r.Latest) {
		r.Earliest, r.Latest, r.TakesLatest = r.Latest, r.Earliest, true
	}
	return r
}

func kindOf(data []byte) byte {
	return data[0] &^ (withAuthor | withFencing | withReach | withOrigin | withReachedAt)
}

// IsWrite tells a write from an order.
func IsWrite(data []byte) bool {
	if len(data) == 0 {
		return false
	}
	kind := kindOf(data)
	return kind == commandWrite || kind == commandTwinWrite || kind == commandChainedWrite || kind == commandDecision ||
		kind == commandWatchedWrite
}

// DecodeWrite keeps data.
func DecodeWrite(data []byte) (*Write, error) {
	const minUpdateSize, minGuardSize, minWatchSize = 43, 2, 17
	if !IsIntact(data) {
		return nil, errDamagedWrite
	}
	kind, r, w := kindOf(data), codec.NewReader(data[1:]), &Write{Proposal: &reflog.Proposal{}}
	readTicket := func() reflog.Ticket {
		return reflog.Ticket{Voter: string(r.Bytes()), Run: r.Uint64(), Number: r.Uvarint()}
	}
	if HasFencing(data) {
		r = codec.NewReader(data[checkedAt:])
		w.Fencing.Ticket = readTicket()
		w.Fencing.Tenure, w.Locks = r.Uvarint(), r.Uvarint()
	} else {
		w.Time = time.UnixMicro(int64(r.Uint64()))
	}
	w.ShippedBytes, w.AllowTwins = int64(r.Uvarint()), kind == commandTwinWrite
	r.Fill(w.Request[:])
	w.Database, w.Scope = string(r.Bytes()), reflog.Scope(r.Byte())
	w.NoTombstoneSince, w.Mirror = reflog.Position(r.Uvarint()), string(r.Bytes())
	w.Updates = make([]reflog.Update, r.Count(minUpdateSize))
	for i := range w.Updates {
		u := &w.Updates[i]
		u.Name, u.Expect.Incarnation = string(r.Bytes()), reflog.Position(r.Uvarint())
		r.Fill(u.Expect.Target[:])
		r.Fill(u.Target[:])
		flags := r.Byte()
		u.Force, u.Renew = flags&flagForce != 0, flags&flagRenew != 0
	}
	w.Guards = make([]reflog.Guard, r.Count(minGuardSize))
	for i := range w.Guards {
		w.Guards[i] = reflog.Guard{Name: string(r.Bytes()), Incarnation: reflog.Position(r.Uvarint())}
		if data[0]&withReach != 0 {
			r.Fill(w.Guards[i].Reaches[:])
		}
	}
	if data[0]&withReachedAt != 0 {
		w.ReachedAt = reflog.Position(r.Uvarint())
	}
	w.Bundle, w.Chained = r.Bytes(), kind == commandChainedWrite
	if w.Chained {
		if !HasFencing(data) {
			w.Term = r.Uvarint()
		}
		w.External = make([]chunk.Addr, r.Count(chunk.AddrSize))
		for i := range w.External {
			r.Fill(w.External[i][:])
		}
	}
	if kind == commandDecision {
		w.Edit = r.Bytes()
	}
	if kind == commandWatchedWrite {
		w.Watches = make([]reflog.Watch, r.Count(minWatchSize))
		for i := range w.Watches {
			w.Watches[i].Name = string(r.Bytes())
			w.Watches[i].Digest = reflog.Digest{r.Uint64(), r.Uint64()}
		}
	}
	if data[0]&withAuthor != 0 {
		w.Author = reflog.Author{Name: string(r.Bytes()), Account: reflog.Position(r.Uvarint())}
	}
	if data[0]&withOrigin != 0 {
		w.Fencing.Origin = readTicket()
	}
	if r.More() {
		w.CheckedAt = reflog.Position(r.Uvarint())
		for i := range w.Watches {
			w.Watches[i].Database = string(r.Bytes())
		}
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("decode a write: %w", err)
	}
	return w, nil
}

func DecodeOrder(data []byte) (*Order, error) {
	if len(data) == 0 || data[0] != commandOrder {
		return nil, ErrLaterRelease
	}
	o := &Order{}
	if err := cbor.Unmarshal(data[1:], o); err != nil {
		return nil, fmt.Errorf("decode a command: %w", err)
	}
	return o, nil
}

package reflog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// An encoded entry; numbers are uvarints, and names have their length in front:
//
//	version(1) epoch-number epoch-start [epoch-parent] position prev(32) digest(16) unix-microseconds(8) request(16)
//	[earlier later] [position minus ordered-from] [locks] [bundle-sum(20)]
//	[user] count change... [count lost(20)... [lost-since]] [signature(64)] MAC(8)
//	change: database name incarnation kind(1) old(20, not in a create) new(20, not in a delete)
//
// An epoch whose number is 2^32 or more has a parent, and its first entry has the list of lost targets.
// An entry has a user if its version is 2 or 3. Version 3 is for an epoch that starts at its own number, and has the
// position of the entry before that in the place of epoch-start. The bits withMargin, withOrder, withLocks and
// withSum of the version say that it has those fields. A margin is in nanoseconds. Only the length shows a signature, so that a
// write which is replayed after an upgrade keeps its hash.
const (
	versionPlain  = 1
	versionOfUser = 2
	versionOfLeap = 3
	withMargin    = 0x80
	withOrder     = 0x20
	withLocks     = 0x40
	withSum       = 0x10
	minChangeSize = 6 + chunk.AddrSize
)

// Bytes returns the encoding. e.Hash is the hash of all before the signature and the MAC. Callers must not change it.
func (e *Entry) Bytes() []byte { return e.encoded }

// finish places e after head, and encodes it. The caller has set its epoch and its contents.
func (e *Entry) finish(head Head, now time.Time) *Entry {
	e.Position, e.Prev, e.Digest = max(head.Position+1, e.Epoch.Start), head.Hash, head.Digest
	e.Time = time.UnixMicro(now.UnixMicro()).UTC()
	for _, c := range e.Changes {
		e.Digest = e.Digest.Apply(c)
	}
	version, start := byte(versionPlain), e.Epoch.Start
	if e.Epoch.leaps() {
		version, start = versionOfLeap, e.Epoch.After
	} else if e.User != "" {
		version = versionOfUser
	}
	b := append(make([]byte, 0, 144+96*len(e.Changes)+signatureSize+macSize), version)
	b = binary.AppendUvarint(b, e.Epoch.Number)
	b = binary.AppendUvarint(b, uint64(start))
	if e.Epoch.isDated() {
		b = binary.AppendUvarint(b, e.Epoch.Parent)
	}
	b = binary.AppendUvarint(b, uint64(e.Position))
	b = append(b, e.Prev[:]...)
	b = binary.LittleEndian.AppendUint64(b, e.Digest[0])
	b = binary.LittleEndian.AppendUint64(b, e.Digest[1])
	b = binary.LittleEndian.AppendUint64(b, uint64(e.Time.UnixMicro()))
	b = append(b, e.Request[:]...)
	if e.Margin != (Margin{}) {
		b[0] |= withMargin
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Margin.Earlier)), uint64(e.Margin.Later))
	}
	if e.OrderedFrom != 0 {
		b[0] |= withOrder
		b = binary.AppendUvarint(b, uint64(e.Position-e.OrderedFrom))
	}
	if e.Locks != 0 {
		b[0] |= withLocks
		b = binary.AppendUvarint(b, e.Locks)
	}
	if e.BundleSum != (BundleSum{}) {
		b[0] |= withSum
		b = append(b, e.BundleSum[:]...)
	}
	if version != versionPlain {
		b = codec.AppendBytes(b, e.User)
	}
	b = binary.AppendUvarint(b, uint64(len(e.Changes)))
	for _, c := range e.Changes {
		b = c.Append(b)
	}
	if e.listsLost() {
		b = binary.AppendUvarint(b, uint64(len(e.Lost)))
		for _, addr := range e.Lost {
			b = append(b, addr[:]...)
		}
		if e.LostSince != 0 {
			b = binary.AppendUvarint(b, uint64(e.LostSince))
		}
	}
	e.encoded, e.Hash = append(b, make([]byte, macSize)...), sha256.Sum256(b)
	return e
}

// Decode reads an entry. The entry keeps data, which the caller must not change.
func Decode(data []byte) (*Entry, error) {
	r := codec.NewReader(data)
	first := r.Byte()
	version := first &^ (withMargin | withOrder | withLocks | withSum)
	if version < versionPlain || version > versionOfLeap {
		return nil, fmt.Errorf("decode entry: format version %d, and this release reads up to %d",
			version, versionOfLeap)
	}
	e := &Entry{encoded: data}
	e.Epoch = Epoch{Number: r.Uvarint(), Start: Position(r.Uvarint())}
	if e.Epoch.isDated() {
		e.Epoch.Parent = r.Uvarint()
	}
	e.Position = Position(r.Uvarint())
	if version == versionOfLeap {
		e.Epoch.After, e.Epoch.Start = e.Epoch.Start, Position(e.Epoch.Number)
		if !e.Epoch.leaps() || e.Epoch.After >= e.Epoch.Start || e.Position < e.Epoch.Start {
			return nil, fmt.Errorf("decode entry %d: its epoch is impossible", e.Position)
		}
	}
	r.Fill(e.Prev[:])
	e.Digest = Digest{r.Uint64(), r.Uint64()}
	e.Time = time.UnixMicro(int64(r.Uint64())).UTC()
	r.Fill(e.Request[:])
	if first&withMargin != 0 {
		e.Margin = Margin{Earlier: time.Duration(r.Uvarint()), Later: time.Duration(r.Uvarint())}
	}
	if first&withOrder != 0 {
		e.OrderedFrom = e.Position - Position(r.Uvarint())
	}
	if first&withLocks != 0 {
		e.Locks = r.Uvarint()
	}
	if first&withSum != 0 {
		r.Fill(e.BundleSum[:])
	}
	if version != versionPlain {
		e.User = string(r.Bytes())
	}
	e.Changes = make([]Change, r.Count(minChangeSize))
	for i := range e.Changes {
		e.Changes[i] = ReadChange(r)
		if !e.Changes[i].possibleAt(e.Position) {
			return nil, fmt.Errorf("decode entry %d: change %d is impossible", e.Position, i)
		}
	}
	if e.listsLost() {
		for range r.Count(chunk.AddrSize) {
			var addr chunk.Addr
			r.Fill(addr[:])
			e.Lost = append(e.Lost, addr)
		}
		if version == versionOfLeap && r.Len()%signatureSize > macSize {
			e.LostSince = Position(r.Uvarint())
		}
	}
	if e.isSigned = r.Len() == signatureSize+macSize; e.isSigned {
		r.Fill(make([]byte, signatureSize))
	}
	e.MAC = MAC(r.Uint64())
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("decode entry: %w", err)
	}
	e.Hash = sha256.Sum256(e.hashed())
	return e, nil
}

func (c Change) possibleAt(position Position) bool {
	return c.Kind >= Create && c.Kind <= Delete &&
		c.Incarnation != 0 && c.Incarnation <= position && (c.Kind == Create) == (c.Incarnation == position) &&
		(c.Kind == Create) == c.Old.IsZero() && (c.Kind == Delete) == c.New.IsZero()
}

// Append encodes c.
func (c Change) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(c.Ref.append(dst), uint64(c.Incarnation))
	dst = append(dst, byte(c.Kind))
	if c.Kind != Create {
		dst = append(dst, c.Old[:]...)
	}
	if c.Kind != Delete {
		dst = append(dst, c.New[:]...)
	}
	return dst
}

// ReadChange undoes Change.Append.
func ReadChange(r *codec.Reader) Change {
	c := Change{Ref: readRef(r), Incarnation: Position(r.Uvarint()), Kind: Kind(r.Byte())}
	if c.Kind != Create {
		r.Fill(c.Old[:])
	}
	if c.Kind != Delete {
		r.Fill(c.New[:])
	}
	return c
}

// Append encodes l.
func (l LiveRef) Append(dst []byte) []byte {
	return append(binary.AppendUvarint(l.append(dst), uint64(l.Incarnation)), l.Target[:]...)
}

// ReadLiveRef undoes LiveRef.Append.
func ReadLiveRef(r *codec.Reader) LiveRef {
	l := LiveRef{Ref: readRef(r), State: State{Incarnation: Position(r.Uvarint())}}
	r.Fill(l.Target[:])
	return l
}

func (r Ref) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(dst, r.Database), r.Name)
}

func readRef(r *codec.Reader) Ref { return Ref{Database: string(r.Bytes()), Name: string(r.Bytes())} }

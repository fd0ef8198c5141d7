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
//	version(1) epoch-number epoch-start position prev(32) digest(16) unix-microseconds(8) request(16) count change... [seal(8)]
//	change: database name incarnation kind(1) old(20, not in a create) new(20, not in a delete)
const (
	entryVersion  = 1
	minChangeSize = 6 + chunk.AddrSize
)

// Bytes returns the encoding. e.Hash is the hash of all of it but the seal. Callers must not change it.
func (e *Entry) Bytes() []byte { return e.encoded }

func newEntry(head Head, epoch Epoch, request RequestID, changes []Change, now time.Time) *Entry {
	e := &Entry{
		Mark: Mark{Epoch: epoch, Position: head.Position + 1},
		Prev: head.Hash, Digest: head.Digest, Time: time.UnixMicro(now.UnixMicro()).UTC(), Request: request, Changes: changes,
	}
	for _, c := range changes {
		e.Digest = e.Digest.Apply(c)
	}
	b := append(make([]byte, 0, 96+96*len(changes)+sealSize), entryVersion)
	b = binary.AppendUvarint(b, epoch.Number)
	b = binary.AppendUvarint(b, uint64(epoch.Start))
	b = binary.AppendUvarint(b, uint64(e.Position))
	b = append(b, e.Prev[:]...)
	b = binary.LittleEndian.AppendUint64(b, e.Digest[0])
	b = binary.LittleEndian.AppendUint64(b, e.Digest[1])
	b = binary.LittleEndian.AppendUint64(b, uint64(e.Time.UnixMicro()))
	b = append(b, request[:]...)
	b = binary.AppendUvarint(b, uint64(len(changes)))
	for _, c := range changes {
		b = c.Append(b)
	}
	e.encoded, e.Hash = b, sha256.Sum256(b)
	return e
}

// Decode reads an entry and keeps data.
func Decode(data []byte) (*Entry, error) {
	r := codec.NewReader(data)
	if version := r.Byte(); version != entryVersion {
		return nil, fmt.Errorf("decode entry: format version %d, and this release reads %d", version, entryVersion)
	}
	e := &Entry{encoded: data}
	e.Epoch = Epoch{Number: r.Uvarint(), Start: Position(r.Uvarint())}
	e.Position = Position(r.Uvarint())
	r.Fill(e.Prev[:])
	e.Digest = Digest{r.Uint64(), r.Uint64()}
	e.Time = time.UnixMicro(int64(r.Uint64())).UTC()
	r.Fill(e.Request[:])
	e.Changes = make([]Change, r.Count(minChangeSize))
	for i := range e.Changes {
		e.Changes[i] = ReadChange(r)
		if !e.Changes[i].possibleAt(e.Position) {
			return nil, fmt.Errorf("decode entry %d: change %d is impossible", e.Position, i)
		}
	}
	sealed := r.More()
	if sealed {
		e.Seal = Seal(r.Uint64())
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("decode entry: %w", err)
	}
	if sealed {
		data = data[:len(data)-sealSize]
	}
	e.Hash = sha256.Sum256(data)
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

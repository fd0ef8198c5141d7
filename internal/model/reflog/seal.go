package reflog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
)

// Seal shows that the primary group made the entry at a Mark. Only voters can make or check one, and nobody needs to
// until a follower says that it has an entry which the group lacks.
type Seal uint64

const sealSize = 8

// Sealer makes seals. It is not safe for concurrent use.
type Sealer struct {
	mac    hash.Hash
	buffer []byte
}

// NewSealer takes the secret that the voters of all epochs share.
func NewSealer(secret []byte) *Sealer {
	return &Sealer{mac: hmac.New(sha256.New, slices.Concat(secret, []byte("entry seal")))}
}

// Of returns the seal of a mark, which is never zero.
func (s *Sealer) Of(m Mark) Seal {
	b := binary.AppendUvarint(binary.AppendUvarint(s.buffer[:0], m.Epoch.Number), uint64(m.Epoch.Start))
	b = append(binary.AppendUvarint(b, uint64(m.Position)), m.Hash[:]...)
	s.mac.Reset()
	s.mac.Write(b)
	s.buffer = s.mac.Sum(b[:0])
	return Seal(binary.LittleEndian.Uint64(s.buffer) | 1)
}

// Seal finishes an entry that Next or BeginEpoch has just made. Its hash stays the same.
func (s *Sealer) Seal(e *Entry) {
	e.Seal = s.Of(e.Mark)
	binary.LittleEndian.PutUint64(e.encoded[len(e.encoded)-sealSize:], uint64(e.Seal))
}

package reflog

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
)

// MAC is a message authentication code, which proves that the primary group made the entry at a Mark. Only voters can
// make or check one. They check it only when a follower says that it has an entry which the group lacks.
type MAC uint64

const macSize = 8

// Signer makes MACs and signatures. It is not safe for concurrent use.
type Signer struct {
	mac    hash.Hash
	buffer []byte
	key    ed25519.PrivateKey
}

// NewSigner takes the secret that the voters of all epochs share.
func NewSigner(secret []byte) *Signer {
	return &Signer{mac: hmac.New(sha256.New, slices.Concat(secret, []byte("entry seal"))), key: signingKey(secret)}
}

// Of returns the MAC of a mark, which is never zero.
func (s *Signer) Of(m Mark) MAC {
	b := binary.AppendUvarint(binary.AppendUvarint(s.buffer[:0], m.Epoch.Number), uint64(m.Epoch.Start))
	if m.Epoch.leaps() {
		b = binary.AppendUvarint(binary.AppendUvarint(b, m.Epoch.Parent), uint64(m.Epoch.After))
	}
	b = append(binary.AppendUvarint(b, uint64(m.Position)), m.Hash[:]...)
	s.mac.Reset()
	s.mac.Write(b)
	s.buffer = s.mac.Sum(b[:0])
	return MAC(binary.LittleEndian.Uint64(s.buffer) | 1)
}

// Sign sets the signature and the MAC of an entry that Next or BeginEpoch has just made. Its hash stays the same.
func (s *Signer) Sign(e *Entry) {
	e.MAC = s.Of(e.Mark)
	signed := append(e.hashed(), s.SignClaim(e.claim())...)
	e.encoded, e.isSigned = binary.LittleEndian.AppendUint64(signed, uint64(e.MAC)), true
}

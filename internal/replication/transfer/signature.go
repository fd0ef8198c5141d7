package transfer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
)

// A replica is not trusted, so the origin signs each part with a key made for that shipment alone. The public key is
// the first part, which a node takes only from an upstream. A sibling can then send the true parts or nothing.

var errForged = errors.New("a part of a shipment is not what its origin signed")

// statement is what the signature of a part covers. digest is the SHA-256 of its body.
func statement(offset int64, kind byte, digest [sha256.Size]byte) []byte {
	return append(append(appendNumbers(nil, uint64(offset)), kind), digest[:]...)
}

// authenticate checks that the origin made a part for that offset.
func (sp *spool) authenticate(offset int64, p part) error {
	key := sp.originKey()
	if key == nil || len(p) < partHeader ||
		!ed25519.Verify(key, statement(offset, p.kind(), sha256.Sum256(p.body())), p.signature()) {
		return errForged
	}
	return nil
}

// originKey is nil until the first part has come.
func (sp *spool) originKey() ed25519.PublicKey {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.key
}

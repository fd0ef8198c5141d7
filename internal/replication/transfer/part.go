package transfer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/bundle"
)

// A shipment is a series of parts, with the same bytes and offsets on every node, so any node can go on where another
// stopped:
//
//	part  checksum(8) length(4) kind(1) signature(64) body
//
// The checksum covers the rest of the part and is seeded with its offset. It only saves time: chunks are known by their
// hashes.
const (
	kindAt     = 12
	partHeader = kindAt + 1 + ed25519.SignatureSize
	maxPart    = partHeader + 2*bundle.MaxSize

	partRoots   = byte(bundle.Root)    // addresses of the commit's targets
	partChunks  = byte(bundle.Chunks)  // a bundle
	partKey     = 3                    // the first part: the public key for the signatures
	partEnd     = 4                    // the last part, with no body
	partCommits = byte(bundle.Commits) // small commits of a copy, or detached bundles
	partCut     = 6                    // the last part of a volume that another follows
	partPlace   = byte(bundle.Place)   // how far a big commit of a copy has come
)

// part is an encoded part. It is at least partHeader bytes long.
type part []byte

func (p part) kind() byte        { return p[kindAt] }
func (p part) signature() []byte { return p[kindAt+1 : partHeader] }
func (p part) body() []byte      { return p[partHeader:] }

func newPart(kind byte, body []byte) part {
	p := part(append(make([]byte, partHeader, partHeader+len(body)), body...))
	binary.LittleEndian.PutUint32(p[8:], uint32(len(body)))
	p[kindAt] = kind
	return p
}

// sign completes a part for its offset. digest is the SHA-256 of its body.
func (p part) sign(secret ed25519.PrivateKey, offset int64, digest [sha256.Size]byte) {
	copy(p.signature(), ed25519.Sign(secret, statement(offset, p.kind(), digest)))
	binary.LittleEndian.PutUint64(p, xxh3.HashSeed(p[8:], uint64(offset)))
}

var errBadPart = errors.New("a part of a shipment is damaged")

func checkPart(part []byte, offset int64) error {
	if len(part) < partHeader || int(binary.LittleEndian.Uint32(part[8:])) != len(part)-partHeader ||
		binary.LittleEndian.Uint64(part) != xxh3.HashSeed(part[8:], uint64(offset)) {
		return errBadPart
	}
	return nil
}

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

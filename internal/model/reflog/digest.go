package reflog

import (
	"crypto/sha256"
	"encoding/binary"
)

// Digest is the sum of the hashes of all live refs, so a change updates it without reading the other refs. It detects
// accidents, not forgery: entries are protected by their hash chain.
type Digest [2]uint64

// Add returns d with one more ref. A state that does not exist adds nothing.
func (d Digest) Add(ref Ref, state State) Digest {
	term := digestOf(ref, state)
	return Digest{d[0] + term[0], d[1] + term[1]}
}

// Apply returns the digest after c.
func (d Digest) Apply(c Change) Digest {
	old := digestOf(c.Ref, c.Before())
	return Digest{d[0] - old[0], d[1] - old[1]}.Add(c.Ref, c.After())
}

func digestOf(ref Ref, state State) Digest {
	if !state.Exists() {
		return Digest{}
	}
	var buf [160]byte
	sum := sha256.Sum256(LiveRef{ref, state}.Append(buf[:0]))
	return Digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

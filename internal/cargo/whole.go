package cargo

import (
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
)

// AppendWhole adds a chunk to a cargo.
func AppendWhole(cargo []byte, packed chunk.Packed) []byte {
	return codec.AppendBytes(append(begun(cargo), whole), packed)
}

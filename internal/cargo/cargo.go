// Package cargo encodes the chunks that travel with an entry. A cargo is made once, at the primary,
// and every hop forwards and keeps the same bytes.
package cargo

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
	"github.com/relaychain/relaychain/internal/ledger"
)

// MaxSize bounds the uncompressed chunks of one cargo. A bigger commit is staged ahead of its entry.
const MaxSize = 1 << 20

// A cargo is version(1) and then, for each chunk, its packed form with the length in front. No chunks, no bytes.
const version = 1

// Pack encodes the new chunks of p. It may lean on chunks that the old targets of p reach, which it reads from old.
func Pack(_ context.Context, _ chunk.Format, _ chunk.Getter, _ *ledger.Proposal, chunks []chunk.Chunk) ([]byte, error) {
	if len(chunks) == 0 {
		return nil, nil
	}
	cargo := []byte{version}
	for _, c := range chunks {
		cargo = codec.AppendBytes(cargo, chunk.Pack(c.Data))
	}
	return cargo, nil
}

// Unpack decodes and hashes the chunks of a cargo. If old lacks a chunk that it leans on, that is a *chunk.MissingError.
func Unpack(_ context.Context, format chunk.Format, _ chunk.Getter, cargo []byte) ([]chunk.Chunk, error) {
	if len(cargo) == 0 {
		return nil, nil
	}
	r := codec.NewReader(cargo)
	if got := r.Byte(); got != version {
		return nil, fmt.Errorf("unpack cargo: format version %d, and this release reads %d", got, version)
	}
	var chunks []chunk.Chunk
	for size := 0; r.More(); {
		data, err := chunk.Packed(r.Bytes()).Unpack(nil)
		if err != nil {
			return nil, err
		}
		if size += len(data); size > MaxSize {
			return nil, fmt.Errorf("unpack cargo: over the limit of %d bytes", MaxSize)
		}
		chunks = append(chunks, chunk.Chunk{Addr: format.Hash(data), Data: data})
	}
	return chunks, r.Close()
}

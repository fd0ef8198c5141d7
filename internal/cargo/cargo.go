// Package cargo encodes the chunks that travel with an entry. A cargo is made once, at the primary,
// and every hop forwards and keeps the same bytes.
//
// A new chunk is mostly an edit of one that the ref's old target reaches, and which every node that can apply the entry
// therefore has. It is sent as a delta against that base.
package cargo

import (
	"context"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/codec"
	"github.com/relaychain/relaychain/internal/ledger"
)

// MaxSize bounds the uncompressed chunks of one cargo. A bigger commit is staged ahead of its entry.
const MaxSize = 1 << 20

// maxBases bounds the bytes of the bases of one cargo, which a receiver holds all at once.
const maxBases = 32 << 20

// A cargo without chunks is empty. Otherwise it is version(1) and then, for each chunk, one of:
//
//	whole(1) length bytes          bytes is a chunk.Packed
//	delta(1) base(20) length bytes bytes is a chunk.Delta
const (
	version = 1

	whole = 0
	delta = 1
)

// Contents are the chunks of a cargo. Edits[i] is zero unless Chunks[i] came as a delta.
type Contents struct {
	Chunks []chunk.Chunk
	Edits  []chunk.Edit
}

// Pack encodes the new chunks of p. It may lean on chunks that the old targets of p reach, which it reads from old.
func Pack(ctx context.Context, format chunk.Format, old chunk.Getter, p *ledger.Proposal, chunks []chunk.Chunk) ([]byte, error) {
	if len(chunks) == 0 {
		return nil, nil
	}
	bases, err := findBases(ctx, format, old, p.Updates, chunks)
	if err != nil {
		return nil, err
	}
	cargo := append(make([]byte, 0, 2048), version)
	room := maxBases
	for _, c := range chunks {
		base := bases[c.Addr]
		if room -= len(base.Data); room < 0 {
			base = chunk.Chunk{}
		}
		cargo = packOne(cargo, c, base)
	}
	return cargo, nil
}

func packOne(cargo []byte, c, base chunk.Chunk) []byte {
	if encoded := chunk.Diff(base.Data, c.Data); encoded != nil {
		// A delta that saves most of the chunk needs no comparing.
		if size := chunk.AddrSize + len(encoded); 4*size < len(c.Data) || size < len(chunk.Pack(c.Data)) {
			return codec.AppendBytes(append(append(cargo, delta), base.Addr[:]...), encoded)
		}
	}
	return codec.AppendBytes(append(cargo, whole), chunk.Pack(c.Data))
}

// Unpack decodes and hashes the chunks of a cargo. If old lacks a base, that is a *chunk.MissingError.
func Unpack(ctx context.Context, format chunk.Format, old chunk.Getter, cargo []byte) (Contents, error) {
	if len(cargo) == 0 {
		return Contents{}, nil
	}
	r := codec.NewReader(cargo)
	if got := r.Byte(); got != version {
		return Contents{}, fmt.Errorf("unpack cargo: format version %d, and this release reads %d", got, version)
	}
	contents := Contents{Chunks: make([]chunk.Chunk, 0, 8), Edits: make([]chunk.Edit, 0, 8)}
	for room, baseRoom := MaxSize, maxBases; r.More(); {
		data, edit, err := unpackOne(ctx, old, r, room)
		if err != nil {
			return Contents{}, fmt.Errorf("unpack cargo: %w", err)
		}
		if room, baseRoom = room-max(len(data), 1), baseRoom-len(edit.Base.Data); baseRoom < 0 {
			return Contents{}, fmt.Errorf("unpack cargo: its bases are over the limit of %d bytes", maxBases)
		}
		contents.Chunks = append(contents.Chunks, chunk.Chunk{Addr: format.Hash(data), Data: data})
		contents.Edits = append(contents.Edits, edit)
	}
	return contents, r.Close()
}

func unpackOne(ctx context.Context, old chunk.Getter, r *codec.Reader, room int) (data []byte, edit chunk.Edit, err error) {
	form := r.Byte()
	if form == delta {
		r.Fill(edit.Base.Addr[:])
	}
	encoded := r.Bytes()
	if size, err := s2.DecodedLen(encoded); err != nil || form > delta {
		return nil, edit, codec.ErrMalformed
	} else if max(size, 1) > room {
		return nil, edit, fmt.Errorf("over the limit of %d bytes", MaxSize)
	}
	if form == whole {
		data, err = chunk.Packed(encoded).Unpack(nil)
		return data, edit, err
	}
	if edit.Base.Data, err = old.Get(ctx, edit.Base.Addr); err != nil {
		return nil, edit, err
	}
	edit.Delta = encoded
	data, err = edit.Delta.Unpack(nil, edit.Base.Data)
	return data, edit, err
}

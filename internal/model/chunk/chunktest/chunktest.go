// Package chunktest is a tiny database format, and a generator of chunk graphs in it, for tests of replication.
package chunktest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Format reads chunks of the form: uvarint count, that many addresses, any payload.
type Format struct{}

// Hash is SHA-256, cut short.
func (Format) Hash(data []byte) chunk.Addr {
	sum := sha256.Sum256(data)
	return chunk.Addr(sum[:chunk.AddrSize])
}

// HashAll implements chunk.Format.
func (f Format) HashAll(chunks []chunk.Chunk) { HashEach(f, chunks) }

// HashEach is the HashAll of a Format whose Hash must see every chunk.
func HashEach(f chunk.Format, chunks []chunk.Chunk) {
	for i := range chunks {
		chunks[i].Addr = f.Hash(chunks[i].Data)
	}
}

// Keys implements chunk.Format. No child has one.
func (Format) Keys(dst [][]byte, _ []byte) [][]byte { return dst }

// OpenNode implements chunk.Format. No chunk has entries.
func (Format) OpenNode(*chunk.Node, []byte) bool { return false }

// EncodeNode implements chunk.Format. Every node is the empty leaf.
func (Format) EncodeNode([]byte, *chunk.Node) []byte { return New(nil).Data }

// Children implements chunk.Format.
func (Format) Children(dst []chunk.Addr, data []byte) ([]chunk.Addr, error) {
	count, start := binary.Uvarint(data)
	if start <= 0 || count > uint64((len(data)-start)/chunk.AddrSize) {
		return dst, fmt.Errorf("test chunk: %w", codec.ErrMalformed)
	}
	for i := range int(count) {
		dst = append(dst, chunk.Addr(data[start+i*chunk.AddrSize:]))
	}
	return dst, nil
}

// Parents knows the commits of a Graph by the size of their payload.
func (f Format) Parents(data []byte) []chunk.Addr {
	children, _ := f.Children(nil, data)
	if len(children) == 0 || len(data) != 1+len(children)*chunk.AddrSize+commitPayloadSize {
		return nil
	}
	return children[1:]
}

// New makes a chunk.
func New(payload []byte, children ...chunk.Addr) chunk.Chunk {
	data := make([]byte, 0, binary.MaxVarintLen32+len(children)*chunk.AddrSize+len(payload))
	data = binary.AppendUvarint(data, uint64(len(children)))
	for _, child := range children {
		data = append(data, child[:]...)
	}
	data = append(data, payload...)
	return chunk.Chunk{Addr: Format{}.Hash(data), Data: data}
}

// Walk reads everything that roots reach, checks each hash, and returns the chunks, children first.
func Walk(ctx context.Context, from chunk.Getter, roots ...chunk.Addr) ([]chunk.Chunk, error) {
	var found []chunk.Chunk
	seen := map[chunk.Addr]bool{}
	var visit func(addrs []chunk.Addr) error
	visit = func(addrs []chunk.Addr) error {
		for _, addr := range addrs {
			if seen[addr] {
				continue
			}
			seen[addr] = true
			data, err := from.Get(ctx, addr)
			if err != nil {
				return err
			}
			c, err := chunk.Verify(Format{}, addr, data)
			if err != nil {
				return err
			}
			children, err := Format{}.Children(nil, data)
			if err != nil {
				return err
			}
			if err := visit(children); err != nil {
				return err
			}
			found = append(found, c)
		}
		return nil
	}
	err := visit(roots)
	return found, err
}

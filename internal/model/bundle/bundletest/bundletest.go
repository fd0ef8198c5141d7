// Package bundletest makes bundles of chunks that a test has in memory.
package bundletest

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Commit describes updates whose new chunks are given. It is good for one walk.
func Commit(old chunk.Getter, updates []reflog.Update, chunks []chunk.Chunk) bundle.Commit {
	all := fresh{chunks: map[chunk.Addr][]byte{}, marked: map[chunk.Addr]bool{}}
	lineages := map[chunk.Addr]*chunk.Lineage{}
	for _, c := range chunks {
		if all.chunks[c.Addr] == nil {
			all.chunks[c.Addr], lineages[c.Addr] = c.Data, c.Lineage
		}
	}
	lineage := func(addr chunk.Addr) *chunk.Lineage { return lineages[addr] }
	return bundle.Commit{Format: chunktest.Format{}, Updates: updates, Fresh: all, Old: old, Lineage: lineage}
}

type fresh struct {
	chunks map[chunk.Addr][]byte
	marked map[chunk.Addr]bool
}

func (f fresh) Mark(_ context.Context, addr chunk.Addr) (isFresh, leaf bool, err error) {
	isFresh = f.chunks[addr] != nil && !f.marked[addr]
	f.marked[addr] = true
	return isFresh, false, nil
}

func (f fresh) Get(_ context.Context, addr chunk.Addr) ([]byte, error) { return f.chunks[addr], nil }

func (f fresh) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	return chunk.Pack(f.chunks[addr]), nil
}

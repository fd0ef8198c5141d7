package vcs

import (
	"context"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// The bases of a merge may have several bases too, and so on down, for as long as branches have merged each other crosswise.
// The same two come up on a number of paths that doubles with each round, so a merge joins each pair once. And the node
// remembers the latest joins, so that the next merge need not go all the way down again.

const (
	joinCacheBytes = 8 << 20
	// maxJoinBytes bounds the new chunks of a join that the node remembers.
	maxJoinBytes = 256 << 10
)

// join is the outcome of a merge of two bases.
type join struct {
	// commit is nil if they clash. No ref will reach it.
	commit *commit.Commit
	clash  error
	// chunks has all that it reaches and its two parents do not, unless that is over maxJoinBytes.
	chunks []chunk.Chunk
	bytes  int
}

// joins are keyed by a hash of the two addresses.
type joins struct {
	// own has those whose chunks this merge can read. It is nil until the merge has several bases.
	own map[chunk.Addr]*join
	// shared may be nil.
	shared *addrcache.Cache[*join]
}

func newJoinCache() *addrcache.Cache[*join] {
	return addrcache.New(joinCacheBytes, 2*commitBytes, func(j *join) int { return 2*commitBytes + j.bytes })
}

// joinBases merges them all into one commit.
func (m merging) joinBases(ctx *sql.Context, bases []*commit.Commit) (*commit.Commit, error) {
	if m.joins.own == nil && len(bases) > 1 {
		m.joins.own = map[chunk.Addr]*join{}
	}
	if outer, isNested := m.chunks.(*joinRecorder); isNested {
		m = m.writingTo(outer.ReadWriter)
	}
	joined := bases[0]
	for _, base := range bases[1:] {
		j, err := m.join(ctx, joined, base)
		if err != nil {
			return nil, err
		} else if j.clash != nil {
			return nil, j.clash
		}
		joined = j.commit
	}
	return joined, nil
}

func (m merging) join(ctx *sql.Context, a, b *commit.Commit) (*join, error) {
	key := serial.Format{}.Hash(slices.Concat(a.Addr[:], b.Addr[:]))
	if j := m.joins.own[key]; j != nil {
		return j, nil
	}
	j, err := m.recallJoin(ctx, key)
	if j == nil && err == nil {
		if j, err = m.makeJoin(ctx, a, b); err == nil && j.bytes <= maxJoinBytes && m.joins.shared != nil {
			m.joins.shared.Set(key, j)
		}
	}
	if err != nil {
		return nil, err
	}
	m.joins.own[key] = &join{commit: j.commit, clash: j.clash}
	return j, nil
}

// recallJoin gives nil for one that the node does not remember.
func (m merging) recallJoin(ctx context.Context, key chunk.Addr) (*join, error) {
	if m.joins.shared == nil {
		return nil, nil
	}
	j, found := m.joins.shared.Get(key)
	if !found {
		return nil, nil
	}
	for _, c := range j.chunks {
		if err := m.chunks.PutChunk(ctx, c); err != nil {
			return nil, err
		}
	}
	return j, nil
}

func (m merging) makeJoin(ctx *sql.Context, a, b *commit.Commit) (*join, error) {
	recorder := &joinRecorder{ReadWriter: m.chunks}
	merged, err := m.writingTo(recorder).mergeRoots(ctx, a, b, merge.Choices{})
	if isRowClash(err) {
		return &join{clash: err, bytes: len(err.Error())}, nil
	} else if err != nil {
		return nil, err
	}
	made, err := commit.Write(ctx, recorder, m.store.Cache.Nodes(), merged.Root, commit.Meta{Author: b.Author}, a, b)
	return &join{commit: made, chunks: recorder.chunks, bytes: recorder.bytes}, err
}

func (m merging) writingTo(chunks chunk.ReadWriter) merging {
	m.chunks, m.store.Writable = chunks, func() (chunk.ReadWriter, error) { return chunks, nil }
	return m
}

// joinRecorder keeps a copy of what is written, up to maxJoinBytes.
type joinRecorder struct {
	chunk.ReadWriter
	mu     sync.Mutex
	chunks []chunk.Chunk
	bytes  int
}

func (r *joinRecorder) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, r, data)
}

func (r *joinRecorder) PutChunk(ctx context.Context, c chunk.Chunk) error {
	r.mu.Lock()
	if r.bytes += len(c.Data); r.bytes <= maxJoinBytes {
		r.chunks = append(r.chunks, chunk.Chunk{Addr: c.Addr, Data: slices.Clone(c.Data)})
	}
	r.mu.Unlock()
	return r.ReadWriter.PutChunk(ctx, c)
}

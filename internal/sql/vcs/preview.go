package vcs

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Preview is a merge that is only looked at. It needs no right to write, and works on any node.
type Preview struct {
	Base, Ours, Theirs *commit.Commit
	Store              table.Store
	branches           table.Branches
}

// PreviewMerge prepares to merge theirs into ours, which are revisions relative to at.
func (t *Tx) PreviewMerge(ctx *sql.Context, at Name, ours, theirs string) (*Preview, error) {
	into, err := t.ResolveHistory(ctx, at.Relative(ours))
	if err != nil {
		return nil, err
	}
	from, err := t.ResolveHistory(ctx, at.Relative(theirs))
	if err != nil {
		return nil, err
	}
	room := &scratch{under: t.view, chunks: map[chunk.Addr][]byte{}}
	// What the preview makes must stay out of the node's cache, which holds only what can be read again.
	m := merging{chunks: room, walks: new([]*walk), store: table.Store{
		Cache: table.NewCache(previewCacheBytes), Chunks: room, Files: t.files,
		Writable: func() (chunk.ReadWriter, error) { return room, nil },
	}}
	m.store.Cache.Nodes().Consult(t.repo.nodes.Notebook())
	bases, err := commit.MergeBases(ctx, m.source(), into.Commit, from.Commit)
	if err != nil {
		return nil, err
	}
	base, err := m.joinBases(ctx, bases)
	if err != nil {
		return nil, fmt.Errorf("cannot merge the common ancestors of %s and %s: %w", ours, theirs, err)
	}
	branches, err := m.branches(ctx, base, into.Commit, from.Commit)
	if err != nil {
		return nil, err
	}
	return &Preview{Base: base, Ours: into.Commit, Theirs: from.Commit, Store: m.store, branches: branches}, nil
}

// Tables yields the names of the tables that may clash.
func (p *Preview) Tables(ctx context.Context) iter.Seq2[string, error] {
	return p.branches.Tables(ctx, p.Store)
}

// Conflicts yields the rows of a table that the merge could not settle.
func (p *Preview) Conflicts(ctx *sql.Context, name string) iter.Seq2[table.Conflict, error] {
	return table.Conflicts(ctx, p.Store, p.branches, name)
}

// BaseColumns gives those of the base's rows in the conflicts. They are zero if there can be none.
func (p *Preview) BaseColumns(ctx *sql.Context, name string) (table.Columns, error) {
	return table.BaseColumns(ctx, p.Store, p.branches, name)
}

const (
	previewCacheBytes = 4 << 20
	maxScratchBytes   = 64 << 20
)

// scratch keeps in memory the chunks that a preview makes: those of merged ancestors, and of large merged values.
type scratch struct {
	under  chunk.Getter
	mu     sync.Mutex
	chunks map[chunk.Addr][]byte
	size   int
}

func (s *scratch) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	s.mu.Lock()
	data, made := s.chunks[addr]
	s.mu.Unlock()
	if made {
		return data, nil
	}
	return s.under.Get(ctx, addr)
}

// IsCold implements chunk.Remote, so that a node which lacks history fetches it in few rounds.
func (s *scratch) IsCold() bool { return chunk.Cold(s.under) != nil }

// Prefetch implements chunk.Remote.
func (s *scratch) Prefetch(addrs []chunk.Addr) {
	if remote, isRemote := s.under.(chunk.Remote); isRemote {
		remote.Prefetch(addrs)
	}
}

func (s *scratch) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, s, data)
}

func (s *scratch) PutChunk(_ context.Context, c chunk.Chunk) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, made := s.chunks[c.Addr]; !made {
		s.size += len(c.Data)
		if s.size > maxScratchBytes {
			return fmt.Errorf("the preview needs over %d MiB of merged data", maxScratchBytes>>20)
		}
		s.chunks[c.Addr] = slices.Clone(c.Data)
	}
	return nil
}

package vcs

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// Preview is a merge that is only looked at. It needs no right to write, and works on any node.
type Preview struct {
	Base, Ours, Theirs *commit.Commit
	Store              table.Store
	branches           merge.Branches
	// violations is nil until they are first needed.
	violations merge.Violations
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
	room := newScratch(t.view, t.files)
	// What the preview makes must stay out of the node's cache, which holds only what can be read again.
	m := merging{chunks: room, walks: new([]*walk), joins: joins{shared: t.repo.joins}, store: table.Store{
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

// Tables lists the names of the tables that may clash.
func (p *Preview) Tables(ctx *sql.Context) ([]string, error) {
	if err := p.findViolations(ctx); err != nil {
		return nil, err
	}
	names := slices.Collect(maps.Keys(p.violations))
	for name, err := range p.branches.Tables(ctx, p.Store) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	for i, name := range names {
		var err error
		if names[i], err = p.NameToMerge(ctx, name); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Conflicts yields the rows of a table that the merge could not settle.
func (p *Preview) Conflicts(ctx *sql.Context, name string) iter.Seq2[merge.Conflict, error] {
	if err := p.findViolations(ctx); err != nil {
		return func(yield func(merge.Conflict, error) bool) { yield(merge.Conflict{}, err) }
	}
	return merge.Conflicts(ctx, p.Store, p.branches, name, p.violations)
}

func (p *Preview) findViolations(ctx *sql.Context) error {
	if p.violations != nil {
		return nil
	}
	found, err := merge.FindViolations(ctx, p.Store, p.branches)
	if err == nil {
		p.violations = found
	}
	return err
}

// Columns gives those of the rows in the conflicts. They are zero if there can be none.
func (p *Preview) Columns(ctx *sql.Context, name string) (merge.ConflictColumns, error) {
	return merge.ColumnsOfConflicts(ctx, p.Store, p.branches, name)
}

// NameToMerge takes either name of a renamed table, and gives the one under which it clashes.
func (p *Preview) NameToMerge(ctx *sql.Context, name string) (string, error) {
	return p.branches.NameToMerge(ctx, p.Store, name)
}

const (
	previewCacheBytes = 4 << 20
	scratchMemory     = 16 << 20
)

// scratch keeps the chunks that a preview makes, the first in memory and the rest in the transaction's temporary files.
type scratch struct {
	under  chunk.Getter
	mu     sync.Mutex
	chunks map[chunk.Addr][]byte
	size   int

	shelf   edits.Shelf
	shelved map[chunk.Addr]edits.Shelved
	failure error
}

func newScratch(under chunk.Getter, files *edits.Files) *scratch {
	return &scratch{under: under, chunks: map[chunk.Addr][]byte{}, shelf: edits.Shelf{Files: files}, shelved: map[chunk.Addr]edits.Shelved{}}
}

func (s *scratch) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if data, err := s.own(addr); data != nil {
		return data, err
	}
	return s.under.Get(ctx, addr)
}

// own gives nil for a chunk that the preview has not made.
func (s *scratch) own(addr chunk.Addr) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, isShelved := s.shelved[addr]; isShelved {
		return s.shelf.Get(at)
	}
	return s.chunks[addr], nil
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
	if _, isShelved := s.shelved[c.Addr]; isShelved || s.chunks[c.Addr] != nil || s.failure != nil {
		return s.failure
	}
	if s.size += len(c.Data); s.size <= scratchMemory {
		s.chunks[c.Addr] = slices.Clone(c.Data)
	} else {
		s.shelved[c.Addr], s.failure = s.shelf.Put(c.Data)
	}
	return s.failure
}

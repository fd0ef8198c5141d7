package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// maxCover bounds the parts of a table. An edit outdates the extents of its part's rows.
const maxCover = 1024

// sieve spares a search by place the rows that it has seen to lie elsewhere.
//
// An entry of a spatial index has only a cell. A small shape across the middle of a large cell is filed under that, so
// most entries that a search selects are far away. The node remembers their boxes, for all commits and branches.
type sieve struct {
	cache *Cache
	// column tells the index from those that have a leaf in common with it.
	column *Name
	rows   tree.Tree
	cover  *tree.Cover
	// seen is of the leaf that was last looked at. learnt is a copy with more, which only this search has yet.
	seen, learnt leafExtents
}

type leafExtents struct {
	leaf chunk.Addr
	extents
}

// extents has a place for each entry of an index's leaf, which is zero until its row has been read. In the cache it
// is immutable.
type extents []rowExtent

// rowExtent is where a row's shape lies, in any version of its table that has the node under which it was read.
type rowExtent struct {
	under chunk.Addr
	geometry.Extent
}

// newSieve returns nil for a table with edits that are not stored, and for one so small that it has no cover.
func (t *Table) newSieve(ctx *sql.Context, table *contents, index *layout.Index) (*sieve, error) {
	cache, storage := t.root.store.Cache, &t.root.storage
	if table.addr.IsZero() || table.layout.Columns[index.Declared[0]].Virtual || chunk.Cold(storage.Source.Chunks) != nil {
		return nil, nil
	}
	rows, err := table.maps[0].Sorted(ctx, storage, table.layout.Primary)
	if err != nil {
		return nil, err
	}
	cover, err := cache.covers.Load(table.addr, func() (*tree.Cover, error) { return rows.Cover(ctx, maxCover) })
	if err != nil || cover.Bytes() == 0 {
		return nil, err
	}
	return &sieve{cache: cache, column: NewName(string(table.layout.Addr[:]) + index.Name), rows: rows, cover: cover}, nil
}

// from gives the extents from a slot to the end of its leaf, or none.
func (s *sieve) from(slot tree.Slot) extents {
	if slot.Leaf != s.seen.leaf {
		s.seen.leaf = slot.Leaf
		s.seen.extents, _ = s.cache.extents.Get(s.column.in(slot.Leaf))
	}
	return s.seen.extents[min(slot.Index, len(s.seen.extents)):]
}

func (s *sieve) knows(slot tree.Slot) bool {
	known := s.from(slot)
	return len(known) > 0 && s.cover.Has(&known[0].under)
}

// misses counts the entries in a row, from a slot on and within its leaf, whose shapes are sure to miss the area.
func (s *sieve) misses(slot tree.Slot, area *geometry.Area) (count int) {
	known := s.from(slot)
	for count < len(known) && s.cover.Has(&known[count].under) && !area.MayMeet(&known[count].Extent) {
		count++
	}
	return count
}

// learn notes where a candidate's row lies, and reports whether it may meet the area.
func (s *sieve) learn(ctx *sql.Context, r *Rows, c *candidate, area *geometry.Area) (bool, error) {
	column := &r.table.layout.Columns[r.index.Declared[0]]
	shape, err := column.Codec.Decode(ctx, r.storage, c.row.At(column.Place))
	if err != nil {
		return false, err
	}
	under, err := s.rows.Covering(ctx, s.cover, c.row.Key)
	if err != nil {
		return false, err
	}
	if c.unknown.Leaf != s.learnt.leaf {
		s.publish()
		s.learnt = leafExtents{c.unknown.Leaf, make(extents, c.unknown.Count)}
		known, _ := s.cache.extents.Get(s.column.in(c.unknown.Leaf))
		copy(s.learnt.extents, known)
	}
	learnt := &s.learnt.extents[c.unknown.Index]
	*learnt = rowExtent{under, spatial.ExtentOf(ctx, shape)}
	return area.MayMeet(&learnt.Extent), nil
}

// publish may undo what another search has just learnt of the same leaf, which is then learnt again.
func (s *sieve) publish() {
	if s.learnt.extents != nil {
		s.cache.extents.Set(s.column.in(s.learnt.leaf), s.learnt.extents)
		s.learnt = leafExtents{}
	}
}

package boxes

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// terrain is where shapes are drawn: up to a side from a corner, which on the globe may wrap around.
type terrain struct {
	srid              uint32
	west, south, side float64
}

var terrains = []terrain{{0, -50, -50, 100}, {3857, 1e6, 6e6, 1e5}, {4326, 7, 47, 2}, {4326, 170, 68, 20}, {4258, -3, -3, 6}}

// road is a row with its entry.
type road struct {
	layout.Row
	entry tuple.Tuple
	box   geometry.Box
}

// snapshot is a version of the table, beside a plain list of its rows.
type snapshot struct {
	Table
	roads map[int]road
}

type world struct {
	*testing.T
	*rand.Rand
	terrain
	ctx    *sql.Context
	chunks *partialStore
	cache  *Cache
	empty  *snapshot
}

// partialStore lacks some chunks, and counts the reads that would have fetched one.
type partialStore struct {
	*dolttest.Memory
	lacks   func(chunk.Addr) bool
	fetched int
}

func (s *partialStore) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if s.lacks != nil && s.lacks(addr) {
		if err := chunk.Postpone(ctx, addr); err != nil {
			return nil, err
		}
		s.fetched++
	}
	return s.Memory.Get(ctx, addr)
}

// newWorld has limits so small that a few hundred rows reach them all.
func newWorld(t *testing.T, seed uint64, cacheBytes, pageBytes int64) *world {
	w := &world{
		T: t, Rand: rand.New(rand.NewPCG(seed, 1)), terrain: terrains[seed%uint64(len(terrains))],
		ctx: sql.NewContext(t.Context()), chunks: &partialStore{Memory: dolttest.NewMemory()},
		cache: NewCache(cacheBytes, tree.NewCache(pageBytes)),
	}
	w.cache.limits = limits{
		splitAbove: 24, mostInPack: 1 << 10, inPage: 2, mostInPatch: 6, fewChanges: 4, mostChanges: 40, firstSteps: 64,
		mostSteps: 256, isFree: true,
	}
	d := layout.Definition{PrimaryKey: []uint64{0}, Collation: sql.Collation_Default, Indexes: []layout.IndexDefinition{
		{Index: serial.Index{Name: "g", Spatial: true, PrefixLengths: []uint16{0}}, Tags: []uint64{2}},
	}}
	for tag, typ := range []sql.Type{types.Int64, types.LongText, types.GeometryType{}} {
		column, err := layout.NewColumn(w.ctx, &sql.Column{Name: fmt.Sprint("c", tag), Type: typ}, uint64(tag))
		require.NoError(t, err)
		d.Columns = append(d.Columns, column)
	}
	l, err := d.Build()
	require.NoError(t, err)
	w.empty = &snapshot{roads: map[int]road{}, Table: Table{
		Layout: l, Index: l.Indexes[0], Rows: &edits.Map{}, Entries: &edits.Map{},
		Storage: &edits.Storage{Source: tree.Source{Chunks: w.chunks}},
	}}
	return w
}

// line is mostly short. Some lie on a grid, so that they share cells and edges.
func (w *world) line() types.GeometryValue {
	x, y, reach := w.Float64(), w.Float64(), []float64{0, 0.01, 0.01, 0.03, 0.3}[w.IntN(5)]
	if w.IntN(8) == 0 {
		x, y = float64(w.IntN(3))/2, float64(w.IntN(3))/2
	}
	vertex := func(x, y float64) types.Point {
		p := types.Point{SRID: w.srid, X: w.west + min(x, 1)*w.side, Y: w.south + min(y, 1)*w.side}
		if w.srid == 4326 && p.X > 180 {
			p.X -= 360
		}
		return p
	}
	if reach == 0 {
		return vertex(x, y)
	}
	return types.LineString{SRID: w.srid, Points: []types.Point{vertex(x, y), vertex(x+reach*w.Float64(), y+reach*w.Float64())}}
}

// edit adds, moves, renames and deletes so many of the rows with keys below a bound.
func (w *world) edit(from *snapshot, count, keys int) *snapshot {
	next := &snapshot{from.Table, maps.Clone(from.roads)}
	coder := next.Layout.NewCoder("roads", next.Storage)
	for range count {
		id := w.IntN(keys)
		shape, name := w.line(), strings.Repeat("road ", w.IntN(20))
		if old, exists := next.roads[id]; exists && w.IntN(4) == 0 {
			delete(next.roads, id)
			continue
		} else if exists && w.IntN(3) == 0 {
			values, err := coder.DecodeStored(w.ctx, old.Row)
			require.NoError(w, err)
			shape = values[2].(types.GeometryValue)
		}
		row, err := coder.Encode(w.ctx, sql.Row{int64(id), name, shape}, layout.Row{})
		require.NoError(w, err)
		entry, err := coder.EncodeIndexKey(w.ctx, next.Index, row, nil, nil)
		require.NoError(w, err)
		next.roads[id] = road{row, entry, geometry.New(shape).Box()}
	}
	var rows, entries []tree.Entry
	for _, r := range next.roads {
		rows, entries = append(rows, tree.Entry{Key: r.Key, Value: r.Value}), append(entries, tree.Entry{Key: r.entry, Value: tuple.Append(nil)})
	}
	next.Rows, next.Entries = w.store(next.Layout.Primary, rows), w.store(next.Index, entries)
	next.Addr = serial.Format{}.Hash(next.Rows.StoredRoot())
	return next
}

func (w *world) store(index *layout.Index, entries []tree.Entry) *edits.Map {
	slices.SortFunc(entries, func(a, b tree.Entry) int { return index.Order.Compare(a.Key, b.Key) })
	editor := tree.Source{Chunks: w.chunks.Memory}.Empty(index.TreeLayout(nil)).Edit(w.chunks.Memory)
	for _, entry := range entries {
		require.NoError(w, editor.Put(w.ctx, entry.Key, entry.Value))
	}
	stored, err := editor.Finish(w.ctx)
	require.NoError(w, err)
	return new(edits.FromRoot(stored.Root))
}

func (w *world) area() *geometry.Area {
	area := &geometry.Area{SRID: w.srid}
	for range 1 + w.IntN(2) {
		area.Boxes = append(area.Boxes, geometry.New(w.line()).Box())
	}
	return area
}

// search reports whether it was answered. It must give all rows that meet the area, none that the version lacks, and
// the index's order. spare counts the others.
func (w *world) search(s *snapshot, area *geometry.Area) (answered bool, spare int) {
	hits, answered := w.cache.Search(w.ctx, s.Table, area, nil)
	if !answered {
		return false, 0
	}
	assert.True(w, slices.IsSortedFunc(hits, func(a, b Hit) int { return s.Index.Order.Compare(a.Entry, b.Entry) }))
	found := map[string]Hit{}
	for _, hit := range hits {
		found[string(hit.Entry)] = hit
	}
	assert.Len(w, found, len(hits), "an entry came twice")
	for id, r := range s.roads {
		hit, isFound := found[string(r.entry)]
		delete(found, string(r.entry))
		if meets := slices.ContainsFunc(area.Boxes, r.box.Intersects); meets && !isFound {
			w.Errorf("row %d is missing from %v", id, area.Boxes)
		} else if isFound && !meets {
			spare++
		}
		if hit.IsInside {
			assert.True(w, slices.ContainsFunc(area.Boxes, func(b geometry.Box) bool { return b.Contains(r.box) }))
		}
		if hit.Row.Exists() {
			assert.Equal(w, r.Row, hit.Row)
		}
	}
	assert.Empty(w, found, "entries of another version")
	return true, spare
}

// wander edits and searches any of the versions so far, mostly the latest. It returns the share that was answered.
func (w *world) wander(steps int, mishap func()) float64 {
	const keys, searchesAStep = 700, 6
	versions, answers := []*snapshot{w.edit(w.empty, keys, keys)}, 0
	pick := func() *snapshot { return versions[max(w.IntN(len(versions)), w.IntN(2)*(len(versions)-1))] }
	for range steps {
		versions = append(versions, w.edit(pick(), []int{1, 1, 2, 3, 5, 8, 30, 300}[w.IntN(8)], keys+50))
		for range searchesAStep {
			if answered, spare := w.search(pick(), w.area()); answered {
				answers++
				require.LessOrEqual(w, spare, 3, "boxes that say nothing")
			}
		}
		require.False(w, w.Failed())
		mishap()
	}
	return float64(answers) / float64(steps*searchesAStep)
}

func TestEveryVersionIsSearchedAsItsRowsAre(t *testing.T) {
	for seed := range uint64(10) {
		assert.Greater(t, newWorld(t, seed, 64<<20, 64<<20).wander(40, func() {}), 0.5, "seed %d", seed)
	}
}

func TestWhatIsLostOrDamagedCostsNoRow(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 64<<10<<(seed%3), 32<<10)
		w.cache.file = &ring{dir: t.TempDir(), size: 32 << 10 << (seed % 4)}
		file := w.cache.file
		share := w.wander(40, func() {
			if file.file == nil {
				return
			} else if w.IntN(10) == 0 {
				require.NoError(t, file.file.Truncate(w.Int64N(file.size)))
			}
			for range 10 {
				_, err := file.file.WriteAt([]byte{byte(w.Uint32())}, w.Int64N(file.size))
				require.NoError(t, err)
			}
		})
		assert.Greater(t, share, 0.3, "seed %d", seed)
		info, err := file.file.Stat()
		require.NoError(t, err)
		assert.LessOrEqual(t, info.Size(), file.size)
		require.NoError(t, file.file.Close())
	}
}

// warm searches a version until it reads no chunk for any of some areas.
func (w *world) warm(s *snapshot) (areas []*geometry.Area) {
	for range 50 {
		areas = append(areas, w.area())
		w.search(s, areas[len(areas)-1])
	}
	w.requireNoReads(s, areas)
	return areas
}

func (w *world) requireNoReads(s *snapshot, areas []*geometry.Area) {
	w.chunks.Calls()
	for _, area := range areas {
		answered, _ := w.search(s, area)
		require.True(w, answered)
	}
	reads, _ := w.chunks.Calls()
	require.Zero(w, reads)
}

func TestPagesThatMemoryHasNoRoomForComeFromTheFile(t *testing.T) {
	w := newWorld(t, 1, 64<<20, 16<<10)
	w.cache.SpillTo(t.TempDir(), 0)
	first := w.edit(w.empty, 2000, 2000)
	var areas []*geometry.Area
	for i := range 100 {
		if i < 50 {
			areas = append(areas, w.area())
		}
		w.search(first, areas[i%50]) // the second time, for what was built before the memory ran out
	}
	w.requireNoReads(first, areas)
	require.NoError(t, w.cache.file.file.Close())
}

func TestABranchReadsOnlyItsDifferences(t *testing.T) {
	w := newWorld(t, 1, 64<<20, 64<<20)
	first := w.edit(w.empty, 2000, 2000)
	areas := w.warm(first)
	for range 20 {
		branch := w.edit(first, 1, 2000)
		w.chunks.Calls()
		w.search(branch, areas[0])
		reads, _ := w.chunks.Calls()
		require.LessOrEqual(t, reads, 6)
		w.requireNoReads(branch, areas)
	}
}

func TestAFarBranchGetsBoxesOfItsOwn(t *testing.T) {
	w := newWorld(t, 1, 64<<20, 64<<20)
	first := w.edit(w.empty, 2000, 2000)
	areas, far := w.warm(first), w.edit(first, 2000, 2000)
	for range leastMisses {
		w.search(far, areas[0])
	}
	w.warm(far)
	w.requireNoReads(first, areas)
}

func TestANodeThatKeepsAPartFetchesNothingForBoxes(t *testing.T) {
	for seed := range uint64(len(terrains)) {
		w := newWorld(t, seed, 64<<20, 64<<20)
		version := w.edit(w.empty, 2000, 2000)
		index, err := version.Entries.Tree(w.ctx, version.Storage, version.Index)
		require.NoError(t, err)
		version.Storage.Source.Cache = tree.NewCache(64 << 20)
		index.Source = version.Storage.Source
		for _, err := range index.All(w.ctx) {
			require.NoError(t, err)
		}
		w.chunks.lacks = func(addr chunk.Addr) bool { return addr[0]%2 == 0 }
		areas := make([]*geometry.Area, 20)
		for i := range areas {
			areas[i] = w.area()
			answered, _ := w.search(version, areas[i])
			require.True(t, answered)
		}
		for next := version; len(next.roads) > 0 && w.IntN(20) > 0; {
			next = w.edit(next, 3, 2000)
			w.search(next, w.area())
		}
		require.Zero(t, w.chunks.fetched)

		w.chunks.lacks = nil
		for range mostPatience + 1 {
			w.cache.Search(w.ctx, version.Table, areas[0], nil)
		}
		_, spare := w.search(version, areas[0])
		require.Zero(t, spare, "rows that have come since are still unknown")
	}
}

func TestBoxesAreBuiltOnlyAsSearchesPayForThem(t *testing.T) {
	w := newWorld(t, 1, 64<<20, 64<<20)
	w.cache.isFree = false
	first, area := w.edit(w.empty, 2000, 2000), w.area()
	for _, version := range []*snapshot{first, w.edit(first, 1, 2000)} {
		w.chunks.Calls()
		answered, _ := w.search(version, area)
		reads, _ := w.chunks.Calls()
		require.False(t, answered)
		require.Zero(t, reads)
	}
	line, point := []Hit{{Entry: tuple.Append(nil, make([]byte, len(tuple.Cell{})))}}, make([]Hit, 1000)
	for i := range point {
		point[i].Entry = slices.Clone(line[0].Entry)
	}
	line[0].Entry[0] = 1
	w.cache.Earn(first.Table, point)
	searches := 0
	for answered := false; !answered; answered, _ = w.search(first, area) {
		w.cache.Earn(first.Table, line)
		searches++
		require.Less(t, searches, 1000)
	}
	require.GreaterOrEqual(t, searches, w.cache.splitAbove)
}

func TestARowThatIsNoShapeIsLeftToTheIndex(t *testing.T) {
	w := newWorld(t, 0, 64<<20, 64<<20)
	first := w.edit(w.empty, 10, 10)
	areas := w.warm(first)
	var rows []tree.Entry
	for _, r := range first.roads {
		endless := []byte{tuple.InlineMarker, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}
		rows = append(rows, tree.Entry{Key: r.Key, Value: tuple.Append(nil, r.Value.Field(0), append(endless, make([]byte, 32)...))})
	}
	damaged := first.Table
	damaged.Addr, damaged.Rows = chunk.Addr{1}, w.store(first.Layout.Primary, rows)
	for range 2 * leastMisses {
		_, answered := w.cache.Search(w.ctx, damaged, areas[0], nil)
		require.False(t, answered)
	}
}

func TestSearchesAtOnce(t *testing.T) {
	w := newWorld(t, 2, 1<<20, 64<<10)
	w.cache.SpillTo(t.TempDir(), 0)
	versions := []*snapshot{w.edit(w.empty, 1000, 1000)}
	for range 30 {
		versions = append(versions, w.edit(versions[w.IntN(len(versions))], 1+w.IntN(10), 1000))
	}
	var group sync.WaitGroup
	for seed := range uint64(8) {
		own := *w
		own.Rand, own.ctx = rand.New(rand.NewPCG(seed, 2)), sql.NewContext(t.Context())
		group.Go(func() {
			for range 100 {
				own.search(versions[own.IntN(len(versions))], own.area())
			}
		})
	}
	group.Wait()
	require.NoError(t, w.cache.file.file.Close())
}

func TestALargeSearchIsLeftToTheIndexWhileOthersHaveBorrowedAll(t *testing.T) {
	defer memorytest.SetLimit(64 << 30)()
	var client, others memory.Client
	defer client.Repay()
	defer others.Repay()
	w := newWorld(t, 0, 64<<20, 64<<20)
	w.cache.inPage, w.ctx = 24, sql.NewContext(memory.WithClient(t.Context(), &client))
	s := w.edit(w.empty, 1500, 1500)
	wide := &geometry.Area{Boxes: []geometry.Box{{West: -50, South: -50, East: 50, North: 50}}}
	answered, _ := w.search(s, wide)
	require.True(t, answered)
	const all = 64<<30/memory.PoolPart - 1
	require.False(t, others.Borrow(all))
	client.Repay()
	require.True(t, others.Borrow(all))
	answered, _ = w.search(s, wide)
	require.False(t, answered)
	answered, _ = w.search(s, &geometry.Area{Boxes: []geometry.Box{{West: 1, South: 1, East: 2, North: 2}}})
	require.True(t, answered)
}

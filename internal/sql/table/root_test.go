package table_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

const createThings = "CREATE TABLE t (id INT PRIMARY KEY, u INT NOT NULL UNIQUE, name VARCHAR(20), KEY by_name (name))"

type thing struct {
	u    int32
	name string
}

// model is the obvious version of the table that createThings makes.
type model map[int32]thing

func (m model) row(id int32) sql.Row { return sql.Row{id, m[id].u, m[id].name} }

func (m model) holder(u int32) (id int32, found bool) {
	for id, thing := range m {
		if thing.u == u {
			return id, true
		}
	}
	return 0, false
}

// edit makes one random change in both, or sees that both refuse it.
func (m model) edit(t *testing.T, ctx *sql.Context, random *rand.Rand, editor sql.TableEditor) {
	id, next := random.Int32N(300), thing{random.Int32N(400), fmt.Sprint("name ", random.IntN(50))}
	_, exists := m[id]
	if exists && random.IntN(3) == 0 {
		require.NoError(t, editor.Delete(ctx, m.row(id)))
		delete(m, id)
		return
	}
	var err error
	row := sql.Row{id, next.u, next.name}
	if exists {
		err = editor.Update(ctx, m.row(id), row)
	} else {
		err = editor.Insert(ctx, row)
	}
	if holder, taken := m.holder(next.u); taken && holder != id {
		require.True(t, sql.ErrUniqueKeyViolation.Is(err), "%v", err)
		return
	}
	require.NoError(t, err)
	m[id] = next
}

// With little memory, edits take every path: recent, pending in runs, settling in the background and in the tree.
func TestEditsMatchAModel(t *testing.T) {
	for seed := range uint64(30) {
		random, f := rand.New(rand.NewPCG(seed, 0)), tabletest.New(t)
		f.Store.EditMemory = 200 << (seed % 10)
		s, m := f.Open(f.Commit(chunk.Addr{}, createThings)), model{}
		saved, savedModel := s.Savepoint(), model{}
		for range 60 {
			editor, before := s.MustTable("t").Updater(s.Ctx).(sql.TableEditor), maps.Clone(m)
			for range random.IntN(1 + random.IntN(80)) {
				m.edit(t, s.Ctx, random, editor)
			}
			if random.IntN(8) == 0 {
				require.NoError(t, editor.DiscardChanges(s.Ctx, errors.New("failed")))
				m = before
			}
			require.NoError(t, editor.Close(s.Ctx))
			switch random.IntN(12) {
			case 0:
				saved, savedModel = s.Savepoint(), maps.Clone(m)
			case 1:
				s.Rollback(saved)
				m = maps.Clone(savedModel)
			case 2:
				s.MustFlush()
			case 3:
				require.Equal(t, fmt.Sprint(len(m)), s.Ask("SELECT COUNT(name) FROM t WHERE name > ''"))
			}
			require.Equal(t, fmt.Sprint(len(m)), s.Ask("SELECT COUNT(*) FROM t"))
		}
		// Equal rows give equal trees, so one address vouches for the rows and for both indexes.
		fresh, ids := tabletest.New(t).Open(chunk.Addr{}), slices.Sorted(maps.Keys(m))
		fresh.Must(createThings)
		fresh.Insert("t", len(ids), func(i int) sql.Row { return m.row(ids[i]) })
		require.Equal(t, fresh.MustFlush(), s.MustFlush(), "seed %d", seed)
	}
}

func manyThings(f *tabletest.Fixture, count int) chunk.Addr {
	s := f.Open(chunk.Addr{})
	s.Must(createThings)
	s.Insert("t", count, func(i int) sql.Row {
		return sql.Row{int32(i), int32(i * 7919 % count), fmt.Sprint("name ", i%1000)}
	})
	return s.MustFlush()
}

func TestSmallChangesTouchFewChunks(t *testing.T) {
	f := tabletest.New(t)
	base := manyThings(f, 100_000)
	cost := func(work func()) {
		t.Helper()
		f.Store.Cache = table.NewCache(32 << 20)
		f.Chunks.Calls()
		work()
		gets, puts := f.Chunks.Calls()
		require.Less(t, gets, 50)
		require.Less(t, puts, 25)
	}
	var ours, theirs chunk.Addr
	cost(func() { ours = f.Commit(base, "UPDATE t SET name = 'ours', u = -1 WHERE id = 5") })
	cost(func() { theirs = f.Commit(base, "DELETE FROM t WHERE u = 77") })
	cost(func() {
		_, err := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, merge.Replay, base, ours, theirs)
		require.NoError(t, err)
	})
	cost(func() {
		f.Commit(base, "ALTER TABLE t ADD COLUMN extra INT", "ALTER TABLE t RENAME COLUMN name TO title")
	})
	cost(func() { require.Equal(t, "99999; 99998", f.Open(base).Ask("SELECT u FROM t ORDER BY u DESC LIMIT 2")) })
	cost(func() { // one transaction's statements share their tree edits
		f.Commit(base, slices.Repeat([]string{"UPDATE t SET u = u + 100000 WHERE id = 5"}, 200)...)
	})
}

func TestBoxSearchReadsOnlyItsPartOfTheIndex(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, at POINT NOT NULL SRID 0, SPATIAL KEY (at))")
	var rows []string
	for i := range 200 * 200 {
		rows = append(rows, fmt.Sprintf("(%d, POINT(%d, %d))", i, i/200-100, i%200-100))
	}
	s.Must("INSERT INTO t VALUES " + strings.Join(rows, ","))
	addr := s.MustFlush()
	f.Store.Cache = table.NewCache(32 << 20)
	f.Chunks.Calls()
	// Around the origin, the curve leaves the box for half of the map.
	require.Equal(t, "25", f.Open(addr).Ask("SELECT COUNT(*) FROM t WHERE ST_Intersects(at, "+
		"ST_GeomFromText('POLYGON((-2.5 -2.5, 2.5 -2.5, 2.5 2.5, -2.5 2.5, -2.5 -2.5))'))"))
	gets, _ := f.Chunks.Calls()
	require.Less(t, gets, 40)
}

func TestASpatialIndexThatAnEarlierReleaseLetTakeNullStillAnswers(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, at POINT NOT NULL SRID 0, SPATIAL KEY (at))")
	redefineAsBefore(s, "t", func(d *layout.Definition) { d.Columns[1].Nullable = true })
	s.Must("INSERT INTO t VALUES (1, POINT(1, 1)), (2, NULL), (3, POINT(20, 20))")
	const search = "SELECT id FROM t WHERE ST_Intersects(at, ST_GeomFromText('POLYGON((0 0, 9 0, 9 9, 0 9, 0 0))'))"
	s = f.Open(s.MustFlush())
	require.Equal(t, "1", s.Ask(search))
	s.Must("ALTER TABLE t ADD name TEXT", "DELETE FROM t WHERE at IS NULL", "ALTER TABLE t MODIFY at POINT NOT NULL SRID 0")
	require.Equal(t, "1", s.Ask(search))
}

func TestPushdownSparesTheDecoding(t *testing.T) {
	const rows = 20_000
	f := tabletest.New(t)
	s := f.Open(manyThings(f, rows))
	s.Must("ALTER TABLE t DROP INDEX by_name")
	for _, query := range []string{
		"SELECT id FROM t WHERE name = 'name 7'",
		"SELECT id FROM t a WHERE id > 5 AND name BETWEEN 'name 7' AND 'name 7!'",
	} {
		allocations := testing.AllocsPerRun(1, func() { require.Equal(t, 19, strings.Count(s.Ask(query), ";")) })
		require.Less(t, allocations, float64(rows/4), query)
	}
}

func TestRefusedWritesChangeNothing(t *testing.T) {
	f := tabletest.New(t)
	addr := f.Commit(chunk.Addr{}, createThings, "INSERT INTO t VALUES (1, 1, 'a')", "CREATE VIEW v AS SELECT 1")
	f.Store.Writable = func() (chunk.ReadWriter, error) { return nil, errors.New("not here") }
	s := f.Open(addr)
	for _, statement := range []string{
		"INSERT INTO t VALUES (2, 2, 'b')", "UPDATE t SET u = 2", "DELETE FROM t", "DROP TABLE t",
		"CREATE TABLE u (id INT)",
		"ALTER TABLE t ADD COLUMN c INT", "ALTER TABLE t DROP COLUMN name", "CREATE INDEX i ON t (u)", "DROP VIEW v",
		"RENAME TABLE t TO u",
	} {
		require.Equal(t, "error: not here", s.Ask(statement), statement)
	}
	require.False(t, s.Dirty())
	require.Equal(t, addr, s.MustFlush())
}

func TestSelect(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(chunk.Addr{}, createThings,
		"INSERT INTO t VALUES (1, 30, 'a'), (2, 20, NULL), (3, 10, 'a'), (4, -5, 'b')"))
	number := func(n byte) []byte { return []byte{n, 0, 0, 0} }
	for want, query := range map[string]table.Query{
		"2,NULL;": {Equal: [][]byte{number(2)}},
		"3,a;2,NULL;": {
			Lower: table.Bound{Field: number(1)}, Upper: table.Bound{Field: number(3), Inclusive: true}, Reverse: true,
		},
		"1,a;3,a;":     {Index: "by_name", Equal: [][]byte{[]byte("a\x00")}},
		"1,a;3,a;4,b;": {Index: "by_name", Upper: table.Bound{Field: []byte("z\x00")}},
		"":             {Index: "by_name", Equal: [][]byte{nil}},
	} {
		query.Columns = []int{0, 2}
		var reader table.Reader
		require.NoError(t, reader.Use(s.Ctx, s.MustTable("t")))
		rows, err := reader.Select(s.Ctx, &query)
		require.NoError(t, err)
		var got []byte
		for more, err := rows.Advance(s.Ctx); more; more, err = rows.Advance(s.Ctx) {
			require.NoError(t, err)
			for i, end := range ",;" {
				if field := rows.Field(i); field == nil {
					got = append(got, "NULL"...)
				} else {
					got, err = reader.AppendText(s.Ctx, got, query.Columns[i], field)
					require.NoError(t, err)
				}
				got = append(got, byte(end))
			}
		}
		require.Equal(t, want, string(got))
	}
}

package table

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const createPairs = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)"

// pair is the row with an id. Its other values are scattered, and a is unique.
func pair(id int) sql.Row {
	return sql.Row{int32(id), int32(uint32(id) * 2654435761), int32(id * 7919 % 1009)}
}

// The batches are so small that the runs on disk are merged in several tiers.
func TestScatteredWritesAreLinear(t *testing.T) {
	const rows = 60_000
	indexes := []string{"CREATE UNIQUE INDEX a ON t (a)", "CREATE INDEX b ON t (b)"}
	inOrder := newFixture(t)
	s := inOrder.open(inOrder.commit(chunk.Addr{}, append([]string{createPairs}, indexes...)...))
	s.insert("t", rows, pair)
	want := s.flush()
	_, once := inOrder.chunks.Calls()

	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(rows)
	load := func(s *session, perStatement int) {
		for first := 0; first < rows; first += perStatement {
			s.insert("t", perStatement, func(i int) sql.Row { return pair(shuffled[first+i]) })
		}
	}
	for name, write := range map[string]func(*session){
		"one statement":   func(s *session) { s.must(indexes...); load(s, rows) },
		"many statements": func(s *session) { s.must(indexes...); load(s, 200) },
		"indexes last":    func(s *session) { load(s, rows); s.must(indexes...) },
		"update": func(s *session) {
			s.must(indexes...)
			load(s, rows)
			s.must("UPDATE t SET b = b + 500", "UPDATE t SET b = b - 500")
		},
		"rewrite": func(s *session) {
			s.must(indexes...)
			load(s, rows)
			s.must("ALTER TABLE t ADD c INT FIRST", "ALTER TABLE t DROP c")
		},
	} {
		f := newFixture(t)
		f.store.EditMemory = 64 << 10
		s := f.open(f.commit(chunk.Addr{}, createPairs))
		write(s)
		require.Equal(t, want, s.flush(), name)
		_, puts := f.chunks.Calls()
		require.Less(t, puts, 6*once, name) // the rewrites make the table three times

		named, err := os.ReadDir(f.store.Files.Dir)
		require.NoError(t, err)
		require.Empty(t, named)
	}
}

func TestDuplicatesAreFoundOnDisk(t *testing.T) {
	const rows = 20_000
	f := newFixture(t)
	f.store.EditMemory = 16 << 10
	s := f.open(f.commit(chunk.Addr{}, createPairs, "CREATE UNIQUE INDEX a ON t (a)"))
	shuffled := rand.New(rand.NewPCG(3, 4)).Perm(rows)
	s.insert("t", rows, func(i int) sql.Row { return pair(shuffled[i]) })
	spilled := f.store.Files.Size()
	require.Positive(t, spilled)

	inserter := s.table("t").Inserter(s.ctx)
	for id := range rows {
		require.True(t, sql.ErrPrimaryKeyViolation.Is(inserter.Insert(s.ctx, sql.Row{int32(id), nil, nil})))
		require.True(t, sql.ErrUniqueKeyViolation.Is(inserter.Insert(s.ctx, sql.Row{int32(-1), pair(id)[1], nil})))
		require.NoError(t, inserter.Insert(s.ctx, pair(rows+shuffled[id])))
	}
	require.NoError(t, inserter.DiscardChanges(s.ctx, os.ErrInvalid))
	require.Equal(t, spilled, f.store.Files.Size(), "a failed statement frees its own files, and no others")
	require.Equal(t, fmt.Sprint(rows), s.ask("SELECT COUNT(DISTINCT a) FROM t"))

	// Neighbours in the new index may be in the shares of different cores.
	for _, twin := range []int{0, rows / 4, rows / 2, rows - 2} {
		s.must("UPDATE t SET b = id", fmt.Sprintf("UPDATE t SET b = %d WHERE id = %d", max(twin-1, 1), twin))
		require.Contains(t, s.ask("CREATE UNIQUE INDEX b ON t (b)"), fmt.Sprintf("[%d]", max(twin-1, 1)))
	}
	s.must("UPDATE t SET b = NULL WHERE id > 100", "CREATE UNIQUE INDEX b ON t (b)")
}

func TestTemporaryFilesHaveALimit(t *testing.T) {
	f := newFixture(t)
	s := f.open(f.commit(chunk.Addr{}, createPairs))
	s.insert("t", 10_000, pair)
	f.store.EditMemory, f.store.Files.MaxBytes, f.store.Files.ErrTooLarge = 4<<10, 50_000, os.ErrInvalid
	require.Contains(t, f.open(s.flush()).ask("CREATE INDEX a ON t (a)"), "50000 bytes of temporary files")
	require.Zero(t, f.store.Files.Size())
}

// Whether a value is in a blob depends on the rest of its row, also when an update has not read it.
func TestKeptValuesAreStoredAsNewOnesAre(t *testing.T) {
	const create = `CREATE TABLE t (id INT PRIMARY KEY, pad VARCHAR(3000), a TEXT, b BLOB, c TEXT, d TEXT,
		size INT AS (LENGTH(c)) STORED, other INT DEFAULT (LENGTH(d)), CHECK (d IS NOT NULL))`
	f := newFixture(t)
	empty := f.commit(chunk.Addr{}, create)
	for _, size := range []int{0, 20, 21, 900, 2046, 2047, 2048, 2049, 2300, 9000} {
		with := func(pad int) chunk.Addr {
			return f.commit(empty, fmt.Sprintf(`INSERT INTO t (id, pad, a, b, c, d)
				VALUES (1, REPEAT('p', %d), REPEAT('a', %d), REPEAT('b', 1000), 'cc', 'ddd')`, pad, size))
		}
		for _, pads := range [][2]int{{0, 1005}, {1020, 0}, {2500, 1000}, {0, 2500}} {
			update := fmt.Sprintf("UPDATE t SET pad = REPEAT('p', %d), other = DEFAULT", pads[1])
			require.Equal(t, with(pads[1]), f.commit(with(pads[0]), update), "%d bytes, %v", size, pads)
		}
	}
}

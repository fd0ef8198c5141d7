package table_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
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
	inOrder := tabletest.New(t)
	s := inOrder.Open(inOrder.Commit(chunk.Addr{}, append([]string{createPairs}, indexes...)...))
	s.Insert("t", rows, pair)
	want := s.MustFlush()
	_, once := inOrder.Chunks.Calls()

	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(rows)
	load := func(s *tabletest.Session, perStatement int) {
		for first := 0; first < rows; first += perStatement {
			s.Insert("t", perStatement, func(i int) sql.Row { return pair(shuffled[first+i]) })
		}
	}
	for name, write := range map[string]func(*tabletest.Session){
		"one statement":   func(s *tabletest.Session) { s.Must(indexes...); load(s, rows) },
		"many statements": func(s *tabletest.Session) { s.Must(indexes...); load(s, 200) },
		"indexes last":    func(s *tabletest.Session) { load(s, rows); s.Must(indexes...) },
		"update": func(s *tabletest.Session) {
			s.Must(indexes...)
			load(s, rows)
			s.Must("UPDATE t SET b = b + 500", "UPDATE t SET b = b - 500")
		},
		"rewrite": func(s *tabletest.Session) {
			s.Must(indexes...)
			load(s, rows)
			s.Must("ALTER TABLE t ADD c INT FIRST", "ALTER TABLE t DROP c")
		},
	} {
		f := tabletest.New(t)
		f.Store.EditMemory = 64 << 10
		s := f.Open(f.Commit(chunk.Addr{}, createPairs))
		write(s)
		require.Equal(t, want, s.MustFlush(), name)
		_, puts := f.Chunks.Calls()
		require.Less(t, puts, 6*once, name) // the rewrites make the table three times

		named, err := os.ReadDir(f.Store.Files.Dir)
		require.NoError(t, err)
		require.Empty(t, named)
	}
}

func TestDuplicatesAreFoundOnDisk(t *testing.T) {
	const rows = 20_000
	f := tabletest.New(t)
	f.Store.EditMemory = 16 << 10
	s := f.Open(f.Commit(chunk.Addr{}, createPairs, "CREATE UNIQUE INDEX a ON t (a)"))
	shuffled := rand.New(rand.NewPCG(3, 4)).Perm(rows)
	s.Insert("t", rows, func(i int) sql.Row { return pair(shuffled[i]) })
	spilled := f.Store.Files.Size()
	require.Positive(t, spilled)

	inserter := s.MustTable("t").Inserter(s.Ctx)
	for id := range rows {
		require.True(t, sql.ErrPrimaryKeyViolation.Is(inserter.Insert(s.Ctx, sql.Row{int32(id), nil, nil})))
		require.True(t, sql.ErrUniqueKeyViolation.Is(inserter.Insert(s.Ctx, sql.Row{int32(-1), pair(id)[1], nil})))
		require.NoError(t, inserter.Insert(s.Ctx, pair(rows+shuffled[id])))
	}
	require.NoError(t, inserter.DiscardChanges(s.Ctx, os.ErrInvalid))
	require.Equal(t, spilled, f.Store.Files.Size(), "a failed statement frees its own files, and no others")
	require.Equal(t, fmt.Sprint(rows), s.Ask("SELECT COUNT(DISTINCT a) FROM t"))

	// Neighbours in the new index may be in the shares of different cores.
	for _, twin := range []int{0, rows / 4, rows / 2, rows - 2} {
		s.Must("UPDATE t SET b = id", fmt.Sprintf("UPDATE t SET b = %d WHERE id = %d", max(twin-1, 1), twin))
		require.Contains(t, s.Ask("CREATE UNIQUE INDEX b ON t (b)"), fmt.Sprintf("[%d]", max(twin-1, 1)))
	}
	s.Must("UPDATE t SET b = NULL WHERE id > 100", "CREATE UNIQUE INDEX b ON t (b)")
}

func TestTemporaryFilesHaveALimit(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(chunk.Addr{}, createPairs))
	s.Insert("t", 10_000, pair)
	f.Store.EditMemory, f.Store.Files.MaxBytes, f.Store.Files.ErrTooLarge = 4<<10, 50_000, os.ErrInvalid
	require.Contains(t, f.Open(s.MustFlush()).Ask("CREATE INDEX a ON t (a)"), "50000 bytes of temporary files")
	require.Zero(t, f.Store.Files.Size())
}

// Whether a value is in a blob depends on the rest of its row, also when an update has not read it.
func TestKeptValuesAreStoredAsNewOnesAre(t *testing.T) {
	const create = `CREATE TABLE t (id INT PRIMARY KEY, pad VARCHAR(3000), a TEXT, b BLOB, c TEXT, d TEXT,
		size INT AS (LENGTH(c)) STORED, other INT DEFAULT (LENGTH(d)), CHECK (d IS NOT NULL))`
	f := tabletest.New(t)
	empty := f.Commit(chunk.Addr{}, create)
	for _, size := range []int{0, 20, 21, 900, 2046, 2047, 2048, 2049, 2300, 9000} {
		with := func(pad int) chunk.Addr {
			return f.Commit(empty, fmt.Sprintf(`INSERT INTO t (id, pad, a, b, c, d)
				VALUES (1, REPEAT('p', %d), REPEAT('a', %d), REPEAT('b', 1000), 'cc', 'ddd')`, pad, size))
		}
		for _, pads := range [][2]int{{0, 1005}, {1020, 0}, {2500, 1000}, {0, 2500}} {
			update := fmt.Sprintf("UPDATE t SET pad = REPEAT('p', %d), other = DEFAULT", pads[1])
			require.Equal(t, with(pads[1]), f.Commit(with(pads[0]), update), "%d bytes, %v", size, pads)
		}
	}
}

package table_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// declaredByDolt makes an empty table t with a schema that our SQL cannot declare.
func declaredByDolt(f *tabletest.Fixture, create string, change func(*serial.Schema)) chunk.Addr {
	s := f.Open(f.Commit(chunk.Addr{}, create))
	contents, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(f, err)
	message, err := serial.DecodeSchema(contents.Layout.Bytes)
	require.NoError(f, err)
	change(message)
	changed := *contents.Layout
	changed.Bytes = message.Encode()
	changed.Addr = serial.Format{}.Hash(changed.Bytes)
	s.Set("t", table.EmptyContents(&changed))
	defer restart(f)
	return s.MustFlush()
}

func directed(directions ...serial.Direction) func(*serial.Schema) {
	return func(message *serial.Schema) { message.Indexes[0].Directions = directions }
}

var down = serial.Direction{Descending: true, NullsLast: true}

func TestADescendingIndexIsKeptInDoltsOrder(t *testing.T) {
	for want, direction := range map[string]serial.Direction{
		"3 1 2 4": down, "4 3 1 2": {Descending: true}, "2 1 3 4": {NullsLast: true},
	} {
		f := tabletest.New(t)
		s := f.Open(f.Commit(declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY (a))", directed(direction)),
			"INSERT INTO t VALUES (1, 0), (2, -5), (4, NULL)", "INSERT INTO t VALUES (3, 300)"))
		table, err := s.MustTable("t").Current(s.Ctx)
		require.NoError(t, err)
		entries, err := table.Maps[1].Tree(s.Ctx, &s.Storage, table.Index(1))
		require.NoError(t, err)
		var ids []string
		for entry, err := range entries.All(s.Ctx) {
			require.NoError(t, err)
			ids = append(ids, fmt.Sprint(tuple.Int(tuple.Tuple(entry.Key).Field(1))))
		}
		require.Equal(t, want, strings.Join(ids, " "))
	}
}

func TestADescendingIndexAnswersAsAnAscendingOne(t *testing.T) {
	for keys, directions := range map[string][]serial.Direction{
		"KEY (a, b)": {down, {}}, "KEY (b, a)": {{}, down}, "UNIQUE (a, id)": {down, down}, "KEY (b, id)": {down, down},
		"KEY (c, a)": {down, {}}, "KEY (a, c)": {{Descending: true}, {}}, "UNIQUE (c, a, id)": {{}, down, {NullsLast: true}},
		"UNIQUE (c, id)": {{}, down},
	} {
		f, chance := tabletest.New(t), rand.New(rand.NewPCG(1, 2))
		create := "CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(5), c VARCHAR(5) COLLATE utf8mb4_0900_ai_ci, " + keys + ")"
		plain, descending := f.Open(f.Commit(chunk.Addr{}, create)), f.Open(declaredByDolt(f, create, directed(directions...)))
		rows := make([]sql.Row, 900)
		for i := range rows {
			rows[i] = sql.Row{int32(i), chance.Int32N(20) - 10, fmt.Sprint(chance.IntN(20)), fmt.Sprint("k", chance.IntN(20))}
			if i%5 == 0 {
				rows[i][1+chance.IntN(3)] = nil
			}
		}
		for _, s := range []*tabletest.Session{plain, descending} {
			s.Insert("t", len(rows), func(i int) sql.Row { return rows[i] })
		}
		for _, where := range []string{
			"a = 3", "a < 3", "a >= -2", "a IS NULL", "a IS NOT NULL", "a IN (1, -7) AND b > '15'", "a <> 0", "b LIKE '1%'",
			"b = '7' AND a BETWEEN -4 AND 4", "c = 'K3' AND a > 0", "c < 'k12'", "c = 'k5' AND id < 400", "b = '3' AND id > 500",
		} {
			for _, statement := range []string{
				"SELECT * FROM t WHERE % ORDER BY id", "SELECT a FROM t WHERE % ORDER BY a LIMIT 9",
				"SELECT b FROM t WHERE % ORDER BY b DESC LIMIT 9", "SELECT MIN(a), MAX(a), MIN(b) FROM t WHERE %",
				"UPDATE t SET a = -a, b = REVERSE(b) WHERE % AND id MOD 3 = 0", "DELETE FROM t WHERE % AND id MOD 17 = 0",
			} {
				statement = strings.Replace(statement, "%", where, 1)
				require.Equal(t, plain.Ask(statement), descending.Ask(statement), "%s: %s", keys, statement)
			}
		}
		for _, statement := range []string{
			"SELECT COUNT(*) FROM t x JOIN t y ON x.a = y.a AND x.b = y.b", "ALTER TABLE t DROP a", "SELECT id FROM t WHERE b < '2' ORDER BY id",
		} {
			require.Equal(t, plain.Ask(statement), descending.Ask(statement), "%s: %s", keys, statement)
		}
	}
}

func TestADescendingKeyStaysUnique(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, a INT UNIQUE)", directed(down)),
		"INSERT INTO t VALUES (1, 1), (2, 2), (3, NULL), (4, NULL), (5, 5)"))
	require.Contains(t, s.Ask("INSERT INTO t VALUES (6, 2)"), "duplicate")
	require.Contains(t, s.Ask("INSERT INTO t VALUES (6, 6), (7, 6)"), "duplicate")

	s = f.Open(declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_general_ci UNIQUE)", directed(down)))
	require.Empty(t, s.Ask("SELECT * FROM t WHERE name = 'a'"))
	require.Regexp(t, `unique index that descends.*\(name\)`, s.Ask("INSERT INTO t VALUES (1, 'a')"))
}

func TestARowThatANewerDoltSpilledOtherwiseCanBeChanged(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(f.Commit(chunk.Addr{}, "CREATE TABLE t (a TEXT, b TEXT, c TEXT)"))
	// With a in a blob, the row is one byte over its target, which the estimate hides.
	values := sql.Row{strings.Repeat("a", 1500), strings.Repeat("b", 1017), strings.Repeat("c", 1000)}
	contents, err := s.MustTable("t").Writable(s.Ctx)
	require.NoError(t, err)
	w := s.NewWriter("t", contents)
	ours, err := w.Coder.Encode(s.Ctx, values, layout.Row{})
	require.NoError(t, err)
	theirs, err := w.Coder.Spilling(tuple.ExactSpill).Encode(s.Ctx, values, layout.Row{})
	require.NoError(t, err)
	require.Equal(t, []int{1018, 22}, []int{len(ours.Value.Field(2)), len(theirs.Value.Field(2))})
	require.NoError(t, w.InsertEncoded(s.Ctx, table.WithCopies(theirs, 2)))
	contents, err = w.Finish()
	require.NoError(t, err)
	s.Set("t", contents)
	s.Must("UPDATE t SET c = 'c' LIMIT 1", "DELETE FROM t WHERE c <> 'c'")
	require.Equal(t, "1017,c", s.Ask("SELECT LENGTH(b), c FROM t"))
}

func TestATimeKeepsThePrecisionThatDoltDeclared(t *testing.T) {
	for declared, want := range map[string]string{
		"time": "10:00:01", "time(0)": "10:00:01", "time(3)": "10:00:00.568", "time(6)": "10:00:00.567800",
	} {
		f := tabletest.New(t)
		base := declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, a TIME(6))",
			func(message *serial.Schema) { message.Columns[1].SQLType = declared })
		s := f.Open(f.Commit(base, "INSERT INTO t VALUES (1, '10:00:00.5678')", "ALTER TABLE t ADD n INT FIRST"))
		require.Equal(t, "1,"+want, s.Ask("SELECT id, CONCAT(a) FROM t WHERE a = '"+want+"'"), declared)
	}
}

func TestADescendingIndexIsShownAsSuch(t *testing.T) {
	f := tabletest.New(t)
	s := f.Open(declaredByDolt(f, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, KEY ab (a, b))", directed(serial.Direction{}, down)))
	require.Contains(t, s.Ask("SHOW CREATE TABLE t"), "KEY `ab` (`a`,`b` DESC)")
	require.Regexp(t, `1,a,A,.*2,b,D,`, s.Ask("SHOW INDEX FROM t"))

	statistics := show.NewStatistics().(sql.CatalogTable).AssignCatalog(s.Engine.Analyzer.Catalog)
	partitions, err := statistics.Partitions(s.Ctx)
	require.NoError(t, err)
	rows, err := sql.RowIterToRows(s.Ctx, sql.NewTableRowIter(s.Ctx, statistics, partitions))
	require.NoError(t, err)
	require.Regexp(t, `1 a A .*2 b D `, fmt.Sprint(rows))
}

func TestAKeyThatIsDeclaredAsDescendingIsAscending(t *testing.T) {
	f := tabletest.New(t)
	shown := f.Open(f.Commit(chunk.Addr{}, "CREATE TABLE t (id INT, a INT, PRIMARY KEY (id DESC), KEY k (a DESC))")).Ask("SHOW CREATE TABLE t")
	require.Contains(t, shown, "PRIMARY KEY (`id`)")
	require.Contains(t, shown, "KEY `k` (`a`)")
}

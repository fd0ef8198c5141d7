package engine

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"
)

const nodesTable = `CREATE TABLE nodes (id BIGINT PRIMARY KEY, version INT NOT NULL, changeset BIGINT NOT NULL,
	tags JSON NOT NULL, geom POINT NOT NULL SRID 4326, note VARCHAR(200), SPATIAL KEY (geom), KEY (changeset))`

func joinIDs(ids []int, separator string, text func(id int) string) string {
	parts := make([]string, len(ids))
	for i, id := range ids {
		parts[i] = text(id)
	}
	return strings.Join(parts, separator)
}

func placeOf(id, version int) string {
	return fmt.Sprintf("ST_GeomFromText('POINT(52.%07d 13.%07d)', 4326)", id*7+version, id*13+version)
}

func insertNodes(ids []int, version int) string {
	return "INSERT INTO nodes (id, version, changeset, tags, geom) VALUES " + joinIDs(ids, ",", func(id int) string {
		return fmt.Sprintf(`(%d, %d, %[2]d, '{"name": "%[1]d Street", "highway": "crossing"}', %[3]s)`,
			id, version, placeOf(id, version))
	})
}

func amongIDs(ids []int) string {
	return " WHERE id IN (" + joinIDs(ids, ",", func(id int) string { return fmt.Sprint(id) }) + ")"
}

// edits are the statements of which changesets are made, and the query that reads them back.
var edits = []struct {
	name string
	// A transaction has so many statements, each of so many rows.
	statements, rows int
	statement        func(ids []int, version int) string
}{
	{"insert", 1, 1000, func(ids []int, version int) string {
		for i := range ids {
			ids[i] = 500_000 + i
		}
		return insertNodes(ids, version)
	}},
	{"upsert", 1, 3000, func(ids []int, version int) string {
		return insertNodes(ids, version) + " ON DUPLICATE KEY UPDATE version = version + 1, " +
			"changeset = VALUES(changeset), tags = VALUES(tags), geom = VALUES(geom)"
	}},
	{"replace", 1, 1000, func(ids []int, version int) string {
		return "REPLACE" + strings.TrimPrefix(insertNodes(ids, version), "INSERT")
	}},
	{"update", 1, 1000, func(ids []int, version int) string {
		return fmt.Sprintf("UPDATE nodes SET changeset = id * 7 + %d, note = CONCAT(id, ' moved')", version) + amongIDs(ids)
	}},
	{"update-each", 1000, 1, func(ids []int, version int) string {
		return fmt.Sprintf(`UPDATE nodes SET version = version + 1, changeset = %d, tags = '{"name": "Lane"}', geom = %s `+
			"WHERE id = %d", version, placeOf(ids[0], version), ids[0])
	}},
	{"shift", 1, 1000, func(ids []int, _ int) string {
		return "UPDATE nodes SET geom = ST_SRID(POINT(ST_Longitude(geom) + 0.001, ST_Latitude(geom)), 4326)" + amongIDs(ids)
	}},
	{"delete", 1, 1000, func(ids []int, _ int) string { return "DELETE FROM nodes" + amongIDs(ids) }},
}

// BenchmarkEdits times a transaction's statements without its commit, on rows that lie scattered among 100,000.
func BenchmarkEdits(b *testing.B) {
	const stored = 100_000
	im, random := newImporter(b), rand.New(rand.NewPCG(1, 1))
	im.must(nodesTable, insertNodes(random.Perm(stored), 1))
	transaction := func(statements, rows int, statement func([]int, int) string) func(*testing.B) {
		queries, ids := []string{"BEGIN"}, random.Perm(stored)
		for i := range statements {
			queries = append(queries, statement(ids[i*rows:][:rows], 2))
		}
		queries = append(queries, "ROLLBACK")
		return func(b *testing.B) {
			for b.Loop() {
				for _, query := range queries {
					parsed, _, err := im.Parse(query, false)
					if err == nil {
						_, err = im.Run(b.Context(), parsed, nil, func(*sqltypes.Result) error { return nil })
					}
					if err != nil {
						require.NoError(b, err)
					}
				}
			}
		}
	}
	for _, way := range []string{"planned", "recipe"} {
		im.plansEveryWrite = way == "planned"
		for _, edit := range edits {
			b.Run(way+"/"+edit.name, transaction(edit.statements, edit.rows, edit.statement))
		}
	}
	b.Run("other/case", transaction(1, 1000, func(ids []int, version int) string {
		return "UPDATE nodes SET geom = CASE id " + joinIDs(ids, " ", func(id int) string {
			return fmt.Sprint("WHEN ", id, " THEN ", placeOf(id, version))
		}) + " END" + amongIDs(ids)
	}))
	b.Run("other/read", transaction(1, 1000, func(ids []int, _ int) string {
		return "SELECT id, version, changeset, tags, ST_AsText(geom) FROM nodes" + amongIDs(ids) + " ORDER BY id"
	}))
}

func TestLongCasesChooseAsShortOnesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	keys := []string{"0", "1", "2", "3", "-1", "200", "70000", "4294967295", "9007199254740991"}
	for range 60 {
		im, kind := newImporter(t), oneOf(random, columnKinds...)
		im.must(fmt.Sprintf("CREATE TABLE t (id INT PRIMARY KEY, k %s, v %s)",
			oneOf(random, "INT", "BIGINT", "BIGINT UNSIGNED", "TINYINT UNSIGNED"), kind[0]))
		for id, key := range append([]string{"NULL", "18446744073709551615", "9007199254740993"}, keys...) {
			im.must(fmt.Sprintf("INSERT IGNORE INTO t (id, k) VALUES (%d, %s)", id, key))
		}
		form := oneOf(random, []string{"CASE KEY", " WHEN %s THEN %s"}, []string{"CASE", " WHEN (KEY = %s) THEN %s"})
		choice := form[0]
		for range 10 {
			choice += fmt.Sprintf(form[1], oneOf(random, keys...), oneOf(random, kind[1:]...))
		}
		choice += oneOf(random, " END", " ELSE v END")
		outcome := func(key string) string {
			im.now = 0
			return im.ask("BEGIN", nil) + im.ask("UPDATE t SET v = "+strings.ReplaceAll(choice, "KEY", key), nil) +
				im.ask("SELECT * FROM t", nil) + im.ask("ROLLBACK", nil)
		}
		require.Equal(t, outcome("COALESCE(k)"), outcome("k"), choice)
	}
}

func TestAListOfKeysIsReadInOrderWithoutASort(t *testing.T) {
	im := newImporter(t)
	ids := rand.New(rand.NewPCG(1, 1)).Perm(400)
	im.must(nodesTable, insertNodes(ids, 1), "UPDATE nodes SET changeset = 399 - id")
	for _, listed := range [][]int{ids[:3], ids[:300]} {
		query := "SELECT id, tags FROM nodes" + amongIDs(listed) + " ORDER BY "
		require.NotContains(t, im.ask("EXPLAIN PLAN "+query+"id", nil), "Sort")
		for order, sorted := range map[string]string{"id": "id + 0", "id DESC": "-id", "changeset": "-id"} {
			require.Equal(t, im.ask(query+sorted, nil), im.ask(query+order, nil), order)
		}
	}
}

func TestLongListsOfKeysFindWhatAScanDoes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16)) // so that some are idle
	im, random := newImporter(t), rand.New(rand.NewPCG(1, 1))
	ids := random.Perm(3000)
	im.must(nodesTable, insertNodes(ids[:2500], 1), "UPDATE nodes SET changeset = IF(id < 1000, FLOOR(SQRT(id)), id DIV 3)",
		"CREATE TABLE copies (id INT, changeset INT, KEY (id), KEY (changeset))",
		"INSERT INTO copies SELECT id DIV 2, changeset FROM nodes", "BEGIN", "DELETE FROM nodes"+amongIDs(ids[:200]))
	for _, count := range []int{32, 33, 1030, 2100} {
		list := " IN (" + joinIDs(random.Perm(3000)[:count], ",", strconv.Itoa) + ") "
		for _, query := range []string{
			"SELECT id, tags FROM nodes WHERE id%s ORDER BY id DESC",
			"SELECT id, tags FROM nodes WHERE changeset%s AND version = 1 ORDER BY changeset, id",
			"SELECT changeset FROM nodes WHERE changeset%s ORDER BY changeset DESC LIMIT 900",
			"SELECT * FROM copies WHERE changeset%s ORDER BY changeset, id",
		} {
			want := im.ask(fmt.Sprintf(query, " + 0"+list), nil)
			require.Contains(t, want, "INT")
			require.Equal(t, want, im.ask(fmt.Sprintf(query, list), nil), query)
		}
	}
}

// BenchmarkChangeset times the statements of a long transaction, whose rows lie in runs among 100,000.
func BenchmarkChangeset(b *testing.B) {
	const stored, rows, run = 100_000, 500, 20
	im, random := newImporter(b), rand.New(rand.NewPCG(1, 1))
	im.must(nodesTable, insertNodes(random.Perm(stored), 1))
	starts := random.Perm(stored / run)
	for _, edit := range edits {
		if edit.statements > 1 {
			continue
		}
		b.Run(edit.name, func(b *testing.B) {
			var queries []string
			for some := range slices.Chunk(starts[:40*rows/run], rows/run) {
				ids := make([]int, rows)
				for i := range ids {
					ids[i] = some[i/run]*run + i%run
				}
				queries = append(queries, edit.statement(ids, 2))
			}
			for i := 0; b.Loop(); i++ {
				im.must("BEGIN", queries[i%len(queries)], "ROLLBACK")
			}
		})
	}
}

func TestAByteOutsideASCIIIsFoundAnywhere(t *testing.T) {
	for length := range 20 {
		text := []byte(strings.Repeat("\x7f", length))
		require.True(t, isASCII(text))
		for i := range text {
			text[i] = 0x80
			require.False(t, isASCII(string(text)), "%q", text)
			text[i] = 0x7f
		}
	}
}

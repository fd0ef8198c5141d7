package server

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// countingNode counts the chunks that transactions read and stage. They must end in ROLLBACK.
type countingNode struct {
	repo.Node
	chunks *atomic.Int64
}

type countingView struct {
	repo.View
	chunks *atomic.Int64
}

type countingStage struct {
	repo.Stage
	chunks *atomic.Int64
}

func (n countingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return countingView{view, n.chunks}, err
}

func (n countingNode) NewStage() (repo.Stage, error) {
	stage, err := n.Node.NewStage()
	return countingStage{stage, n.chunks}, err
}

func (v countingView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	v.chunks.Add(1)
	return v.View.Get(ctx, addr)
}

func (s countingStage) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	s.chunks.Add(1)
	return s.Stage.Get(ctx, addr)
}

func (s countingStage) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	s.chunks.Add(1)
	return s.Stage.Put(ctx, data)
}

func (s countingStage) PutChunk(ctx context.Context, c chunk.Chunk) error {
	s.chunks.Add(1)
	return s.Stage.PutChunk(ctx, c)
}

// meter runs statements on a server that caches nothing.
type meter struct {
	testClient
	chunks *atomic.Int64
}

func newMeter(t *testing.T, setup ...string) meter {
	node, chunks := newNode(t), new(atomic.Int64)
	c := serve(t, Options{Node: node}).connect("")
	c.must("CREATE DATABASE db", "USE db")
	c.must(setup...)
	return meter{serve(t, Options{Node: countingNode{node, chunks}, CacheBytes: 1}).connect("db"), chunks}
}

// measure gives the chunks that a write touches and the answer to a question afterwards, and undoes the write.
func (m meter) measure(question, write string, args ...any) (chunks int64, answer string) {
	m.must("BEGIN")
	defer m.must("ROLLBACK")
	before := m.chunks.Load()
	if answer = m.ask(write, args...); answer != "" {
		return 0, answer
	}
	return m.chunks.Load() - before, m.ask(question)
}

// spelledOut puts the arguments into the text of a statement.
func spelledOut(statement string, args []any) string {
	for _, arg := range args {
		literal := fmt.Sprint(arg)
		if _, isText := arg.(string); isText {
			literal = "'" + literal + "'"
		}
		statement = strings.Replace(statement, "?", literal, 1)
	}
	return statement
}

func TestWritesSearchTheIndexesThatReadsDo(t *testing.T) {
	t.Run("from the first use", func(t *testing.T) { requireWritesSearch(t, newIndexedMeter(t, "utf8mb4_general_ci")) })
	// With a key under a Unicode collation, a node compares each index with the rows when it first uses that.
	t.Run("once the indexes are compared with the rows", func(t *testing.T) {
		const oneScanAndOneIndex = 750
		m := newIndexedMeter(t, "utf8mb4_0900_ai_ci")
		for _, search := range []string{
			"a = 1", "name = 'n'", "word = 'w'", "at = '2020-01-02'", "price = 1", "ST_Intersects(p, POINT(5, 5))",
		} {
			chunks, answer := m.measure("SELECT 1", "UPDATE t SET v = 1 WHERE "+search)
			assert.Equal(t, "1", answer, search)
			assert.Less(t, chunks, int64(oneScanAndOneIndex), search)
		}
		requireWritesSearch(t, m)
	})
}

func newIndexedMeter(t *testing.T, collation string) meter {
	return newMeter(t, "SET cte_max_recursion_depth = 10000",
		`CREATE TABLE t (id INT PRIMARY KEY, v INT, a INT, b INT, name VARCHAR(20),
			word VARCHAR(20) COLLATE `+collation+`,
			at DATETIME, price DECIMAL(9,2), p POINT NOT NULL SRID 0, pad VARCHAR(500),
			UNIQUE (a, b), KEY (name), KEY (word), KEY (at), KEY (price), SPATIAL KEY (p))`,
		`INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
			SELECT i, 0, i DIV 4, i % 4, CONCAT('n', i, 'x'), CONCAT('Wé', i, 'x'),
			TIMESTAMP('2020-01-01') + INTERVAL i DAY,
			i / 4, POINT(i, i), REPEAT('.', 500) FROM n`,
		"CREATE TABLE few (id INT PRIMARY KEY, ref INT)", "INSERT INTO few VALUES (1, 10), (2, 20)")
}

func requireWritesSearch(t *testing.T, m meter) {
	const (
		// A scan reads over 400 chunks.
		mostChunks = 120
		// The sum of the ids that a write has marked or removed.
		touched = "SELECT 8002000 - SUM(id) FROM t WHERE v = 0"
	)
	check := func(want int, write string, args ...any) {
		for _, args := range [][]any{args, nil} {
			chunks, got := m.measure(touched, write, args...)
			assert.Equal(t, fmt.Sprint(want), got, write)
			assert.Less(t, chunks, int64(mostChunks), write)
			write = spelledOut(write, args)
		}
	}
	for _, c := range []struct {
		clause string
		args   []any
		want   int
	}{
		{"WHERE id = ?", []any{7}, 7},
		{"WHERE id = ?", []any{"7"}, 7},
		{"WHERE ? = t.id AND v = ?", []any{7, 0}, 7},
		{"WHERE (((`t`.`id` = ?))) LIMIT 1", []any{7}, 7},
		{"WHERE 1 = 1 AND id <=> ?", []any{7}, 7},
		{"WHERE 1 = 0 OR id = ?", []any{7}, 7},
		{"WHERE 1 = ?", []any{0}, 0},
		{"WHERE id = ? + 1", []any{6}, 7},
		{"WHERE id = CAST(? AS SIGNED)", []any{"7"}, 7},
		{"WHERE id BETWEEN ? AND ?", []any{10, 12}, 33},
		{"WHERE id NOT BETWEEN ? AND ?", []any{3, 3999}, 4003},
		{"WHERE NOT (id > ?)", []any{3}, 6},
		{"WHERE NOT (id < ? OR id > ?)", []any{10, 12}, 33},
		{"WHERE id IN (?, ?, NULL)", []any{1, 3000}, 3001},
		{"WHERE id IN (?, ?)", []any{"1", "3000"}, 3001},
		{"WHERE id = ? OR id BETWEEN ? AND ?", []any{1, 5, 6}, 12},
		{"WHERE (a, b) = (?, ?)", []any{2, 1}, 9},
		{"WHERE (a, b) IN ((?, ?), (?, ?))", []any{2, 1, 500, 0}, 2009},
		{"WHERE (a = ? AND b = ?) OR (a = ? AND b = ?)", []any{2, 1, 500, 0}, 2009},
		{"WHERE (a, b) > (?, ?)", []any{999, 2}, 7999},
		{"WHERE a = ? AND b BETWEEN ? AND ?", []any{2, 1, 2}, 19},
		{"WHERE a IS NULL OR a = ?", []any{1000}, 4000},
		{"WHERE name LIKE ?", []any{"n400%"}, 4400},
		{"WHERE name LIKE ?", []any{"n400x"}, 400},
		{"WHERE name LIKE CONCAT(?, '%')", []any{"n400"}, 4400},
		{"WHERE word = ?", []any{"we400X"}, 400},
		{"WHERE word IN (?, ?)", []any{"we400X", "WE1x"}, 401},
		{"WHERE word LIKE ?", []any{"we400%"}, 4400},
		{"WHERE at BETWEEN ? AND ?", []any{"2020-01-02", "2020-01-03 12:00:00"}, 3},
		{"WHERE at < ? + INTERVAL 2 DAY", []any{"2020-01-02"}, 3},
		{"WHERE at < NOW() - INTERVAL ? YEAR", []any{900}, 0},
		{"WHERE price BETWEEN ? AND ?", []any{0.251, 0.75}, 5},
		{"WHERE ST_Within(p, ST_GeomFromText(?))", []any{"POLYGON((4 4,7 4,7 7,4 7,4 4))"}, 11},
		{"WHERE ST_Intersects(p, POINT(?, ?))", []any{5, 5}, 5},
		{"ORDER BY id LIMIT ?", []any{3}, 6},
		{"ORDER BY id DESC LIMIT ?", []any{1}, 4000},
		{"ORDER BY at DESC LIMIT ?", []any{2}, 7999},
		{"WHERE id > ? ORDER BY id LIMIT 2", []any{10}, 23},
		{"WHERE v = ? ORDER BY at LIMIT 2", []any{0}, 3},
		{"WHERE at > ? ORDER BY at LIMIT 2", []any{"2020-01-02"}, 5},
		{"WHERE a > ? ORDER BY a DESC, b DESC LIMIT 2", []any{5}, 7999},
		{"WHERE id > ? LIMIT 2", []any{10}, 23},
		{"WHERE id = (SELECT ref FROM few WHERE id = ?)", []any{2}, 20},
		{"WHERE id IN (SELECT ref FROM few WHERE id > ?)", []any{0}, 30},
		{"WHERE id IN (SELECT ref FROM few) ORDER BY id DESC LIMIT ?", []any{1}, 20},
		{"WHERE (a, b) IN (SELECT ref, id FROM few WHERE id > ?)", []any{0}, 123},
		{"WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY id LIMIT ?) AS batch)", []any{3}, 6},
		{"WHERE EXISTS (SELECT 1 FROM few WHERE few.ref = t.id AND few.id > ?)", []any{0}, 30},
		{"WHERE id BETWEEN ? AND 12 AND NOT EXISTS (SELECT 1 FROM few WHERE few.ref = t.id)", []any{10}, 23},
	} {
		check(c.want, "UPDATE t SET v = 1 "+c.clause, c.args...)
		check(c.want, "DELETE FROM t "+c.clause, c.args...)
	}
	check(33, "UPDATE t AS x SET x.v = 1 WHERE x.id BETWEEN ? AND ?", 10, 12)
	check(3, "UPDATE db.t AS x SET x.v = 1 ORDER BY x.at LIMIT ?", 2)
	check(33, "DELETE x FROM t AS x WHERE x.id BETWEEN ? AND ?", 10, 12)
	check(30, "UPDATE t JOIN few ON t.id = few.ref SET v = ?", 1)
	check(20, "UPDATE few, t SET v = 1 WHERE t.id = few.ref AND few.id = ?", 2)
	check(23, "UPDATE t LEFT JOIN few ON t.id = few.ref SET v = 1 WHERE t.id BETWEEN ? AND 12 AND few.id IS NULL", 10)
	check(12, "UPDATE t JOIN (SELECT ? AS id UNION ALL SELECT ?) AS given USING (id) SET v = 1", 5, 7)
	check(12, "UPDATE t SET v = CASE WHEN id = ? THEN 1 ELSE 2 END WHERE id IN (?, 7)", 5, 5)
	check(30, "DELETE t FROM t JOIN few ON t.id = few.ref WHERE few.id > ?", 0)
	check(30, "DELETE FROM t USING t, few WHERE t.id = few.ref AND few.id > ?", 0)
	check(30, "WITH c AS (SELECT ref FROM few) UPDATE t SET v = ? WHERE id IN (SELECT ref FROM c)", 1)
	check(7, "INSERT INTO t (id, p) VALUES (?, POINT(0, 0)) ON DUPLICATE KEY UPDATE v = 1", 7)
	check(7, "REPLACE INTO t (id, p) VALUES (?, POINT(0, 0))", 7)
	check(33, "REPLACE INTO t (id, p) SELECT id, p FROM t WHERE id BETWEEN ? AND ?", 10, 12)
	check(0, "INSERT INTO few SELECT 3, 3 WHERE NOT EXISTS (SELECT 1 FROM t WHERE name = ?)", "n1x")
	check(0, "UPDATE few SET ref = (SELECT a FROM t WHERE t.id = few.ref) WHERE id = ?", 1)
}

func TestWritesLeaveAloneTheBlobsThatTheyDoNotMention(t *testing.T) {
	const (
		// Each large value has 500 chunks.
		mostChunks = 60
		lengths    = "SELECT n, LENGTH(b), LENGTH(s), JSON_LENGTH(j) FROM t"
	)
	m := newMeter(t,
		"CREATE TABLE t (id INT PRIMARY KEY, n INT, b LONGBLOB NOT NULL, s LONGTEXT, j JSON, KEY (s(9)), KEY (n))",
		"INSERT INTO t VALUES (1, 0, REPEAT('b', 2e6), REPEAT('s', 2e6), JSON_ARRAY(REPEAT('j', 2e6), 1))")
	for write, want := range map[string]string{
		"UPDATE t SET n = 1 WHERE id = 1":                               "1,2000000,2000000,2",
		"UPDATE t AS x SET x.n = n + 2 WHERE n < 5 ORDER BY -n LIMIT 1": "2,2000000,2000000,2",
		"UPDATE IGNORE t SET n = (SELECT 3)":                            "3,2000000,2000000,2",
	} {
		chunks, got := m.measure(lengths, write)
		assert.Equal(t, want, got, write)
		assert.Less(t, chunks, int64(mostChunks), write)
	}
	for write, want := range map[string]string{
		"UPDATE t SET s = NULL":                                     "0,2000000,NULL,2",
		"UPDATE t SET n = LENGTH(b), id = 2":                        "2000000,2000000,2000000,2",
		"UPDATE t SET n = (SELECT LENGTH(t.s) FROM (SELECT 1) one)": "2000000,2000000,2000000,2",
		"UPDATE t SET n = 1 WHERE j IS NULL":                        "0,2000000,2000000,2",
		"DELETE FROM t WHERE s IS NULL":                             "0,2000000,2000000,2",
		"DELETE FROM t WHERE id = 1":                                "",
		"INSERT INTO t VALUES (1, 1, '', '', NULL) ON DUPLICATE KEY UPDATE n = 7, s = VALUES(s)": "7,2000000,0,2",
	} {
		_, got := m.measure(lengths, write)
		assert.Equal(t, want, got, write)
	}
}

func TestAUniqueKeyOnAComputedTextWithOneSpellingIsSought(t *testing.T) {
	const mostChunks = 40 // a scan reads over 70
	for _, key := range []string{
		"(SHA2(url, 256))", "url, (SHA1(url))", "url, (IF(gone IS NULL, 'x', NULL))", "url(150), (IF(gone IS NULL, 'x', NULL))",
		"url, (CASE WHEN gone IS NULL THEN 'live' END)", "url, (IFNULL(gone, '1970-01-01'))", "url, (COALESCE(gone, ''))",
		"url, (DATE_FORMAT(made, '%Y-%m'))",
	} {
		m := newMeter(t, "SET cte_max_recursion_depth = 10000",
			"CREATE TABLE t (id INT PRIMARY KEY, url VARCHAR(200), gone DATETIME, made DATE DEFAULT '2020-01-01', UNIQUE ("+key+
				")) COLLATE utf8mb4_general_ci",
			`INSERT INTO t (id, url) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
				SELECT i, RPAD(i, 80, 'u') FROM n`)
		chunks, count := m.measure("SELECT COUNT(*) FROM t", "INSERT INTO t (id, url) VALUES (0, 'new')")
		assert.Equal(t, "4001", count, key)
		assert.Less(t, chunks, int64(mostChunks), key)
		m.refused("INSERT INTO t (id, url) VALUES (0, RPAD(7, 80, 'u'))", 1062, "")
		if strings.Contains(key, "gone") {
			m.refused("INSERT INTO t (id, url) VALUES (0, CONCAT(RPAD(7, 80, 'U'), ' '))", 1062, "")
		}
	}
}

package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// walked is a node with size of everything that a query can walk over.
type walked struct {
	node repo.Node
	c    testClient
	// texts fills in the queries.
	texts *strings.Replacer
}

func newWalked(t *testing.T, size int) walked {
	node := newNode(t)
	c := serve(t, Options{Node: node}).connect("")
	rows := 40 * size
	fillPlaces(c, rows)
	c.must("CALL dolt_tag('filled')")
	var keys, kinds, hashes []string
	for i := range size {
		keys, kinds = append(keys, fmt.Sprint(i*40)), append(kinds, fmt.Sprint(i*40+1))
		c.must(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, c%[1]d INT)", i))
	}
	c.must("CREATE INDEX other ON p (other)", "CALL dolt_tag('defined')")
	for i := range size {
		c.must("BEGIN", fmt.Sprintf("UPDATE p SET name = 'edited' WHERE id = %d", i*40+1),
			fmt.Sprintf("INSERT INTO notes VALUES (%d, REPEAT(MD5(%[1]d), 300))", i),
			fmt.Sprintf("INSERT INTO t%d VALUES (1, 1)", i), "COMMIT")
		hashes = append(hashes, "'"+c.ask("SELECT HASHOF('main')")+"'")
		c.must(fmt.Sprintf("CALL dolt_branch('b%03d')", i), fmt.Sprintf("CALL dolt_tag('v%03d')", i))
		for range 2 {
			c.must(fmt.Sprintf("UPDATE `db/b%03d`.p SET kind = kind + 1 WHERE id = %[1]d", i))
		}
		c.must(fmt.Sprintf("CREATE DATABASE d%d", i), fmt.Sprintf("CREATE TABLE d%d.t (c%[1]d INT PRIMARY KEY)", i))
	}
	return walked{node, c, strings.NewReplacer(
		"$size", fmt.Sprint(size), "$keys", strings.Join(keys, ","), "$others", strings.Join(kinds, ","),
		"$hashes", strings.Join(hashes, ","),
		"$inner", c.ask(fmt.Sprintf("SELECT HASHOF('b%03d~1')", size-1)),
	)}
}

// roundTrips asks a node that has no chunks, and checks its answer against that of one which has all.
func (w walked) roundTrips(t *testing.T, query string) int {
	query = w.texts.Replace(query)
	want := w.c.ask(query)
	require.NotRegexp(t, "^error", want, query)
	far, server := serveFar(t, w.node, nil)
	require.Equal(t, want, server.connect("db").ask(query), query)
	return far.RoundTrips()
}

// A loop that waits for each item takes hundreds of round trips more at the larger size. One that prefetches takes a
// few more, for one more window and one more level of its trees.
func TestNoColdWalkWaitsForEachItem(t *testing.T) {
	small, large := newWalked(t, 30), newWalked(t, 300)
	const most = 36 // 3 s at 80 ms
	for _, query := range []string{
		"SELECT * FROM dolt_branches",
		"SELECT * FROM dolt_branches ORDER BY name DESC",
		"SELECT name FROM dolt_branches WHERE latest_commit_message LIKE '%x%'",
		"SELECT * FROM dolt_tags",
		"SELECT commit_hash FROM dolt_log",
		"SELECT commit_hash FROM dolt_log('defined..main')",
		"SELECT commit_hash FROM dolt_log('b000...main')",
		"SELECT commit_hash, refs FROM dolt_log('--all', '--decorate', 'short')",
		"SELECT commit_hash FROM dolt_log('--tables', 'p')",
		"SELECT dolt_merge_base('b000', 'main')",
		"SELECT HASHOF('main~$size')",
		"SELECT COUNT(*) FROM p AS OF '$inner'",
		"SELECT commit_hash, table_name FROM dolt_diff",
		"SELECT name, commit_hash FROM dolt_history_p WHERE id = 1",
		"SELECT name FROM dolt_history_p WHERE id = 1 AND commit_hash IN ($hashes)",
		"SELECT to_id, to_commit FROM dolt_diff_p WHERE to_id BETWEEN 1 AND 100",
		"SELECT MD5(to_body) FROM dolt_diff_notes",
		"SELECT commit FROM dolt_blame_p WHERE id = 1",
		"SELECT commit FROM dolt_blame_notes",
		"SELECT to_id FROM dolt_diff('filled', 'main', 'p')",
		"SELECT MD5(to_body) FROM dolt_diff('filled', 'main', 'notes')",
		"SELECT to_id FROM dolt_commit_diff_p WHERE from_commit = 'filled' AND to_commit = 'main' AND to_id > 5",
		"SELECT * FROM dolt_diff_stat('defined', 'main')",
		"SELECT * FROM dolt_diff_summary('filled', 'main')",
		"SHOW DATABASES",
		"SHOW FULL TABLES",
		"SHOW TABLE STATUS",
		"SELECT * FROM information_schema.schemata",
		"SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 'p'",
		"SELECT table_name, table_rows FROM information_schema.tables ORDER BY 1, 2",
		"SELECT COUNT(*) FROM information_schema.statistics",
		"SELECT COUNT(*) FROM information_schema.key_column_usage",
		"SELECT COUNT(*) FROM information_schema.table_constraints",
		"SELECT COUNT(*) FROM information_schema.referential_constraints",
		"SELECT COUNT(*) FROM information_schema.views",
		"SELECT COUNT(*) FROM information_schema.triggers",
		"SELECT COUNT(*) FROM information_schema.routines",
		"SELECT name FROM p WHERE id IN ($keys)",
		"SELECT name FROM p WHERE other IN ($others)",
		"SELECT SUM(CRC32(b.name)) FROM notes a JOIN p b ON b.id = a.id * 40",
		"SELECT SUM(CRC32(b.name)) FROM notes a JOIN p b ON b.other = a.id * 40",
		"SELECT SUM((SELECT CRC32(name) FROM p WHERE p.id = a.other)) FROM p a WHERE a.id < $size",
	} {
		few, many := small.roundTrips(t, query), large.roundTrips(t, query)
		t.Logf("%3d %3d round trips: %s", few, many, query)
		assert.LessOrEqual(t, many, most, query)
	}
	opening := large.roundTrips(t, "SELECT name FROM dolt_branches WHERE name = 'none'")
	for _, query := range []string{
		"SELECT name, hash FROM dolt_branches",
		"SELECT COUNT(*) FROM dolt_branches",
		"SELECT b.hash FROM dolt_branches b WHERE b.name LIKE '%1%' ORDER BY b.name DESC",
		"SELECT tag_name FROM dolt_tags",
	} {
		assert.Equal(t, opening, large.roundTrips(t, query), "names and hashes need no chunk: %s", query)
	}
}

func TestAStaleNodePrefetchesACommitThatIsReadByHash(t *testing.T) {
	whole, age := newNode(t), new(atomic.Int64)
	c := serve(t, Options{Node: whole}).connect("")
	fillPlaces(c, 5000)
	query := fmt.Sprintf("SELECT SUM(CRC32(name)) FROM `db/%s`.p", c.ask("SELECT HASHOF('main')"))
	age.Store(int64(time.Hour))
	far, server := serveFar(t, agingNode{whole, age}, nil)
	server.connect("").expect(query, c.ask(query))
	assert.LessOrEqual(t, far.RoundTrips(), 15)
}

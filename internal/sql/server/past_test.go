package server

import (
	"database/sql"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

var recordPast = flag.Bool("record-past", false, "ask Dolt for the answers in testdata/past.answers")

func withPast(t *testing.T) testClient {
	c := serveStore(t, "testdata/past").withTable()
	c.must("USE atlas")
	return c
}

// labelled gives the names of a result's columns, and its rows in sorted order.
func (c testClient) labelled(query string) string {
	rows, err := c.QueryContext(c.t.Context(), query)
	if err != nil {
		return describe(err)
	}
	columns, _ := rows.Columns()
	_, _ = rows.Close(), rows.Err()
	lines := strings.Split(c.ask(query), "; ")
	slices.Sort(lines)
	return strings.TrimSpace(strings.Join(columns, ",") + ": " + strings.Join(lines, "; "))
}

// past.answers has each query on a line, and Dolt's answer on the next, after a tab.
func TestHistoryReadsAsInDolt(t *testing.T) {
	const file = "testdata/past.answers"
	if *recordPast {
		recordAnswers(t, file)
	}
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	c := withPast(t)
	for pair := range slices.Chunk(strings.Split(strings.TrimSpace(string(text)), "\n"), 2) {
		assert.Equal(t, pair[1][1:], c.labelled(pair[0]), pair[0])
	}
}

func recordAnswers(t *testing.T, file string) {
	store := t.TempDir()
	require.NoError(t, os.CopyFS(store, os.DirFS("testdata/past")))
	dolt := dolttest.NewDolt(t)
	dolt.Run("backup", "restore", "file://"+filepath.ToSlash(store), "atlas")
	conn, err := dolt.In("atlas").Serve().Conn(t.Context())
	require.NoError(t, err)
	defer func(conn *sql.Conn) { _ = conn.Close() }(conn)
	c := testClient{Conn: conn, t: t}
	c.must("USE atlas")
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	var recorded strings.Builder
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "\t") {
			recorded.WriteString(line + "\t" + c.labelled(line) + "\n")
		}
	}
	require.NoError(t, os.WriteFile(file, []byte(recorded.String()), 0o600))
}

// Dolt leaves out or repeats rows in each of these.
func TestHistoryIsComplete(t *testing.T) {
	c := withPast(t)
	c.expect("SELECT to_id FROM dolt_diff_t WHERE to_commit = HASHOF('early')", "4")
	c.expect("SELECT COUNT(*) FROM dolt_diff_t WHERE CONCAT(to_commit) = HASHOF('early')", "1")
	c.expect("SELECT from_b FROM dolt_diff('v1', 'main', 'bag') ORDER BY 1", "x; x; y")
	c.expect("SELECT rows_added, rows_deleted FROM dolt_diff_stat('v1', 'main', 'rekeyed')", "2,1")
	c.expect("SELECT b, message FROM dolt_blame_rekeyed", "2,reshape; 4,rename")
	c.expect("SELECT id FROM docs WHERE MATCH (title, body) AGAINST ('river maps north')", "1")
	c.expect("SELECT d.id FROM docs d WHERE MATCH (title, body) AGAINST ('river road lake') AND title LIKE 'Ro%'", "2")
	c.expect("SELECT id FROM t WHERE id IN (SELECT id FROM docs WHERE MATCH (title, body) AGAINST ('rail tracks'))",
		"3")
	c.expect("SELECT id FROM docs WHERE NOT MATCH (title, body) AGAINST (?) ORDER BY id DESC", "3; 2", "river")
	c.expect("SELECT id FROM docs WHERE MATCH (title, body) AGAINST ('river Rail') ORDER BY id DESC", "3; 1")
	c.expect("SELECT MAX(id) FROM docs WHERE MATCH (title, body) AGAINST ('river road')", "2")
	c.expect("SELECT t.id FROM t LEFT JOIN docs d ON d.id = t.id WHERE MATCH (d.title, d.body) AGAINST ('Rail')", "3")
}

func TestConditionsOnKeysChangeNoAnswer(t *testing.T) {
	c := withPast(t)
	firsts := []string{"Z = 1", "Z IN (2, 0)", "Z > 0", "1 >= Z", "Z = '1'", "Z < 0.5", "Z > -9999999999", "Z = NULL"}
	prefixes := map[string]string{"dolt_diff_tiles": "to_", "dolt_history_tiles": "", "dolt_blame_tiles": ""}
	for _, z := range firsts {
		for _, x := range []string{
			"X = 7", "X >= 299", "X < 1", "X BETWEEN 106 AND 208", "(X = 0 OR Z = 2)", "X <> 3",
		} {
			for source, prefix := range prefixes {
				query := "SELECT COUNT(*), SUM(Z * 1000 + X) FROM " + source + " WHERE " + z + " AND " + x
				plain := strings.NewReplacer("Z", prefix+"z", "X", prefix+"x")
				hidden := strings.NewReplacer("Z", "("+prefix+"z + 0)", "X", "("+prefix+"x + 0)")
				want := c.ask(hidden.Replace(query))
				require.Regexp(t, `^\d+,`, want)
				c.expect(plain.Replace(query), want)
			}
		}
	}
}

func TestHistoryTakesParametersAndRefusesClearly(t *testing.T) {
	c := withPast(t)
	c.expect("SELECT to_n FROM dolt_diff(?, ?, ?) WHERE to_id = ?", "41", "v1", "early", "t", 4)
	c.expect("SELECT diff_type FROM dolt_commit_diff_t WHERE from_commit = ? AND to_commit = ? AND from_id = ?",
		"removed", "v1", "early", 2)
	c.must("PREPARE p FROM 'SELECT COUNT(*) FROM dolt_log(?)'", "SET @range = 'v1..early'")
	c.expect("EXECUTE p USING @range", "2")
	c.expect("SELECT COUNT(*) FROM dolt_diff('HEAD', 'WORKING', 't')", "0")
	c.expect("WITH d AS (SELECT * FROM dolt_commit_diff_t WHERE from_commit = 'v1' AND to_commit = 'early') "+
		"SELECT COUNT(*) FROM d", "3")
	c.expect("SELECT (SELECT COUNT(*) FROM dolt_commit_diff_t WHERE from_commit = 'v1' AND to_commit = 'early')", "3")
	c.expect("SELECT a.to_id, b.to_id FROM dolt_diff('v1', 'early', 't') a, dolt_diff('v1', 'side', 't') b "+
		"WHERE a.to_id = 1 AND b.to_id = 5", "1,5")
	for query, mention := range map[string]string{
		"SELECT * FROM dolt_commit_diff_t":                                      "needs WHERE",
		"SELECT * FROM dolt_diff('v1', 'main')":                                 "usage",
		"SELECT * FROM dolt_diff('v1', 'nowhere', 't')":                         "nowhere",
		"SELECT * FROM dolt_diff('v1', 'main', 'none')":                         "none",
		"SELECT * FROM dolt_diff(NULL, 'main', 't')":                            "NULL",
		"SELECT * FROM dolt_diff((SELECT 'v1'), 'main', 't')":                   "subqueries",
		"SELECT * FROM dolt_log('--graph')":                                     "usage",
		"SELECT * FROM dolt_blame_notes":                                        "primary key",
		"SELECT * FROM dolt_history_none":                                       "dolt_history_none",
		"DELETE FROM dolt_history_t":                                            "support",
		"SELECT 1 FROM notes WHERE MATCH (body) AGAINST ('+a' IN BOOLEAN MODE)": "BOOLEAN",
	} {
		assert.Contains(t, c.ask(query), mention, query)
	}
	c.must("BEGIN", "DELETE FROM t")
	c.refused("SELECT * FROM dolt_diff('HEAD', 'WORKING', 't')", 1235, "open transaction")
}

func TestViewsAndSearchesAreReadAsOfTheirRevision(t *testing.T) {
	c := withPast(t)
	c.expect("SELECT * FROM v AS OF 'early' WHERE id = 1", "1,a")
	c.expect("SELECT v.n FROM v AS OF 'side' WHERE id = ?", "11", 1)
	c.expect("SELECT * FROM v AS OF ? WHERE id = 1", "1,a", "v1")
	c.expect("SELECT * FROM atlas.v AS OF CONCAT('v', 1) x WHERE x.id = 2", "2,b")
	c.expect("SELECT id FROM docs AS OF 'HEAD~' WHERE MATCH (title, body) AGAINST ('river') ORDER BY 1", "1; 2")
	c.must("USE `atlas/early`", "PREPARE p FROM 'SELECT * FROM sideonly AS OF ''side'''")
	c.expect("SELECT * FROM sideonly AS OF 'side'", "4")
	c.expect("EXECUTE p", "4")
	c.must("USE atlas", "SET time_zone = '+02:00'")
	c.refused("SELECT * FROM sideonly AS OF 'early'", 1146, "sideonly")
	c.expect("SELECT id FROM rich WHERE MATCH (body) AGAINST ('river')", "1")
	c.expect("SELECT to_ts FROM dolt_diff_rich", "2024-01-01 12:00:00")
}

func TestStoredProceduresOnlyRead(t *testing.T) {
	c := withPast(t)
	c.must("CALL total(@sum)")
	c.expect("SELECT @sum", "11")
	c.expect("CALL named(?)", "5", 5)
	assert.Equal(t, "label: 5", c.labelled("CALL named(5)")) // Dolt names a variable's column by its value
	assert.Equal(t, "s: 13", c.labelled("CALL walk()"))
	c.expect("CALL labels(5)", "5,e") // the earlier call's parameter does not hide the column
	c.expect("CALL sums()", "9007199254740993")
	c.expect("CALL alike()", "0,1")
	c.expect("CALL counts()", "4")
	c.refused("CALL many()", 1172, "more than one row")
	for _, name := range []string{"adds", "branches", "commits", "hides", "nested", "again"} {
		c.refused("CALL "+name+"()", 1235, "may only SELECT")
	}
	c.refused("CALL missing()", 1305, "missing")
	c.must("USE db")
	c.expect("CALL atlas.labels(5)", "5,e")
	c.expect("SELECT DATABASE(), COUNT(*) FROM atlas.t", "db,4")
}

func TestAProcedureThatNeverEndsCanBeKilled(t *testing.T) {
	server := serveStore(t, "testdata/past")
	c, other := server.connect("atlas"), server.connect("atlas")
	id, answer := c.ask("SELECT CONNECTION_ID()"), make(chan string, 1)
	go func() { answer <- c.ask("CALL forever()") }()
	require.Eventually(t, func() bool {
		other.ask("KILL QUERY " + id)
		return len(answer) > 0
	}, time.Minute, 10*time.Millisecond)
	require.Contains(t, <-answer, "error 1317")
}

func TestHistoryOutlastsChangesOfColumns(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE k (id INT PRIMARY KEY, size ENUM('s', 'm'), note VARCHAR(9), twice INT AS (id * 2))",
		"BEGIN", "INSERT INTO k (id, size, note) VALUES (1, 'm', 'long text')", "CALL dolt_commit('-m', 'first')",
		"UPDATE k SET note = 'x'", "ALTER TABLE k MODIFY note VARCHAR(2)", "ALTER TABLE k MODIFY size VARCHAR(5)")
	c.expect("SELECT to_size, to_note, to_twice FROM dolt_diff_k WHERE diff_type = 'added'", "m,NULL,2")
	c.expect("SELECT COUNT(*) FROM dolt_diff_k", "2")
	c.must("CREATE TABLE r (a INT PRIMARY KEY)", "BEGIN", "INSERT INTO r VALUES (1)", "CALL dolt_commit('-m', 'one')",
		"ALTER TABLE r RENAME COLUMN a TO b")
	c.expect("SELECT b, message FROM dolt_blame_r WHERE b = 1", "1,one")
}

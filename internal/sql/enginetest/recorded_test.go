package enginetest

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

var record = flag.Bool("record", false, "write the stores and answers under testdata again, from Dolt and from -mysql")

const recordedSeeds = 25

// digest stands for an answer, to keep the record small.
func digest(db asker, query string) string {
	lines := asDoltShows(answer(db, query, strings.Contains(query, "ORDER BY")))
	return fmt.Sprintf("%d\t%08x", len(lines), crc32.ChecksumIEEE([]byte(strings.Join(lines, "\n"))))
}

func lines(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

func recordStore(t *testing.T, dir, env string) {
	dolt := serveDolt(t, dolttest.NewDolt(t).With(env))
	must(t, dolt, "CREATE DATABASE atlas", "USE atlas")
	must(t, dolt, lines(t, "testdata/features.sql")...)
	var answers strings.Builder
	for seed := range uint64(recordedSeeds) {
		if s := generate(seed); s.replay(t, append(s.statements, s.branches[1]...), dolt) {
			for _, q := range s.comparable() {
				fmt.Fprintf(&answers, "%s\t%s\n", q.indexed, digest(dolt, q.scanned))
			}
		}
	}
	store := push(t, dolt)
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(dir, os.DirFS(store)))
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(dir, "LOCK")),
		os.RemoveAll(filepath.Join(dir, "oldgen"))))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "answers.tsv"), []byte(answers.String()), 0o600))
}

// fromMySQL has the recorded queries that meet 'a\0b' under a collation which ignores the NUL, as Dolt does not. The
// digests are of MySQL 9.6's answers over Dolt's rows, in tables without the primary keys, which those rows break there.
var fromMySQL = map[string]string{
	"SELECT * FROM t15 WHERE c2 < 'ab'":   "9\tde1aed45",
	"SELECT * FROM t19 WHERE c2 < 'ab'":   "29\t36460a34",
	"SELECT c1 FROM t24 WHERE c1 <> 'ab'": "97\tedb1c5c0",

	"SELECT * FROM t18 WHERE c4 = 'ab' AND c3 >= 1844674407.3709551616": "3\tedb70f18",

	// Under utf8mb4_0900_as_cs, Dolt also heeds a case or an accent before the letters that follow.
	"SELECT c3 FROM t6 WHERE c3 BETWEEN '' AND 'abc'":                  "10\t33b8698a",
	`SELECT * FROM t19 WHERE c2 <> 'ZURICH-Oerlikon' AND c3 >= 'a\0b'`: "33\tb20ec664",
}

func TestStoresThatDoltWrote(t *testing.T) {
	for generation, env := range generations {
		t.Run(generation, func(t *testing.T) {
			dir := filepath.Join("testdata", generation)
			if *record {
				recordStore(t, dir, env)
			}
			d := load(t, dir)
			recorded := lines(t, filepath.Join(dir, "answers.tsv"))
			require.Greater(t, len(recorded), 10*recordedSeeds)
			for _, line := range recorded {
				query, want, _ := strings.Cut(line, "\t")
				assert.Equal(t, cmp.Or(fromMySQL[query], want), digest(d, query), query)
			}
			checkFeatures(t, d)
		})
	}
}

// checkFeatures covers the tables of features.sql, most of which can be read but not changed.
func checkFeatures(t *testing.T, d *database) {
	for _, step := range [][2]string{
		{"SELECT c.id FROM child c JOIN parent p ON c.parent = p.id WHERE p.id = 2", "^20$"},
		{"SELECT * FROM orphans", "^20$"},
		{
			"SHOW CREATE TABLE child",
			"CONSTRAINT `owned` FOREIGN KEY .`parent`. REFERENCES `parent` .`id`. ON DELETE CASCADE",
		},
		{"INSERT INTO child VALUES (30, 9)", "error: .*cannot add or update a child row.*owned"},
		{"INSERT INTO child VALUES (30, 2)", "^$"},
		{"DELETE FROM parent WHERE id = 1", "^$"},
		{"SELECT id FROM child ORDER BY id", "^20;30$"},
		{"DROP TABLE parent", "error: .*foreign key"},
		{"SELECT * FROM watched", "^1,2$"},
		{"INSERT INTO watched VALUES (2, 2)", "error: .*read-only.* trigger .doubled"},
		{"SELECT id FROM notes WHERE body = 'red fox'", "^1$"},
		{"SELECT id FROM notes WHERE MATCH (body) AGAINST ('fox')", "^1$"},
		{"UPDATE notes SET body = 'x'", "error: .*read-only.* full-text index"},
		{"SELECT id FROM embeddings ORDER BY VEC_DISTANCE('[3, 3]', v) LIMIT 1", "^2$"},
		{"DELETE FROM embeddings WHERE id = 1", "error: .*read-only.* vector index"},
		{"SELECT id FROM urls WHERE url = REPEAT('b', 5000)", "^2$"},
		{"INSERT INTO urls VALUES (9, REPEAT('b', 5000))", "error: duplicate unique key"},
		{"INSERT INTO urls (url) VALUES (REPEAT('b', 4999))", "^$"},
		{"DELETE FROM urls WHERE id = 2", "^$"},
		{"INSERT INTO urls (url) VALUES (REPEAT('b', 5000))", "^$"},
		{"SELECT LENGTH(url) FROM urls ORDER BY url", "^1;4999;5000;1$"},
		{"SELECT COUNT(*) FROM child", "^2$"},
		{"DROP INDEX words ON notes", "^$"},
		{"UPDATE notes SET body = 'x'", "^$"},
		{"DROP TABLE watched", "^$"},
		{"CREATE TABLE watched (id INT)", "^$"},
		{"INSERT INTO watched VALUES (1)", "^$"},
		{"SHOW TABLES LIKE 'dolt%'", "^$"},
	} {
		assert.Regexp(t, step[1], strings.Join(answer(d, step[0], true), ";"), step[0])
	}
}

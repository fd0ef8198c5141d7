package table

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestEditsThatGoOntoAHeadGiveWhatAReplayDoes(t *testing.T) {
	const rows = 120
	f := newFixture(t)
	s := f.open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, code INT UNIQUE, a INT, pad VARCHAR(400), KEY (a, pad))",
		"CREATE TABLE child (id INT PRIMARY KEY, t INT, KEY (t), FOREIGN KEY (t) REFERENCES t (id))",
		"CREATE TABLE words (w VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY, note TEXT, UNIQUE (note(2)))",
		"CREATE TABLE names (w VARCHAR(9) PRIMARY KEY, at POINT NOT NULL SRID 0, SPATIAL INDEX (at))",
		"CREATE TABLE bag (v INT, KEY (v))", "INSERT INTO bag VALUES (9)", "INSERT INTO child VALUES (9, NULL)",
		"INSERT INTO words VALUES ('z', 'z')", "INSERT INTO names VALUES ('z', POINT(9, 9))")
	s.insert("t", rows, func(i int) sql.Row { return sql.Row{int32(i + 1), nil, int32(0), strings.Repeat("p", 400)} })
	base := s.flush()
	// Each ? is one of a few values, and each # one of many.
	changes := []string{
		"UPDATE t SET a = ? WHERE id = ?", "UPDATE t SET code = ? WHERE id = #", "DELETE FROM t WHERE id = ?",
		"UPDATE t SET a = ? WHERE id > # LIMIT 20", "UPDATE t SET code = id + ? WHERE id % 6 = ?", "DELETE FROM t WHERE id > # LIMIT 40",
		"INSERT INTO t (a) VALUES (?)", "INSERT INTO t (id, code, a) VALUES (500 + ?, ?, ?)", "REPLACE INTO child VALUES (?, ?)",
		"SET foreign_key_checks = 0", "INSERT INTO words VALUES (ELT(1 + ?, 'a', 'A', 'a ', 'b'), '?x#')",
		"REPLACE INTO names VALUES ('?', POINT(?, ?))", "INSERT INTO bag VALUES (?)", "ALTER TABLE names ADD c? INT",
	}
	blank := regexp.MustCompile(`[?#]`)
	var moved, declined int
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		var asked []string
		edit := func(root chunk.Addr) *session {
			s := f.open(root)
			s.hidesForeignKeys = true
			for range 1 + random.IntN(4) {
				asked = append(asked, blank.ReplaceAllStringFunc(changes[random.IntN(len(changes))], func(kind string) string {
					return fmt.Sprint(random.IntN(map[string]int{"?": 4, "#": rows}[kind]))
				}))
				if before := s.Savepoint(); strings.HasPrefix(s.ask(asked[len(asked)-1]), "error") {
					s.Rollback(before)
				}
			}
			asked = append(asked, "|")
			return s
		}
		start := edit(base).flush()
		head, own := edit(start).flush(), edit(start)
		pending, err := own.RowEdits(own.ctx)
		require.NoError(t, err)
		if pending == nil {
			continue
		}
		quick, err := pending.Onto(own.ctx, f.store, head)
		require.NoError(t, err)
		require.NoError(t, pending.BuildTrees(own.ctx))
		grafted, err := pending.Onto(own.ctx, f.store, head)
		require.NoError(t, err)
		require.Equal(t, quick, grafted, "seed %d: %q", seed, asked)
		built, err := pending.Flush(own.ctx)
		require.NoError(t, err)
		require.Equal(t, own.flush(), built)
		require.NotEqual(t, start, built)
		if quick.IsZero() {
			declined++
			continue
		}
		moved++
		plain, err := RowChanges(nil).Merge(own.ctx, f.store, Replay, start, head, built)
		require.NoError(t, err, "seed %d: %q", seed, asked)
		require.Equal(t, plain, quick, "seed %d: %q", seed, asked)
	}
	require.Greater(t, moved, 400)
	require.Greater(t, declined, 50)
}

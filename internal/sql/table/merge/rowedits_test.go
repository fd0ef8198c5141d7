package merge

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

func TestEditsThatGoOntoAHeadGiveWhatAReplayDoes(t *testing.T) {
	const rows = 120
	f := tabletest.New(t)
	s := f.Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, code INT UNIQUE, a INT, KEY (a))",
		"CREATE TABLE child (id INT PRIMARY KEY, t INT, KEY (t), FOREIGN KEY (t) REFERENCES t (id))",
		"CREATE TABLE words (w VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY, note TEXT, UNIQUE (note(2)))",
		"CREATE TABLE names (w VARCHAR(9) PRIMARY KEY, at POINT NOT NULL SRID 0, SPATIAL INDEX (at))",
		"CREATE TABLE bag (v INT, KEY (v))", "INSERT INTO bag VALUES (9)", "INSERT INTO child VALUES (9, NULL)",
		"INSERT INTO words VALUES ('z', 'z')", "INSERT INTO names VALUES ('z', POINT(9, 9))")
	s.Insert("t", rows, func(i int) sql.Row { return sql.Row{int32(i + 1), nil, int32(0)} })
	base := s.MustFlush()
	// Each ? is one of a few values, and each # one of many.
	changes := []string{
		"UPDATE t SET a = ? WHERE id = ?", "UPDATE t SET code = ? WHERE id = #", "DELETE FROM t WHERE id = ?",
		"UPDATE t SET a = ? WHERE id > # LIMIT 20", "UPDATE t SET code = id + ? WHERE id % 6 = ?", "DELETE FROM t WHERE id > # LIMIT 40",
		"INSERT INTO t (a) VALUES (?)", "INSERT INTO t VALUES (500 + ?, ?, ?)", "REPLACE INTO child VALUES (?, ?)",
		"SET foreign_key_checks = 0", "INSERT INTO words VALUES (ELT(1 + ?, 'a', 'A', 'a ', 'b'), '?x#')",
		"REPLACE INTO names VALUES ('?', POINT(?, ?))", "INSERT INTO bag VALUES (?)", "ALTER TABLE names ADD c? INT",
	}
	blank := regexp.MustCompile(`[?#]`)
	var moved, declined int
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		var asked []string
		edit := func(root chunk.Addr) *tabletest.Session {
			s := f.Open(root)
			s.HidesForeignKeys = true
			for range 1 + random.IntN(4) {
				asked = append(asked, blank.ReplaceAllStringFunc(changes[random.IntN(len(changes))], func(kind string) string {
					return fmt.Sprint(random.IntN(map[string]int{"?": 4, "#": rows}[kind]))
				}))
				if before := s.Savepoint(); strings.HasPrefix(s.Ask(asked[len(asked)-1]), "error") {
					s.Rollback(before)
				}
			}
			asked = append(asked, "|")
			return s
		}
		start := edit(base).MustFlush()
		head, own := edit(start).MustFlush(), edit(start)
		pending, err := RowEditsOf(own.Ctx, own.Root)
		require.NoError(t, err)
		if pending == nil {
			continue
		}
		quick, err := pending.Onto(own.Ctx, f.Store, head)
		require.NoError(t, err)
		built, err := pending.Flush(own.Ctx)
		require.NoError(t, err)
		require.Equal(t, own.MustFlush(), built)
		require.NotEqual(t, start, built)
		if quick.IsZero() {
			declined++
			continue
		}
		moved++
		plain, err := RowChanges(nil).Merge(own.Ctx, f.Store, Replay, start, head, built)
		require.NoError(t, err, "seed %d: %q", seed, asked)
		require.Equal(t, plain, quick, "seed %d: %q", seed, asked)
	}
	require.Greater(t, moved, 400)
	require.Greater(t, declined, 50)
}

package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheLogFindsAHashAndItsNewestCommitsWithoutAWalk(t *testing.T) {
	var setup []string
	for i := range 600 {
		setup = append(setup, fmt.Sprintf("CALL dolt_commit('--allow-empty', '-m', 'c%d', '--date', '%d-01-01')", i, 2000+i*7%50))
	}
	m := newMeter(t, setup...)
	hashes := fmt.Sprintf("'%s', '%s', 'none'", m.ask("SELECT hashof('HEAD~500')"), m.ask("SELECT hashof('HEAD~300')"))
	hidden := strings.NewReplacer("date DESC", "date + INTERVAL 0 DAY DESC", "commit_hash", "CONCAT(commit_hash)")
	for query, isQuick := range map[string]bool{
		"* FROM dolt_log WHERE commit_hash IN (" + hashes + ")":                      true,
		"message FROM dolt_log('HEAD~400') WHERE commit_hash IN (" + hashes + ")":    true,
		"* FROM dolt_log ORDER BY date DESC, commit_order LIMIT 10":                  true,
		"message FROM dolt_log l ORDER BY l.date DESC, message LIMIT 30, 5":          true,
		"message FROM dolt_log('main') ORDER BY date DESC, message LIMIT 3":          true,
		"message FROM dolt_log WHERE commit_order < 9 ORDER BY date DESC, 1 LIMIT 3": false,
		"COUNT(*) OVER () FROM dolt_log ORDER BY date DESC LIMIT 1":                  false,
		"SQL_CALC_FOUND_ROWS message FROM dolt_log ORDER BY date DESC, 1 LIMIT 1":    false,
	} {
		got, chunks := m.reads("SELECT " + query)
		assert.Equal(t, m.ask("SELECT "+hidden.Replace(query)), got, query)
		assert.Equal(t, isQuick, chunks < 500, "%s read %d chunks", query, chunks)
	}
}

func TestTheHistoryOfARowIsThatOfItsTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY, n INT, pad VARCHAR(900))",
		"INSERT INTO t WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 39) " +
			"SELECT i, 0, REPEAT('.', 900) FROM s", "CALL dolt_branch('side')"}
	for i := range 80 {
		// A row often goes back to what it was.
		setup = append(setup, fmt.Sprintf("UPDATE `db/%s`.t SET n = 1 - n WHERE id = %d",
			[]string{"main", "side"}[i%2], random.IntN(20)*2+i%2))
		switch {
		case i == 41:
			setup = append(setup, "ALTER TABLE t ADD more INT")
		case i%10 == 9:
			setup = append(setup, "CALL dolt_merge('side')")
		case i%10 == 4:
			setup = append(setup, "CALL dolt_commit('-Am', 'Adopt')")
		}
	}
	m := newMeter(t, setup...)
	for _, listing := range []struct{ query, key string }{
		{"SELECT id, `commit` FROM dolt_blame_t WHERE ", "id"},
		{"SELECT to_id, to_n, to_commit, from_commit FROM dolt_diff_t WHERE ", "to_id"},
	} {
		for id := range 40 {
			where := fmt.Sprintf("$ >= %d AND $ <= %d", id, id+id%2*id/2)
			got := m.ask(listing.query + strings.ReplaceAll(where, "$", listing.key))
			require.Regexp(t, `^\d+\W.*[0-9a-v]{32}`, got)
			require.Equal(t, m.ask(listing.query+strings.ReplaceAll(where, "$", "ABS("+listing.key+")")), got)
		}
	}
}

package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// reads gives the answer to a query, and the chunks that it touches.
func (m meter) reads(query string, args ...any) (answer string, chunks int64) {
	before := m.chunks.Load()
	answer = m.ask(query, args...)
	return answer, m.chunks.Load() - before
}

// committedAt gives main an empty commit for each of these times of its committer, which SQL cannot choose.
func committedAt(t *testing.T, dates []time.Time) meter {
	node, chunks := newNode(t), new(atomic.Int64)
	serve(t, Options{Node: node}).connect("").must("CREATE DATABASE db")
	refs, _ := remotetest.Refs(t, node, "db")
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	head, err := commit.Load(t.Context(), view, refs["refs/heads/main"])
	require.NoError(t, err)
	remotetest.Set(t, node, "db", func(stage chunk.ReadWriter) map[string]chunk.Addr {
		for i, date := range dates {
			meta := commit.Meta{Message: fmt.Sprint("c", i), Author: serial.Signer{Name: "ann", Time: date}}
			head, err = commit.WriteRoutine(t.Context(), stage, nil, head.Root, meta, head)
			require.NoError(t, err)
		}
		return map[string]chunk.Addr{"refs/heads/main": head.Addr}
	})
	return meter{serve(t, Options{Node: countingNode{node, chunks}, CacheBytes: 1}).connect("db"), chunks}
}

func TestTheLogFindsAHashAndItsNewestCommitsWithoutAWalk(t *testing.T) {
	var dates []time.Time
	for i := range 600 { // which only mostly rise
		dates = append(dates, time.Date(2090, 1, i+i*7%50, 0, 0, 0, 0, time.UTC))
	}
	m := committedAt(t, dates)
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

func TestTheNewestCommitsAreThoseOfTheSessionsClockInARepeatedHour(t *testing.T) {
	var dates []time.Time
	for minutes := -90; minutes <= 90; minutes += 10 { // Berlin's clocks go back at 01:00 UTC
		dates = append(dates, time.Date(2090, 10, 29, 1, minutes, minutes+90, 0, time.UTC))
	}
	m := committedAt(t, dates)
	m.must("SET time_zone = 'Europe/Berlin'")
	for back := range 15 {
		for _, count := range []int{1, 3} {
			query := fmt.Sprintf("SELECT message FROM dolt_log('HEAD~%d') ORDER BY date$ DESC LIMIT %d", back, count)
			assert.Equal(t, m.ask(strings.ReplaceAll(query, "$", " + INTERVAL 0 DAY")), m.ask(strings.ReplaceAll(query, "$", "")), query)
		}
	}
}

func TestTheHistoryOfARowHasColumnsThatChangedPlacesUnderTheSameBytes(t *testing.T) {
	m := newMeter(t, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 10, 20), (2, 0, 0)",
		"CALL dolt_commit('-Am', 'filled')", "ALTER TABLE t DROP a", "ALTER TABLE t ADD c INT DEFAULT 20",
		"UPDATE t SET b = 10 WHERE id = 1", "CALL dolt_commit('-Am', 'shifted')")
	const query = "SELECT from_b, to_b, to_c FROM dolt_diff_t WHERE diff_type = 'modified' AND "
	assert.Equal(t, "20,10,20", m.ask(query+"to_id = 1"))
	assert.Equal(t, "shifted", m.ask("SELECT message FROM dolt_blame_t WHERE id = 1"))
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

package faults

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// Each update edits some 2,000 leaves, so after the first few the followers keep their scripts.
func TestTheLeavesOfARushOutliveAKillAndAPromotion(t *testing.T) {
	const rows, rounds = 40_000, 30
	r := openWithReplicaToPromote(t)
	primary, keeper, heir := r.Node("p1"), r.Node("keeper"), r.Node("heir")
	a := r.atlas(primary)
	a.exec("CREATE TABLE w (id INT PRIMARY KEY, n INT, v VARCHAR(200))")
	at := a.exec("INSERT INTO w WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 199) " +
		"SELECT 200 * a.i + b.i, 0, REPEAT(MD5(200 * a.i + b.i), 6) FROM s a, s b")
	r.awaitSound(at, keeper, heir)
	var some []string
	for id := 0; id < rows; id += 400 {
		some = append(some, fmt.Sprint(id))
	}
	requireUpdated := func(n *localcluster.Node, at checker.Position) {
		r.awaitSound(at, n)
		db := r.sql(n, "atlas")
		found, err := db.QueryContext(t.Context(), "SELECT id, n FROM w WHERE id IN ("+strings.Join(some, ",")+")")
		require.NoError(t, err)
		defer found.Close()
		var ids []string
		for found.Next() {
			var id string
			var updates int
			require.NoError(t, found.Scan(&id, &updates))
			require.Equal(t, rounds, updates)
			ids = append(ids, id)
		}
		require.NoError(t, found.Err())
		require.ElementsMatch(t, some, ids)
		var sum int
		require.NoError(t, db.QueryRowContext(t.Context(), "SELECT SUM(n) FROM w WHERE v = REPEAT(MD5(id), 6)").Scan(&sum))
		require.Equal(t, rounds*rows/20, sum)
	}

	for round := range rounds {
		if at = a.exec("UPDATE w SET n = n + 1 WHERE id % 20 = 0"); round == rounds/2 {
			keeper.Kill()
			require.NoError(t, keeper.Start())
		}
	}
	requireUpdated(keeper, at)
	requireUpdated(heir, at)
	primary.Kill()
	r.promote(heir)
	require.NoError(t, keeper.Follow(heir.Name))
	a = r.awaitWritable(heir, "after")
	a.exec("UPDATE w SET n = n + 1 WHERE id % 20 = 1")
	at = a.exec("UPDATE w SET n = 0 WHERE id % 20 = 1")
	r.collect(heir)
	requireUpdated(heir, at)
	requireUpdated(keeper, at)
}

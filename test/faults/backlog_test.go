package faults

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Each update is a few kB in the Raft log, and hundreds in the store.
func TestABacklogOfPatchesDoesNotFillAVoterForGood(t *testing.T) {
	r := open(t, shape(fastPruning, voters(threeVoters...)))
	small := r.Node("p3")
	r.shrinkDisk(small, 40)
	a, work := r.atlas(r.Node("p1")), places{branch: "work"}
	a.exec("CALL dolt_branch('work')")
	a.exec("CREATE TABLE `atlas/work`.w (id INT PRIMARY KEY, n INT, v VARBINARY(200))")
	a.exec("INSERT INTO `atlas/work`.w WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 199) " +
		"SELECT 200 * a.i + b.i, 0, RANDOM_BYTES(200) FROM s a, s b")
	r.awaitSound(a.exec("CALL dolt_branch('idle')"), small)
	require.NoError(t, small.Stop())
	for round := range 100 {
		a.exec(fmt.Sprintf("UPDATE `atlas/work`.w SET n = n + 1 WHERE id %% 20 = %d", round%20))
	}
	for range 2 { // the second start finds the backlog in its own Raft log
		small.Kill()
		require.NoError(t, small.Start())
		r.awaitFinding(small, status.Disk, "takes no more changes")
	}

	r.awaitRecovered(a.drop(work), small)
	require.NotContains(t, small.LogTail(200), "the store cannot write", "it took the last block")
}

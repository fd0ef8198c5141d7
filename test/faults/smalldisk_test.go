package faults

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

func TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers(t *testing.T) {
	r := open(t, shape(fastPruning, voters(threeVoters...)))
	small := r.Node("p1")
	r.shrinkDisk(small, 100)
	a, old := r.atlas(r.Node("p3")), places{"old", 1, 220_000}
	r.awaitRecovered(a.load(old), small)
	require.NoError(t, small.Stop())
	a.drop(old)
	a.exec("CALL dolt_branch('churn')")
	for round := range 250 { // more than the Raft log keeps
		_, err := a.addRows("churn", round)
		require.NoError(t, err)
	}
	a.drop(places{branch: "churn"})
	current := places{"current", 2, old.rows}
	loaded := a.load(current)
	r.awaitStatus(r.Node("p3"), "has pruned", func(s status.Node) bool { return s.Oldest == s.Position })

	require.NoError(t, small.Start())
	r.awaitRecovered(loaded, small)
	require.NoError(t, current.scan(r.ctx, r.sql(small, "")))
}

func TestOneSmallDiskStopsNoWritesWhileTheOthersHaveRoom(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	for name, megabytes := range map[string]int{"p1": 160, "p2": 160, "p3": 118} { // the others' room is never ample
		r.shrinkDisk(r.Node(name), megabytes)
	}
	a := r.atlas(r.Node("p1"))
	a.exec("CALL dolt_branch('big')")
	var refusal error
	for round := 0; refusal == nil; round++ {
		require.Less(t, round, 5000)
		_, refusal = a.addRows("big", round)
	}
	require.Regexp(t, "no room for this write on the disk of p[12]", refusal.Error())

	for _, n := range r.Nodes() {
		require.NoError(t, n.Set(fastPruning))
	}
	r.awaitRecovered(a.drop(places{branch: "big"}), r.Nodes()...)
}

func TestTemporaryFilesLeaveAVoterItsMargin(t *testing.T) {
	r := open(t, shape(nil, voters("p1")))
	only := r.Node("p1")
	r.shrinkDisk(only, 100)
	a := r.atlas(only)
	_, err := a.addRows("main", 0)
	require.NoError(t, err)
	a.exec("CREATE TABLE scattered (k VARCHAR(500) PRIMARY KEY)")
	_, err = change(r.ctx, a.primary,
		"INSERT INTO scattered SELECT CONCAT(MD5(a.id * 1000 + b.id), a.name, b.name) FROM places a, places b")
	require.ErrorContains(t, err, "kept for the node's data")
	r.awaitWritable(only, "after")
}

func TestAFullReplicasPromotionKeepsABranchThatWasForcedToAnotherImport(t *testing.T) {
	r := open(t, shape(nil, voters("p1"), replica("small", "p1")))
	small := r.Node("small")
	r.shrinkDisk(small, 100)
	a := r.atlas(r.Node("p1"))
	r.awaitRecovered(a.load(places{"live", 1, 220_000}), small)
	a.load(places{"next", 2, 220_000})
	r.awaitFinding(small, status.Disk, "cannot store all its data")

	forced := a.exec("CALL dolt_branch('-f', '-m', 'next', 'live')")
	r.awaitStatus(small, "shows the force", func(s status.Node) bool { return checker.Position(s.Position) >= forced })
	require.NoError(t, errors.Join(small.Stop(), small.Start())) // so that it tries at once
	r.awaitFinding(small, status.Disk, "cannot store all its data")
	for deadline := time.Now().Add(5 * time.Second); r.status(small).DiskBytes > 25<<20 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	r.Node("p1").Kill()
	r.promote(small, "--force")
	require.NoError(t, places{"live", 1, 220_000}.scan(r.ctx, r.sql(small, "")))
}

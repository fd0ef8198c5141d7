package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var fastPruning = config.Overrides{"min_history": "2s", "gc_interval": "2s"}

// shrinkDisk moves a node's data to a file system of that many megabytes, and starts it again.
func (r *rig) shrinkDisk(n *localcluster.Node, megabytes int) {
	r.t.Helper()
	if err := r.volumesWork(); err != nil {
		r.t.Skip("no small disks here: ", err)
	}
	require.NoError(r.t, n.Stop())
	aside := n.Data + ".aside"
	require.NoError(r.t, os.Rename(n.Data, aside))
	require.NoError(r.t, os.Mkdir(n.Data, 0o750))
	require.NoError(r.t, command("mount", "-t", "tmpfs", "-o", fmt.Sprintf("size=%dm", megabytes), "tmpfs", n.Data))
	r.t.Cleanup(func() {
		n.Kill()
		assert.NoError(r.t, (&volume{dir: n.Data}).unmount())
	})
	require.NoError(r.t, moveInto(n.Data, aside))
	r.up(n)
}

// addRows commits about 200 kB to a branch, which no compression shrinks by more than half.
func (a *atlas) addRows(branch string, round int) (checker.Position, error) {
	const rows = 1000
	p, values := places{branch: branch, seed: 7}, make([]string, rows)
	for i := range values {
		values[i] = fmt.Sprintf("(%d, '%s')", round*rows+i, p.name(round*rows+i))
	}
	return change(a.ctx, a.primary, "INSERT INTO "+p.table()+" VALUES "+strings.Join(values, ","))
}

func (r *rig) awaitRecovered(at checker.Position, nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		r.awaitStatus(n, "has recovered", func(s status.Node) bool {
			return s.State == status.Ready && checker.Position(s.Whole) >= at && !hasProblem(s, status.Disk)
		})
	}
	r.awaitSound(at, nodes...)
}

func TestAVoterWithASmallDiskBacksOffAndRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		importRows           int
		leads, crash, paused bool
	}{
		"an import does not fit":      {importRows: 300_000},
		"and it restarts meanwhile":   {importRows: 300_000, crash: true},
		"small commits fill it":       {},
		"they all come at once":       {paused: true},
		"small commits fill a leader": {leads: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(fastPruning, voters(threeVoters...)))
			small := r.Node("p1")
			r.shrinkDisk(small, 60)
			if leader, _ := r.roles(); c.leads && leader != small { // the first by name stands first
				require.NoError(t, leader.Stop())
				r.awaitCluster(small, "another leads", func(c *status.Cluster) bool { return c.Leader != leader.Name })
				r.roles()
			}
			a, big := r.atlas(r.Node("p3")), places{"big", 1, c.importRows}
			a.load(big)
			if c.paused {
				require.NoError(t, small.Pause())
			}
			for round := range 250 {
				if round == 120 { // the leader still has all that it missed in its Raft log
					require.NoError(t, small.Resume())
				}
				_, err := a.addRows("big", 1000+round)
				require.NoError(t, err, "two voters have room")
			}
			r.awaitFinding(small, status.Disk, small.Name)
			if c.crash {
				small.Kill()
				require.NoError(t, small.Start())
				r.awaitFinding(small, status.Disk, small.Name)
			}
			before := r.status(small).BytesReceived
			time.Sleep(8 * time.Second)
			downloaded := r.status(small).BytesReceived - before
			t.Log("downloaded in 8 s:", downloaded>>20, "MiB")
			require.Less(t, downloaded, uint64(3*60<<20), "it downloads without pause")

			r.awaitRecovered(a.drop(big), small)
			require.NotContains(t, small.LogTail(200), "the store cannot write", "it took the last block")
			r.Node("p2").Kill()
			r.awaitWritable(small, "recovered")
		})
	}
}

func TestFullVotersRefuseWritesAndGoOnDeleting(t *testing.T) {
	for name, sizes := range map[string][]int{
		"all are full":                    {100, 100, 100},
		"the writer's own voter has room": {0, 100, 100},
		"the only voter is full":          {100},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(fastPruning, voters(threeVoters[:len(sizes)]...)))
			for i, n := range r.Nodes() {
				if sizes[i] > 0 {
					r.shrinkDisk(n, sizes[i])
				}
			}
			a, kept := r.atlas(r.Node("p1")), places{"kept", 1, 100}
			a.load(kept)
			a.exec("CALL dolt_branch('big')")
			// Collection gives back the room of the log, so the disk is full only when writes stay refused.
			for round, refusedSince := 0, time.Now(); time.Since(refusedSince) < 6*time.Second; round++ {
				require.Less(t, round, 5000)
				if _, err := a.addRows("big", round); err == nil {
					refusedSince = time.Now()
				} else {
					require.ErrorContains(t, err, "no room for this write on the disk of")
					time.Sleep(100 * time.Millisecond)
				}
			}
			last := r.Nodes()[len(sizes)-1]
			r.awaitFinding(last, status.Disk, last.Name)
			for _, n := range r.Nodes() {
				require.NoError(t, kept.scan(r.ctx, r.sql(n, "")))
			}
			r.awaitRecovered(a.drop(places{branch: "big"}), r.Nodes()...)
			_, err := a.addRows("main", 0)
			require.NoError(t, err)
		})
	}
}

func TestAnImportThatDoesNotFitIsRefusedAsOneToTryElsewhere(t *testing.T) {
	r := open(t, shape(fastPruning, voters("p1")))
	r.shrinkDisk(r.Node("p1"), 60)
	a := r.atlas(r.Node("p1"))
	_, err := places{"big", 1, 700_000}.load(r.ctx, a.primary)
	require.ErrorContains(t, err, "no space left on device")
	require.EqualValues(t, codeStale, errorCode(err), err)
	require.Equal(t, a.head(places{branch: "main"}), a.head(places{branch: "big"}))
}

// openWithHistory returns three voters whose log has megabytes that no ref reaches, and a relay that was away
// meanwhile.
func openWithHistory(t *testing.T) (r *rig, away *localcluster.Node, last checker.Position) {
	r = open(t, shape(config.Overrides{"min_history": "1h"}, voters(threeVoters...), relay("away", threeVoters...)))
	away, a := r.Node("away"), r.atlas(r.Node("p1"))
	r.awaitSound(a.exec("CALL dolt_branch('history')"), away)
	require.NoError(t, away.Stop())
	for round := range 60 {
		_, err := a.addRows("history", round)
		require.NoError(t, err)
	}
	return r, away, a.drop(places{branch: "history"})
}

func TestAVoterIsNotReadyBeforeItHasTheLog(t *testing.T) {
	r, away, last := openWithHistory(t)
	for _, n := range r.Nodes(status.Primary) {
		require.NoError(t, n.Wipe())
		heal := r.spoil(n.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 10 << 20}))
		require.NoError(t, n.Start())
		ready := r.awaitStatus(n, "is ready", func(s status.Node) bool { return s.State == status.Ready })
		require.Zero(t, ready.Oldest, "%s is called ready without the log", n.Name)
		heal()
	}
	r.up(away)
	r.awaitSound(last, away)
	require.False(t, hasProblem(r.status(away), status.Resynced))
}

func TestNobodyWaitsForALogThatNoVoterHas(t *testing.T) {
	r, away, last := openWithHistory(t)
	var heals []func()
	for _, n := range r.Nodes(status.Primary) { // the operator does not wait until each is ready
		require.NoError(t, n.Wipe())
		heals = append(heals, r.spoil(n.Name, nil, bothWays(faultnet.Conditions{BytesPerSecond: 100 << 10})))
		require.NoError(t, n.Start())
		if n.Name == "p1" {
			r.awaitStatus(n, "is copying", func(s status.Node) bool {
				return s.State == status.Copying && s.Position > 0
			})
			_, err := n.Client.Seed(r.ctx, t.TempDir())
			require.ErrorContains(t, err, "still copying")
		}
		r.awaitWritable(n, "after-"+n.Name)
	}
	for _, heal := range heals {
		heal()
	}
	r.up(r.Nodes(status.Primary)...)
	r.awaitFinding(r.Node("p1"), status.Resynced, "no voter in touch has more")
	r.up(away)
	r.awaitStatus(away, "was resynced", func(s status.Node) bool {
		return hasProblem(s, status.Resynced) && checker.Position(s.Whole) > last
	})
}

func TestAVoterThatWasKilledBeforeItHadAnEntrysChunksStartsQuietly(t *testing.T) {
	r := open(t, shape(nil, voters(threeVoters...)))
	leader, others := r.roles()
	a, behind, big := r.atlas(leader), others[0], places{"big", 1, 20_000}
	for _, source := range []*localcluster.Node{leader, others[1]} {
		r.link(behind.Name, source.Name).SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 50 << 10})
	}
	loaded := a.load(big)
	for range 20 {
		a.exec("CALL dolt_branch(UUID())")
		time.Sleep(50 * time.Millisecond)
	}
	require.Less(t, checker.Position(r.status(behind).Position), loaded)
	behind.Kill()
	r.harm(LinkFault{Node: behind.Name}) // that heals its links
	r.up(behind)
	r.await("it has the rows", func(ctx context.Context) error { return big.scan(ctx, r.sql(behind, "")) })
	require.NotContains(t, behind.LogTail(200), "cannot replay")
}

// Setting data aside takes a directory, and so a block. A voter that empties itself for a snapshot goes the same way.
func TestANodeWithNoRoomToSetItsDataAsideWaitsForRoom(t *testing.T) {
	r := open(t, shape(fastPruning, voters(threeVoters...)))
	if err := r.volumesWork(); err != nil {
		t.Skip("no full disks here: ", err)
	}
	full := r.Node("p1")
	disk := r.volume(full)
	loaded := r.atlas(r.Node("p3")).load(places{"edit", 1, 100})
	r.awaitRecovered(loaded, full)
	require.NoError(t, full.Stop())
	require.NoError(t, os.WriteFile(filepath.Join(full.Data, "MANIFEST"), []byte("spoilt"), 0o600))
	other, err := disk.newFiller()
	require.NoError(t, err)
	giveBack := sync.OnceValue(other.close)
	defer giveBack() //nolint:errcheck // checked below
	other.grow()

	require.NoError(t, full.Start())
	require.Eventually(t, func() bool { return strings.Contains(full.LogTail(5), "no space left on device") },
		time.Minute, 20*time.Millisecond)
	require.NoError(t, giveBack())
	r.awaitRecovered(loaded, full)
}

func TestDamagedDataMakesWayForACopyThatDoesNotFitBesideIt(t *testing.T) {
	r := open(t, shape(fastPruning, voters(threeVoters...)))
	small := r.Node("p1")
	r.shrinkDisk(small, 100)
	data := places{"edit", 1, 220_000}
	loaded := r.atlas(r.Node("p3")).load(data)
	r.awaitRecovered(loaded, small)
	require.NoError(t, small.Stop())
	require.NoError(t, os.WriteFile(filepath.Join(small.Data, "MANIFEST"), []byte("spoilt"), 0o600))
	require.NoError(t, small.Start())
	r.awaitRecovered(loaded, small)
	require.NoError(t, data.scan(r.ctx, r.sql(small, "")))
}

// The relay holds the floor, so the other voters keep what was deleted until the small one has gone on without it.
func TestAFullVoterAndItsOnlyFollowerRecoverOnceTheImportIsDeleted(t *testing.T) {
	settings := config.Overrides{"discover": "false", "hold": "1h"}.Over(fastPruning)
	r := open(t, shape(settings, voters(threeVoters...), relay("r1", "p1")))
	small := r.Node("p1")
	r.shrinkDisk(small, 60)
	a, big := r.atlas(r.Node("p3")), places{"big", 1, 600_000}
	a.load(big)
	r.awaitFinding(small, status.Disk, small.Name)
	r.awaitRecovered(a.drop(big), small, r.Node("r1"))
}

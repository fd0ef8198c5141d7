package dolt_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func (f *followed) exec(statements ...string) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	for _, statement := range statements {
		_, err := f.dolt.DB.ExecContext(ctx, statement)
		require.NoError(f.t, err, statement)
	}
}

// awaitSame waits until the last replica has Dolt's branches.
func (f *followed) awaitSame(t *testing.T) {
	const branches = "SELECT GROUP_CONCAT(CONCAT(name, hash) ORDER BY name) FROM dolt_branches"
	var want string
	require.NoError(t, f.dolt.DB.QueryRow(branches).Scan(&want))
	await(t, connect(t, f.cluster.Node("replica-4"), "atlas"), branches, want)
}

// awaitLoud waits until a replica's status has a fault of the mirror, and a primary's metrics have a line.
func (f *followed) awaitLoud(detail, metric string) {
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		seen, err := f.cluster.Node("replica-4").Client.Status(f.t.Context())
		require.NoError(c, err)
		assert.True(c, slices.ContainsFunc(seen.Findings, func(finding httpapi.Finding) bool {
			return finding.Fault && strings.Contains(finding.Detail, detail)
		}), "%v", seen.Findings)
		require.NotNil(c, seen.Cluster)
		require.NotEmpty(c, seen.Cluster.Leader)
		response, err := http.Get("http://" + f.cluster.Node(seen.Cluster.Leader).HTTP + "/metrics")
		require.NoError(c, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		assert.True(c, regexp.MustCompile(metric).Match(metrics), "no metric matches %s", metric)
	}, time.Minute, 100*time.Millisecond)
}

// A restore that was collected leaves the same files.
func TestALossThatDoltCollectedDuringAnOutageNeedsConsent(t *testing.T) {
	f := follow(t)
	primaries := f.cluster.Nodes(status.Primary)
	for i, undo := range [][]string{
		{"CALL dolt_branch('-D', 'b')", "CALL dolt_gc()"},
		{"CALL dolt_branch('-f', 'b', 'main~1')", "CALL dolt_gc('--full')"},
		{"CALL dolt_branch('-D', 'b')", "CALL dolt_branch('b', 'main~1')", "CALL dolt_gc()", "CALL dolt_tag('later')"},
	} {
		f.exec(fmt.Sprintf("CALL dolt_commit('--allow-empty', '-m', 'Work %d')", i), "CALL dolt_branch('-f', 'b')")
		f.awaitSame(t)
		gaps := f.gapCount()
		for _, n := range primaries {
			require.NoError(t, n.Stop())
		}
		f.exec(undo...)
		require.NoError(t, f.cluster.Start(t.Context(), primaries...))
		f.awaitLoud("collected while the mirror was not connected", `relaychain_mirror_paused{database="atlas"} 1`)
		mirror(t, primaries[0], "--follow", "--yes", "http://root@"+f.link.Addr()+"/atlas", "atlas")
		f.awaitSame(t)
		require.Eventually(t, func() bool { return f.gapCount() > gaps }, time.Minute, time.Millisecond)
	}
}

func TestABranchThatIsForcedBackBeforeACollectionIsAGap(t *testing.T) {
	f := follow(t)
	f.exec("CALL dolt_branch('b')", "CALL dolt_commit('--allow-empty', '-m', 'Work')", "CALL dolt_branch('-f', 'b', 'main')")
	f.awaitSame(t)
	gaps := f.gapCount()
	// Dolt dates a branch by the second. Within that of its last change, going back leaves the bytes of a restore.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	f.link.Set(faultnet.Conditions{Delay: time.Second}) // so that the collection comes before the next poll
	f.exec("CALL dolt_branch('-f', 'b', 'main~1')", "CALL dolt_gc('--full')")
	f.link.Heal()
	f.awaitSame(t)
	require.Eventually(t, func() bool { return f.gapCount() > gaps }, time.Minute, time.Millisecond)
}

func TestCollectionsThatRaceTheMirrorNeverPauseIt(t *testing.T) {
	f := follow(t)
	for round := range 12 {
		f.link.Set(faultnet.Conditions{Delay: time.Duration(round%4) * 15 * time.Millisecond})
		f.exec("CALL dolt_branch('b')",
			fmt.Sprintf("CALL `atlas/b`.dolt_commit('--allow-empty', '-m', 'Work %d')", round))
		f.awaitSame(t)
		f.exec("CALL dolt_branch('-D', 'b')", "CALL dolt_gc()")
		if round%3 == 0 {
			f.exec(fmt.Sprintf("CALL dolt_tag('v%d')", round), "CALL dolt_gc()")
		}
		f.awaitSame(t)
	}
}

func TestARestoredDoltPausesTheMirrorLoudly(t *testing.T) {
	f := follow(t)
	backup := "file://" + t.TempDir()
	f.exec("CALL dolt_gc()", "CALL dolt_backup('sync-url', '"+backup+"')",
		"CALL dolt_commit('--allow-empty', '-m', 'Lost')")
	f.awaitSame(t)
	f.dolt.Kill()
	restoring := dolttest.NewDolt(t)
	restoring.Run("backup", "restore", backup, "atlas")
	store := filepath.Join(f.dolt.Dir(), ".dolt")
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.Rename(filepath.Join(restoring.Dir, "atlas", ".dolt"), store))
	f.dolt.Start()
	f.awaitLoud("restored from an older backup", `relaychain_mirror_paused{database="atlas"} 1`)
}

func TestAQuickRestoreAndCollectionInARunningDoltPauseTheMirror(t *testing.T) {
	f := follow(t)
	backup := "file://" + t.TempDir()
	f.exec("CALL dolt_backup('sync-url', '"+backup+"')", "CALL dolt_branch('lost')")
	f.awaitSame(t)
	time.Sleep(6 * time.Second) // until the polls are at their slowest
	f.dolt.DB.SetMaxOpenConns(1)
	f.exec("CALL dolt_backup('restore', '--force', '"+backup+"', 'atlas')", "USE atlas", "CALL dolt_gc()")
	f.awaitLoud("restored from an older backup", `relaychain_mirror_paused{database="atlas"} 1`)
}

func TestAMirrorThatIsBehindIsLoud(t *testing.T) {
	f := follow(t)
	for _, n := range f.cluster.Nodes(status.Primary) {
		require.NoError(t, n.Set(config.Overrides{"max_staleness": "3s"}))
	}
	f.link.Set(faultnet.Conditions{BytesPerSecond: 10_000})
	f.exec("CREATE TABLE big (id CHAR(36) PRIMARY KEY)",
		"INSERT INTO big WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 150) "+
			"SELECT UUID() FROM n a, n b")
	f.exec("CALL dolt_commit('-Am', 'Import')")
	f.awaitLoud("behind its source", `relaychain_mirror_lag_seconds{database="atlas"} ([3-9]|\d\d)`)
	f.link.Heal()
	f.awaitSame(t)
}

func TestPausedPrimariesDoNotHoldUpDoltsCollection(t *testing.T) {
	f := follow(t)
	require.NoError(t, f.write(1, 0))
	f.check() // a delete that a new leader found collected would pause the mirror
	each := func(do func(*localcluster.Node) error) {
		for _, n := range f.cluster.Nodes(status.Primary) {
			require.NoError(t, do(n))
		}
	}
	each((*localcluster.Node).Pause)
	began := time.Now()
	f.exec("CALL dolt_gc()")
	t.Log("the collection took", time.Since(began))
	each((*localcluster.Node).Resume)
	f.exec("CALL dolt_branch('later')")
	f.awaitSame(t)
}

// BenchmarkIdleMirror gives the share of a core that a mirror takes, in Dolt and on the leader, while nothing changes.
func BenchmarkIdleMirror(b *testing.B) {
	f := follow(b)
	seen, err := f.cluster.Node("primary-1").Client.Status(b.Context())
	require.NoError(b, err)
	leader := f.cluster.Node(seen.Cluster.Leader).PID()
	time.Sleep(10 * time.Second)
	dolt, node := cpuSeconds(b, f.dolt.PID()), cpuSeconds(b, leader)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(cpuSeconds(b, f.dolt.PID())-dolt)/b.Elapsed().Seconds(), "dolt-%")
	b.ReportMetric(100*(cpuSeconds(b, leader)-node)/b.Elapsed().Seconds(), "leader-%")
}

func cpuSeconds(b *testing.B, pid int) float64 {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	return stat.CPUTime()
}

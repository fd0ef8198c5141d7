package bench_test

import (
	"database/sql"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const tiny = "--system relaychain --primaries 1 --relays 2 --replicas 2 --data 1MB --import 1MB " +
	"--branches 30 --backlog 100 --changes 40/s --writers 4 --queries 200 --readers 1 --duration 1500ms --warmup 0s "

func run(t *testing.T, flags string) (*bench.Result, error) {
	var o bench.Options
	if _, err := kong.Must(&o).Parse(strings.Fields(tiny + flags)); err != nil {
		return nil, err
	}
	if (o.RoundTrip > 0 || o.LinkRate > 0 || o.NodeRate > 0) && os.Getuid() != 0 {
		t.Skip("links need root")
	}
	if o.System != "dolt" {
		o.Binary = localtest.Binary(t)
	}
	return bench.Run(t.Context(), o, slog.New(slog.NewTextHandler(t.Output(), nil)))
}

func clean(t *testing.T, flags string) *bench.Result {
	result, err := run(t, flags)
	require.NoError(t, err)
	require.Zero(t, result.Violations, result.Examples)
	return result
}

// The scenarios share one directory, so each also shows that what the one before left can be taken up.
func TestEveryScenarioGivesItsFigure(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct{ flags, figure string }{
		{"mixed --audit", "bytes_per_change_per_hop"},
		{"mixed --round-trip 80ms --set discover=false --branches 40", "lag"},
		{"branch-lag --round-trip 20ms --loss 2 --burst 5ms --jitter 2ms --pause 100ms --congestion reno", "links"},
		{"new-replica --hops 2 --link-rate 100Mbit --rival --plain-tcp", "whole_over_plain_tcp"},
		{"big-commit --hops 2 --round-trip 20ms --link-rate 100Mbit --loss 3 --jitter 5ms", "whole_seconds"},
		{"import", "import_to_last_replica_seconds"},
		{"big-commit --hops 3 --link-rate 100Mbit --node-rate 1Gbit", "whole_over_one_link"},
		{"editing --commits 20/s --hops 2 --round-trip 10ms --link-rate 1Gbit", "limit"},
		{"scattered --rows 50", "kb_per_commit"},
		{"branch-lag", "readable"},
		{"changesets --features 10000 --commits 30/s", "read_back_p99_ms"},
		{"changesets --features 10000", "kb_per_commit"},
		{"branch-writes", "commits_per_second"},
		{"catch-up-big --link-rate 1Gbit --hops 1", "whole_over_one_link"},
		{"empty-replicas", "first_query_seconds"},
		{"empty-tree --node-rate 1Gbit", "whole_over_one_link"},
		{"cache", "query_hit_percent"},
		{"cold", "scan_seconds"},
		{"restarts", "nodes_restarted"},
		{"relay-killed", "event_lag"},
		{"relay-silent", "event_lag"},
		{"writes", "confirm"},
		{"load", "load_rows_per_second"},
		{"reads", "index_queries_per_second_per_core"},
		{"catch-up", "first_query_seconds"},
		{"new-replica", "copy_mb_per_second"},
		{"own-copy", "collect_and_verify_seconds"},
		{"collection", "collection_seconds"},
	} {
		t.Run(c.flags, func(t *testing.T) {
			if c.flags != "mixed --audit" {
				c.flags += " --branches 40"
			}
			result := clean(t, "--dir "+dir+" --scenario "+c.flags)
			text, err := json.Marshal(result)
			require.NoError(t, err)
			require.Contains(t, string(text), `"`+c.figure+`":`)
			if strings.Contains(c.flags, "80ms") {
				require.GreaterOrEqual(t, result.Lag.P50, 80.0, "two links between regions")
			}
		})
	}
	_, err := run(t, "--dir "+dir+" --seed 2")
	require.ErrorContains(t, err, "was prepared with --seed 1")
}

func TestARowThatIsNotInTheModelIsAViolation(t *testing.T) {
	cluster := localtest.Up(t, config.Standard(1, 0, 1))
	require.NoError(t, cluster.WriteManifest())
	flags := "--cluster " + cluster.ManifestPath()
	result := clean(t, flags)
	require.EqualValues(t, 60, result.Lag.Samples)
	require.Positive(t, result.Query.Samples)
	clean(t, flags+" --changes 0/s")

	db, err := sql.Open("mysql", cluster.Nodes()[0].DSN("atlas"))
	require.NoError(t, err)
	defer db.Close()
	_, err = db.ExecContext(t.Context(), "UPDATE `atlas/b0`.places SET lat_e7 = 0")
	require.NoError(t, err)

	result, err = run(t, flags+" --changes 0/s")
	require.NoError(t, err)
	require.Positive(t, result.Violations)
	require.Contains(t, result.Examples[0], "`atlas/b0`.places")
}

func TestARunWhoseLogWasPrunedKeepsItsMeasures(t *testing.T) {
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "1s"}
	cluster := localtest.Up(t, topology)
	require.NoError(t, cluster.WriteManifest())
	result := clean(t, "--cluster "+cluster.ManifestPath()+" --duration 8s")
	require.EqualValues(t, 320, result.Lag.Samples)
	require.Contains(t, strings.Join(result.Examples, "\n"), "was pruned")
}

func TestHistoryLiesBehindEveryBranch(t *testing.T) {
	cluster := localtest.Up(t, config.Standard(1, 0, 1))
	require.NoError(t, cluster.WriteManifest())
	flags := "--cluster " + cluster.ManifestPath()
	clean(t, flags+" --history 200 --changes 0/s --duration 500ms --uniform")

	db, err := sql.Open("mysql", cluster.Nodes()[0].DSN("atlas"))
	require.NoError(t, err)
	defer db.Close()
	var commits int
	require.NoError(t, db.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM `atlas/b7`.dolt_log").Scan(&commits))
	require.InDelta(t, 205, commits, 5)

	_, err = run(t, flags)
	require.ErrorContains(t, err, "--history 200")
}

func TestARunOutlivesTheLeader(t *testing.T) {
	cluster := localtest.Up(t, config.Standard(3, 0, 1))
	require.NoError(t, cluster.WriteManifest())
	flags := "--cluster " + cluster.ManifestPath()
	clean(t, flags+" --changes 0/s --duration 100ms")

	client := cluster.Nodes()[0].Client
	before, err := client.Status(t.Context())
	require.NoError(t, err)
	go func() {
		_, _ = client.Log(t.Context(),
			httpapi.LogQuery{After: before.Cluster.Position + 5, Limit: 1, Wait: 20 * time.Second})
		cluster.Node(before.Cluster.Leader).Kill()
	}()
	result := clean(t, flags+" --duration 4s")
	require.Positive(t, result.Failures)
	require.EqualValues(t, 160, result.Lag.Samples)
}

func TestBadFlagsAreNamed(t *testing.T) {
	for flags, want := range map[string]string{
		"--scenario fast":                   `no scenario "fast"`,
		"--changes 200":                     "is not a rate",
		"--changes NaN/s":                   "--changes",
		"--changes 1e9/s":                   "--changes",
		"--replicas=-1":                     "--replicas must be from 0",
		"--replicas 0":                      "need --scenario changesets",
		"--no-merges":                       "need --scenario changesets",
		"--trace file":                      "need --scenario changesets",
		"--one-branch":                      "need --scenario changesets",
		"--link-rate 100MB":                 "is not a link's rate",
		"--system mariadb":                  "has only the scenarios",
		"--rival":                           "--rival needs --link-rate",
		"--loss 101":                        "--loss must be from 0",
		"--ranges 2":                        "--ranges",
		"--set hold=soon":                   "soon",
		"--scenario catch-up --system dolt": "a RelayChain cluster of its own",
	} {
		_, err := run(t, flags)
		require.ErrorContains(t, err, want, flags)
	}
}

func TestNoReplicaIsRefusedWithFlagsThatNeedOne(t *testing.T) {
	for flags, want := range map[string]string{
		"--relays 1":  "needs --relays 0 and --queries 0",
		"--queries 1": "needs --relays 0 and --queries 0",
		"--hops 2":    "does not work with",
		"--loss 1":    "does not work with",
	} {
		_, err := run(t, "--scenario changesets --replicas 0 --relays 0 --queries 0 "+flags)
		require.ErrorContains(t, err, want, flags)
	}
}

func TestVariantsOfTheChangesets(t *testing.T) {
	const changesets = 45
	common := "--dir " + t.TempDir() + " --scenario changesets --primaries 3 --features 20000 --commits 30/s "
	for _, flags := range []string{"--no-merges", "--one-branch"} {
		trace := filepath.Join(t.TempDir(), "trace")
		result := clean(t, common+flags+" --trace "+trace)
		lines, err := os.ReadFile(trace)
		require.NoError(t, err)
		require.Equal(t, changesets, strings.Count(string(lines), `"read_at":{"replica-`))
		slowest := result.Stages[1]
		require.InEpsilon(t, result.Lag.Max,
			slowest.Late+slowest.Statements+slowest.Commit+slowest.Half+slowest.NineTenths+slowest.Last, 0.01)
		require.EqualValues(t, changesets, result.Lag.Samples, flags)
		require.InEpsilon(t, changesets/result.Seconds, result.Figures["changesets_per_second"], 1e-6)
		cost := func(kind string) float64 { return result.Figures[kind+"_cpu_ms_per_changeset"] }
		ofRole := func(role status.Role) float64 { return result.Usage[role].Cores * result.Seconds * 1000 / changesets }
		require.Positive(t, cost("origin"))
		require.Positive(t, cost("voter"))
		require.InEpsilon(t, ofRole(status.Primary)/ofRole(status.Relay), (cost("origin")+2*cost("voter"))/(2*cost("relay")), 1e-6)
		require.InEpsilon(t, ofRole(status.Replica)/ofRole(status.Relay), cost("replica")/cost("relay"), 1e-6)
	}

	result := clean(t, common+"--relays 0 --replicas 0 --queries 0")
	require.Greater(t, result.Lag.Samples, int64(changesets), "merges are samples too")
	var slowest float64
	for _, class := range result.Commits {
		slowest = max(slowest, class.Confirmed.Max)
	}
	require.Positive(t, slowest)
	require.GreaterOrEqual(t, result.Lag.Max, slowest)
	require.Contains(t, result.Figures, "origin_cpu_ms_per_changeset")
	require.NotContains(t, result.Figures, "replica_cpu_ms_per_changeset")
	require.NotContains(t, result.Figures, "read_back_p99_ms")
}

func TestOrdinaryDatabasesDoTheSameWork(t *testing.T) {
	for system, program := range map[string]string{"postgresql": "initdb", "mariadb": "mariadbd"} {
		t.Run(system, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(program, "is not on PATH")
			}
			flags := "--dir " + t.TempDir() + " --system " + system
			result := clean(t, flags+" --scenario big-commit --hops 2 --replicas 1")
			require.Zero(t, result.Failures, result.Examples)
			require.Positive(t, result.Figures["readable_seconds"])

			result = clean(t, flags+" --scenario branch-lag --round-trip 40ms --loss 1")
			require.GreaterOrEqual(t, result.Commits[0].Readable.P50, 40.0, "two links between regions")
		})
	}
}

func TestPostGISMakesTheSameChangesets(t *testing.T) {
	if _, err := exec.LookPath("initdb"); err != nil {
		t.Skip("initdb is not on PATH")
	}
	for _, followers := range []string{"", "--relays 0 --replicas 0 --queries 0"} {
		result, err := run(t, "--system postgresql --scenario changesets --features 10000 --commits 30/s "+followers)
		if errors.Is(err, drive.ErrNoPostGIS) {
			t.Skip(err)
		}
		require.NoError(t, err)
		require.Zero(t, result.Violations+result.Failures, result.Examples)
		require.EqualValues(t, 45, result.Lag.Samples)
		require.Equal(t, result.Replicas > 0, result.Query.Samples > 0, "replicas have readers")
		require.Positive(t, result.Figures["origin_cpu_ms_per_changeset"])
	}
}

func TestDoltDoesTheSameWork(t *testing.T) {
	if _, err := exec.LookPath("dolt"); err != nil {
		t.Skip("dolt is not on PATH")
	}
	// Its violations are its own affair, but it must agree with the model when it is alone.
	dir := t.TempDir()
	require.Positive(t, clean(t, "--system dolt --scenario writes --dir "+dir).Confirm.Samples)
	result, err := run(t, "--system dolt --changes 10/s --dir "+dir)
	require.NoError(t, err)
	require.EqualValues(t, 15, result.Lag.Samples)
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

type scenario struct {
	name, about string
	// ownNodes says that it starts or stops nodes, and so needs a testbed.Local.
	ownNodes bool
	// positions says that it follows commits by their log positions, which Dolt lacks.
	positions bool
	// oneBranch says that its own transactions need no branches, so that an ordinary database can run them.
	oneBranch bool
	// startsEmpty says that the followers of a --cluster are not running yet.
	startsEmpty bool
	// shape overrides the flags that the scenario has no use for. It may be nil.
	shape func(*trial)
	// settle is called while only the primaries are up, and may be nil. run is called once all nodes are up.
	settle, run step
}

func scenarios() []scenario {
	followers := func(relays, replicas int) func(*trial) {
		return func(t *trial) { t.layout.Relays, t.layout.Replicas = relays, replicas }
	}
	allDiamonds := func(t *trial) { t.layout.Relays, t.layout.TwoUpstreams = max(t.Relays, 2), 1 }
	return []scenario{
		{name: changesetsScenario, about: "--commits that edit a map of --features, with merges, bots and --queries",
			positions: true, oneBranch: true, shape: (*trial).shapeChangesets, settle: (*trial).loadWorld,
			run: (*trial).changesets},
		{name: "mixed", about: "lag to the last replica under queries", run: (*trial).steady},
		{name: "import", about: "mixed, with one big commit", run: (*trial).bigCommit},
		{name: "big-commit",
			about:     "mixed, timing --import of new rows to the last replica, with --commits to the same branch",
			positions: true, oneBranch: true, run: (*trial).bigInsert},
		{name: "editing", about: "mixed, with --commits of every size up to --import, and merges",
			positions: true, run: (*trial).editing},
		{name: "scattered", about: "mixed, with --commits that each update --rows far apart",
			positions: true, oneBranch: true, run: (*trial).scattered},
		{name: "branch-lag", about: "mixed, with --commits of one row to one branch",
			positions: true, oneBranch: true, run: (*trial).branchLag},
		{name: "branch-writes", about: "--writers make a --backlog of one-row commits to one branch",
			positions: true, oneBranch: true, run: (*trial).branchWrites},
		{name: "collection", about: "mixed, while all nodes collect garbage every 4 s",
			ownNodes: true, shape: (*trial).shapeCollection, settle: (*trial).collectPrepared,
			run: (*trial).collection},
		{name: "restarts", about: "mixed, killing and restarting a relay and some replicas, with --audit",
			ownNodes: true, run: (*trial).restarts},
		{name: "relay-killed", about: "mixed, killing a relay; all replicas have two",
			ownNodes: true, shape: allDiamonds, run: (*trial).relayKilled},
		{name: "relay-silent", about: "the same, freezing it",
			ownNodes: true, shape: allDiamonds, run: (*trial).relaySilent},
		{name: "writes", about: "changes a second at the primaries alone",
			shape: followers(0, 0), run: (*trial).writes},
		{name: "load", about: "LOAD DATA at the primaries alone", shape: followers(0, 0), run: (*trial).bulkLoad},
		{name: "reads", about: "point, range and index queries a second per core",
			shape: (*trial).shapeReads, run: (*trial).reads},
		{name: "catch-up", about: "a replica returns after --backlog changes",
			ownNodes: true, shape: followers(1, 1), run: (*trial).catchUp},
		{name: "catch-up-big", about: "the same after --import of new rows, in commits of --rows",
			ownNodes: true, shape: followers(1, 1), run: (*trial).catchUpBig},
		{name: "new-replica", about: "an empty replica copies from a relay",
			ownNodes: true, shape: followers(1, 1), run: (*trial).emptyReplicas},
		{name: "empty-replicas", about: "all replicas start at once, empty",
			positions: true, startsEmpty: true, run: (*trial).emptyReplicas},
		{name: "empty-tree", about: "all relays and replicas do",
			positions: true, startsEmpty: true, run: (*trial).emptyTree},
		{name: "cache", about: "mixed, on a full replica and one that only caches a twentieth of the data",
			ownNodes: true, shape: shapeCache(2), run: (*trial).cache},
		{name: "cold", about: "point reads and a scan on a replica that holds nothing",
			ownNodes: true, shape: shapeCache(1), run: (*trial).cold},
		{name: "own-copy",
			about:    "new-replica, then mixed on its unshared files while it collects in full and verifies",
			ownNodes: true, shape: followers(1, 1), run: (*trial).ownCopy},
	}
}

// listScenarios lists the scenarios, one a line, for a help text.
func listScenarios() string {
	var list strings.Builder
	for _, s := range scenarios() {
		fmt.Fprintf(&list, "  %-14s %s\n", s.name, s.about)
	}
	return list.String()
}

func findScenario(name string) (scenario, error) {
	all := scenarios()
	if i := slices.IndexFunc(all, func(s scenario) bool { return strings.EqualFold(s.name, name) }); i >= 0 {
		return all[i], nil
	}
	return scenario{}, fmt.Errorf("there is no scenario %q; these are the ones:\n%s", name, listScenarios())
}

func (t *trial) cluster() *localcluster.Cluster { return t.local().Cluster }

func (t *trial) local() *testbed.Local { return t.bed.(*testbed.Local) }

func (t *trial) steady(ctx context.Context) error { return t.mixed(ctx, drive.RecentLog, nil) }

// importAtlas has roads of the size to import, which no earlier run has loaded.
func (t *trial) importAtlas() mapdata.Atlas {
	return mapdata.Atlas{Seed: t.Seed + (t.record.Runs+1)<<32, Bytes: 2 * t.Import.Bytes}
}

func (t *trial) bigCommit(ctx context.Context) error {
	return t.mixedAround(ctx, drive.RecentLog, "import_to_last_replica_seconds", func(ctx context.Context) error {
		if err := t.target.Import(ctx, t.importAtlas()); err != nil {
			return err
		}
		return t.target.CheckImport(ctx, t.importAtlas())
	})
}

func (t *trial) bulkLoad(ctx context.Context) error {
	t.record.Runs++
	if err := t.saveRecord(); err != nil {
		return err
	}
	atlas, stopMeter := t.importAtlas(), t.meter()
	if err := t.target.Import(ctx, atlas); err != nil {
		return err
	}
	stopMeter()
	t.result.Figures["load_rows_per_second"] = float64(atlas.Rows(mapdata.Roads)) / t.result.Seconds
	t.result.Figures["load_mb_per_second"] = float64(t.Import.Bytes) / 1e6 / t.result.Seconds
	target := t.target
	target.Replicas = target.Primaries[:1]
	return target.CheckImport(ctx, atlas)
}

// backlog makes changes as fast as the primaries take them.
func (t *trial) backlog(ctx context.Context) (played, error) {
	p, err := t.play(ctx, t.primariesOnly(), workload.Churn{Count: t.Backlog}, drive.Load{Writers: t.Writers}, nil)
	t.result.Seconds = float64(t.Backlog) / t.result.ChangesPerSecond
	return p, err
}

func (t *trial) writes(ctx context.Context) error {
	p, err := t.backlog(ctx)
	if err != nil {
		return err
	}
	target := t.target
	target.Replicas = target.Primaries[len(target.Primaries)-1:]
	return t.audit(ctx, target, p, drive.RecentLog)
}

// shapeReads has one server on a few cores, which the readers can keep busy. Dolt's is a plain one, its fastest.
func (t *trial) shapeReads() {
	t.layout.Relays, t.layout.Replicas, t.layout.ReaderCPUs = 0, 1, min(4, (runtime.NumCPU()+1)/2)
	if t.system == dolt {
		t.layout.Replicas = 0
	}
}

func (t *trial) reads(ctx context.Context) error {
	target, role, load := t.target, status.Replica, t.load()
	if len(target.Replicas) == 0 {
		role, target.Replicas = status.Primary, target.Primaries[:1]
	}
	shapes := []workload.Shape{workload.Area, workload.Index, workload.Range, workload.Point}
	if t.Windows == 0 {
		shapes = shapes[1:]
	}
	load.QueryRate, load.Readers, load.Duration = 0, t.Readers*t.layout.ReaderCPUs*2, t.Duration/time.Duration(len(shapes))
	for _, shape := range shapes {
		share := map[workload.Shape]float64{shape: 1}
		load.Ranges, load.Indexes, load.Windows = share[workload.Range], share[workload.Index], share[workload.Area]
		if _, err := t.play(ctx, target, workload.Churn{}, load, nil); err != nil {
			return err
		}
		name := string(shape) + "_queries_per_second"
		t.result.Figures[name] = t.result.QueriesPerSecond
		if cores := t.result.Usage[role].Cores; cores > 0 {
			t.result.Figures[name+"_per_core"] = t.result.QueriesPerSecond / cores
		}
	}
	return nil
}

// ownCopy is for a replica under a memory cap. Seeded files would be in the page cache already, on another's account.
func (t *trial) ownCopy(ctx context.Context) error {
	if err := t.emptyReplicas(ctx); err != nil {
		return err
	}
	replica := t.cluster().Nodes(status.Replica)[0].Client
	const depth = drive.RecentLog | drive.Branches
	return t.mixedAround(ctx, depth, "collect_and_verify_seconds", func(ctx context.Context) error {
		if _, err := replica.Collect(ctx, httpapi.CollectRequest{Full: true}); err != nil {
			return err
		}
		verified, err := replica.Verify(ctx, nil)
		for _, problem := range verified.Problems {
			t.found.Violation(errors.New(problem))
		}
		return err
	})
}

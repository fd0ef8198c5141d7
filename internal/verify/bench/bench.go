// Package bench measures a whole cluster through SQL, and checks every answer that it gets.
//
// Package workload plans the work and knows the right answers, drive plays it and times it, and testbed runs the nodes.
// This package prepares the data, and puts those parts together as scenarios.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
)

// The systems that can be measured.
const (
	relayChain = "relaychain"
	dolt       = "dolt"
	both       = "both"
)

// Run measures one scenario, and tells logger of its progress. Wrong answers are in the Result, and are no error.
// If only the audit or the comparison with Dolt fails, Run returns both a Result and an error.
func Run(ctx context.Context, o Options, logger *slog.Logger) (result *Result, err error) {
	s, err := findScenario(o.Scenario)
	if err = errors.Join(err, o.check()); err != nil {
		return nil, err
	}
	ordinary := drive.Ordinary(o.System)
	isOrdinary := ordinary == drive.PostgreSQL || ordinary == drive.MariaDB
	_, noDolt := exec.LookPath(dolt)
	switch {
	case s.ownNodes && (o.Cluster != "" || o.System == dolt):
		return nil, fmt.Errorf("the %s scenario needs a RelayChain cluster of its own: "+
			"it works with neither --cluster nor --system dolt", s.name)
	case s.positions && o.System == dolt:
		return nil, fmt.Errorf("the %s scenario does not work with --system dolt", s.name)
	case o.System == dolt && o.links().Exist():
		return nil, errors.New("--system dolt runs only on loopback, without slow links")
	case o.System == dolt && noDolt != nil:
		return nil, noDolt
	case isOrdinary && (!s.oneBranch || o.Cluster != ""):
		return nil, fmt.Errorf("--system %s works without --cluster, and has only the scenarios "+
			"changesets, big-commit, scattered, branch-lag and branch-writes", o.System)
	case o.Pause > 0 && (o.Cluster != "" || o.Hops == 1 || o.Hops == 0 && o.Relays == 0):
		return nil, errors.New("--pause needs a relay that the benchmark itself has started")
	case o.Dir == "" && o.Cluster != "":
		o.Dir = filepath.Dir(o.Cluster)
	case o.Dir == "" || isOrdinary: // An ordinary database keeps nothing from one run to the next.
		if o.Dir, err = os.MkdirTemp("", "relaychain-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(o.Dir)
	}
	if isOrdinary && s.name != changesetsScenario {
		o.Changes, o.Queries = 0, 0 // they need branches
	}
	if o.System != dolt {
		system := o.System
		if system == both {
			system = relayChain
		}
		result, err = newTrial(system, s, o, logger).run(ctx)
		suitsDolt := noDolt == nil && !s.ownNodes && !s.positions && o.Cluster == "" && !o.links().Exist()
		if err != nil || o.System != both || !suitsDolt {
			return result, err
		}
	}
	peer, err := newTrial(dolt, s, o.forDolt(), logger).run(ctx)
	if result == nil {
		return peer, err
	}
	result.Dolt = peer
	return result, err
}

// trial is one scenario on one system.
type trial struct {
	Options
	system   string
	scenario scenario
	layout   testbed.Layout
	logger   *slog.Logger

	network *testbed.Network
	bed     testbed.Bed
	// target is set by populate, for the scenario.
	target drive.Target
	found  drive.Recorder
	record record
	result Result
}

// step is one part of a trial.
type step func(*trial, context.Context) error

func newTrial(system string, s scenario, o Options, logger *slog.Logger) *trial {
	t := &trial{Options: o, system: system, scenario: s, logger: logger.With("system", system), layout: testbed.Layout{
		Primaries: o.Primaries, Relays: o.Relays, Replicas: o.Replicas, TwoUpstreams: o.TwoUpstreams, Settings: o.Set,
		Links: o.links(),
	}}
	if s.shape != nil {
		s.shape(t)
	}
	if o.Hops > 0 && system != dolt {
		t.layout.Chain, t.layout.Relays = true, o.Hops-1
	}
	return t
}

func (t *trial) run(ctx context.Context) (_ *Result, err error) {
	t.result = Result{
		Format: resultFormat, System: t.system, Scenario: t.scenario.name, Seed: t.Seed, Cores: runtime.NumCPU(),
		Branches: t.Branches, DataBytes: t.Data.Bytes, Figures: map[string]float64{},
	}
	if err := t.readRecord(); err != nil {
		return nil, err
	}
	if t.Cluster == "" {
		if t.network, err = testbed.OpenNetwork(t.layout); err != nil {
			return nil, err
		}
		defer t.network.Close()
	}
	if t.bed, err = t.open(ctx); err != nil {
		return nil, err
	}
	defer t.bed.Close()
	for _, step := range []step{(*trial).prepare, t.scenario.settle, (*trial).populate, (*trial).measure} {
		if step != nil && err == nil {
			err = step(t, ctx)
		}
	}
	if err != nil {
		err = fmt.Errorf("measure %s: %w", t.system, err)
	}
	if err != nil && !errors.Is(err, errAudit) {
		return nil, err
	}
	t.result.Findings = t.found.Sum()
	t.result.LagP99 = max(t.result.Lag.P99, t.result.EventLag.P99)
	return &t.result, err
}

func (t *trial) open(ctx context.Context) (testbed.Bed, error) {
	switch dir := filepath.Join(t.Dir, t.system); {
	case t.system == dolt:
		return testbed.OpenDolt(ctx, dir, dolt, t.layout)
	case t.system != relayChain:
		return testbed.OpenOrdinary(ctx, drive.Ordinary(t.system), t.layout, t.network)
	case t.Cluster != "":
		return testbed.OpenExisting(t.Cluster, t.Login)
	default:
		return testbed.OpenLocal(ctx, dir, t.Binary, t.layout, t.network, t.logger)
	}
}

func (t *trial) populate(ctx context.Context) error {
	t.logger.Info("starting the other nodes")
	if err := t.bed.Populate(ctx); err != nil {
		return err
	}
	target, err := t.bed.Target(ctx)
	if err == nil && (!t.scenario.startsEmpty || t.Cluster == "") {
		err = target.CatchUp(ctx)
	}
	if err != nil {
		return err
	}
	t.target, err = t.bed.Target(ctx) // another primary may have come to lead meanwhile
	t.target.Found, t.result.Replicas = &t.found, len(target.Replicas)
	return err
}

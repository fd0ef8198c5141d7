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
)

// Run measures one scenario, and tells logger of its progress. Wrong answers are in the Result, and are no error.
// If only the comparison with Dolt fails, Run returns both a Result and an error.
func Run(ctx context.Context, o Options, logger *slog.Logger) (result *Result, err error) {
	s, err := findScenario(o.Scenario)
	if err = errors.Join(err, o.check()); err != nil {
		return nil, err
	}
	ordinary := drive.Ordinary(o.System)
	isOrdinary := ordinary == drive.PostgreSQL || ordinary == drive.MariaDB
	doltBinary, noDolt := exec.LookPath(dolt)
	switch {
	case s.ownNodes && (o.Cluster != "" || o.System == dolt):
		return nil, fmt.Errorf("the %s scenario needs a RelayChain cluster of its own: it works with neither --cluster nor --system dolt", s.name)
	case s.positions && o.System == dolt:
		return nil, fmt.Errorf("the %s scenario does not work with --system dolt", s.name)
	case o.System == dolt && noDolt != nil:
		return nil, noDolt
	case isOrdinary && (!s.oneBranch || o.Hops == 0 || o.Cluster != "" || o.slowLinks()):
		return nil, fmt.Errorf("--system %s needs --hops, runs only on loopback, and has only the scenarios big-commit, scattered, branch-lag and branch-writes", o.System)
	case o.Dir == "" && o.Cluster != "":
		o.Dir = filepath.Dir(o.Cluster)
	case o.Dir == "":
		if o.Dir, err = os.MkdirTemp("", "relaychain-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(o.Dir)
	}
	if isOrdinary {
		o.Changes, o.Queries = 0, 0 // they need branches
		return newTrial(o.System, s, o, logger).run(ctx, func(_ string, layout testbed.Layout) (testbed.Bed, error) {
			return testbed.OpenOrdinary(ctx, ordinary, layout)
		})
	}
	if o.System != dolt {
		result, err = newTrial(relayChain, s, o, logger).run(ctx, func(dir string, layout testbed.Layout) (testbed.Bed, error) {
			if o.Cluster != "" {
				return testbed.OpenExisting(o.Cluster, o.Login)
			}
			return testbed.OpenLocal(ctx, dir, o.Binary, layout, logger)
		})
		if err != nil || o.System == relayChain || noDolt != nil || s.ownNodes || s.positions || o.Cluster != "" || o.slowLinks() {
			return result, err
		}
	}
	peer, err := newTrial(dolt, s, o.forDolt(), logger).run(ctx, func(dir string, layout testbed.Layout) (testbed.Bed, error) {
		return testbed.OpenDolt(ctx, dir, doltBinary, layout)
	})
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

	bed    testbed.Bed
	record record
	result Result
}

func newTrial(system string, s scenario, o Options, logger *slog.Logger) *trial {
	t := &trial{Options: o, system: system, scenario: s, logger: logger.With("system", system), layout: testbed.Layout{
		Primaries: o.Primaries, Relays: o.Relays, Replicas: o.Replicas, TwoUpstreams: o.TwoUpstreams, Settings: o.Set,
		Links: testbed.Links{RoundTrip: o.RoundTrip, Rate: o.LinkRate.bytesPerSecond(), NodeRate: o.NodeRate.bytesPerSecond(), Queue: o.Queue},
	}}
	if s.shape != nil {
		s.shape(t)
	}
	if o.Hops > 0 && system != dolt {
		t.layout.Chain, t.layout.Relays = true, o.Hops-1
	}
	return t
}

func (t *trial) run(ctx context.Context, open func(dir string, layout testbed.Layout) (testbed.Bed, error)) (_ *Result, err error) {
	t.result = Result{
		Format: resultFormat, System: t.system, Scenario: t.scenario.name, Seed: t.Seed, Cores: runtime.NumCPU(),
		Branches: t.Branches, DataBytes: t.Data.Bytes, Figures: map[string]float64{},
	}
	if err := t.readRecord(); err != nil {
		return nil, err
	}
	if t.bed, err = open(filepath.Join(t.Dir, t.system), t.layout); err != nil {
		return nil, err
	}
	defer t.bed.Close()
	for _, step := range []func(*trial, context.Context) error{(*trial).prepare, t.scenario.settle, (*trial).populate, t.scenario.run} {
		if step == nil {
			continue
		}
		if err := step(t, ctx); err != nil {
			return nil, fmt.Errorf("measure %s: %w", t.system, err)
		}
	}
	t.result.LagP99 = max(t.result.Lag.P99, t.result.EventLag.P99)
	return &t.result, nil
}

func (t *trial) populate(ctx context.Context) error {
	t.logger.Info("starting the other nodes")
	if err := t.bed.Populate(ctx); err != nil {
		return err
	}
	target, err := t.bed.Target(ctx)
	if err != nil {
		return err
	}
	t.result.Replicas = len(target.Replicas)
	if t.scenario.startsEmpty && t.Cluster != "" {
		return nil
	}
	return target.CatchUp(ctx)
}

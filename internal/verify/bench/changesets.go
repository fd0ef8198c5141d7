package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/bench/changeset"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

const changesetsScenario = "changesets"

func (t *trial) world() changeset.World { return changeset.World{Seed: t.Seed, Nodes: t.Features} }

// shapeChangesets shrinks the tables that the scenario does not read.
func (t *trial) shapeChangesets() { t.Data.Bytes = min(t.Data.Bytes, 1e6) }

func (t *trial) loadWorld(ctx context.Context) error {
	target, err := t.bed.Target(ctx)
	if err != nil {
		return err
	}
	if target.Ordinary == drive.MariaDB {
		return errors.New("the changesets are not written in MariaDB's dialect")
	}
	t.logger.Info("loading the map", "points", t.Features)
	return target.LoadWorld(ctx, t.world())
}

// changesets times edits of a map from their first statement, beside readers.
func (t *trial) changesets(ctx context.Context) error {
	plan, err := changeset.NewPlan(changeset.Session{
		World: t.world(), Dialect: t.target.Dialect(), Changesets: t.commitCount(), Over: t.Duration, Run: t.record.Runs,
		NoMerges: t.NoMerges, OneBranch: t.OneBranch,
	})
	if err != nil {
		return err
	}
	t.record.Runs++
	transactor := drive.NewTransactor(t.target, t.catalog().Atlas, t.Writers)
	defer transactor.Close()
	if err := cmp.Or(t.saveRecord(), transactor.Connect(ctx)); err != nil {
		return err
	}
	t.logger.Info("running", "changesets", plan.Changesets, "replicas", len(t.target.Replicas))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		t.result.Query, err = t.target.Browse(ctx, plan, t.load())
		t.result.QueriesPerSecond = float64(t.result.Query.Samples) / t.Duration.Seconds()
		return err
	})
	group.Go(func() error {
		parallel.Sleep(ctx, t.Warmup)
		before, err := t.traffic(ctx)
		if err != nil {
			return err
		}
		stopMeter := t.meter()
		passages, err := transactor.Play(ctx, plan.Transactions)
		if err != nil {
			return err
		}
		stopMeter()
		err = cmp.Or(t.target.CatchUp(ctx), t.noteTraffic(ctx, before), t.reviewWithoutReplicas(ctx, plan))
		t.noteChangesets(passages)
		t.noteCosts(plan.Changesets)
		return cmp.Or(err, t.writeTrace(passages))
	})
	return group.Wait()
}

// reviewWithoutReplicas checks the rows at the origin, if no replica has given them.
func (t *trial) reviewWithoutReplicas(ctx context.Context, plan *changeset.Plan) error {
	target := t.target
	if len(target.Replicas) > 0 {
		return nil
	}
	target.Replicas = target.Primaries[:1]
	return cmp.Or(target.CatchUp(ctx), target.Review(ctx, plan.Transactions))
}

func (t *trial) noteChangesets(passages []*drive.Passage) {
	var lags, fromCommit, readBack []time.Duration
	var content int64
	for _, p := range passages {
		lags, fromCommit = append(lags, p.Lag()), append(fromCommit, p.Lag()-p.Writing)
		readBack = append(readBack, max(p.Lag(), p.Writing+p.AllRead))
		content += p.News
	}
	figures, count := t.result.Figures, float64(max(1, len(passages)))
	t.result.Lag, t.result.Commits, t.result.Stages = drive.Summarize(lags), t.classify(passages), stagesOf(passages)
	figures["from_commit_p99_ms"] = drive.Summarize(fromCommit).P99
	figures["content_kb_per_commit"] = float64(content) / 1000 / count
	if len(t.target.Replicas) > 0 {
		figures["read_back_p99_ms"] = drive.Summarize(readBack).P99
		figures["kb_per_commit"] = figures["received_mb"] * 1000 / count
	}
}

// noteCosts charges the changesets with all the time and CPU of the run, which includes their merges and the readers.
// The origin is the primary that the writers began with. Each other figure is the mean of the nodes of its kind.
func (t *trial) noteCosts(changesets int) {
	if changesets == 0 {
		return
	}
	t.result.Figures["changesets_per_second"] = float64(changesets) / t.result.Seconds
	spent := map[string][]float64{}
	for role, kind := range map[status.Role]string{status.Primary: "voter", status.Relay: "relay", status.Replica: "replica"} {
		for node, seconds := range t.result.Usage[role].CPUSeconds {
			if node == t.target.Primaries[0].Name {
				spent["origin"] = []float64{seconds}
			} else {
				spent[kind] = append(spent[kind], seconds)
			}
		}
	}
	for kind, nodes := range spent {
		for _, seconds := range nodes {
			t.result.Figures[kind+"_cpu_ms_per_changeset"] += seconds * 1000 / float64(len(nodes)*changesets)
		}
	}
}

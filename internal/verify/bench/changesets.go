package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/changeset"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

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
		err = cmp.Or(t.target.CatchUp(ctx), t.noteTraffic(ctx, before))
		t.noteChangesets(passages)
		return err
	})
	return group.Wait()
}

func (t *trial) noteChangesets(passages []*drive.Passage) {
	var lags, fromCommit, readBack []time.Duration
	var content int64
	for _, p := range passages {
		lags, fromCommit = append(lags, p.Writing+p.Readable), append(fromCommit, p.Readable)
		readBack = append(readBack, p.Writing+max(p.Readable, p.AllRead))
		content += p.News
	}
	figures, count := t.result.Figures, float64(max(1, len(passages)))
	t.result.Lag, t.result.Commits = drive.Summarize(lags), t.classify(passages)
	figures["from_commit_p99_ms"] = drive.Summarize(fromCommit).P99
	figures["read_back_p99_ms"] = drive.Summarize(readBack).P99
	figures["content_kb_per_commit"] = float64(content) / 1000 / count
	figures["kb_per_commit"] = figures["received_mb"] * 1000 / count
}

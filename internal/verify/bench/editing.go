package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// editorCount is the number of branches that the editing scenario writes to.
const editorCount = 8

func (t *trial) editing(ctx context.Context) error {
	editors, err := t.editors(ctx, editorCount)
	if err != nil {
		return err
	}
	return t.playBeside(ctx, workload.Editing(editors, t.commitCount(), t.Duration, t.Import.Bytes, t.dice()))
}

func (t *trial) scattered(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	plan := make([]*workload.Transaction, t.commitCount())
	for i := range plan {
		plan[i] = editors[0].Update(t.Duration/time.Duration(len(plan))*time.Duration(i), t.Rows, 1, true)
	}
	err = t.playBeside(ctx, plan)
	t.result.Figures["kb_per_commit"] = t.result.Figures["received_mb"] * 1000 / float64(max(1, len(plan)))
	return err
}

// inserts keeps its transactions evenly apart, so that each finds the links idle if they are quick enough.
func (t *trial) inserts(ctx context.Context) error {
	editors, err := t.editors(ctx, t.Writers)
	if err != nil {
		return err
	}
	plan := make([]*workload.Transaction, t.commitCount())
	for i := range plan {
		at := t.Duration / time.Duration(len(plan)) * time.Duration(i)
		plan[i] = editors[i%len(editors)].Insert(at, t.Rows*mapdata.Roads.RowBytes())
	}
	return t.playBeside(ctx, plan)
}

func (t *trial) insertMix(ctx context.Context) error {
	editors, err := t.editors(ctx, t.Writers)
	if err != nil {
		return err
	}
	return t.playBeside(ctx, workload.InsertMix(editors, t.commitCount(), t.Duration, t.dice()))
}

// dice do not depend on the run, so that two builds get the same sizes at the same times.
func (t *trial) dice() *rand.Rand { return rand.New(rand.NewPCG(t.Seed, 0)) }

func (t *trial) branchLag(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	return t.playBeside(ctx, editors[0].Bystanders(t.catalog(), t.commitCount(), t.Duration))
}

func (t *trial) playBeside(ctx context.Context, plan []*workload.Transaction) error {
	return t.transact(ctx, func(ctx context.Context, _ *drive.Run, x *drive.Transactor) ([]*drive.Passage, error) {
		began := time.Now()
		passages, err := x.Play(ctx, plan)
		t.result.Figures["all_whole_seconds"] = time.Since(began).Seconds()
		lags := make([]time.Duration, len(passages))
		for i, p := range passages {
			lags[i] = p.Writing + p.Readable
		}
		t.result.Figures["all_commits_p99_ms"] = drive.Summarize(lags).P99
		return passages, err
	})
}

// branchWrites has all writers commit single rows to one branch, as fast as they are confirmed.
func (t *trial) branchWrites(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	plan, stopMeter := editors[0].Bystanders(t.catalog(), t.Backlog, 0), t.meter()
	took, err := t.commitAll(ctx, plan)
	if err != nil {
		return err
	}
	confirmed := time.Now()
	if err := t.target.CatchUp(ctx); err != nil {
		return err
	}
	stopMeter()
	t.result.Figures["commits_per_second"] = float64(len(plan)) / took.Seconds()
	t.result.Figures["replicas_behind_seconds"] = time.Since(confirmed).Seconds()
	if cores := t.result.Usage[status.Replica].Cores; cores > 0 {
		seconds := cores * t.result.Seconds / float64(len(t.target.Replicas))
		t.result.Figures["replica_microseconds_per_commit"] = seconds * 1e6 / float64(len(plan))
	}
	return t.target.Review(ctx, plan)
}

// commitAll runs transactions without following them to the replicas, and returns how long that took.
func (t *trial) commitAll(ctx context.Context, plan []*workload.Transaction) (time.Duration, error) {
	transactor := drive.NewTransactor(t.primariesOnly(), t.catalog().Atlas, t.Writers)
	defer transactor.Close()
	if err := transactor.Connect(ctx); err != nil {
		return 0, err
	}
	began := time.Now()
	_, err := transactor.Play(ctx, plan)
	return time.Since(began), err
}

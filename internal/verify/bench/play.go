package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// event is something that happens beside the load. It is called when the clock starts.
type event func(ctx context.Context, run *drive.Run) error

// mixedAround is mixed with some work that begins a third of the way through the load, and is measured apart.
// Unless figure is empty, the result has the work's duration under that name.
func (t *trial) mixedAround(
	ctx context.Context, depth drive.Depth, figure string, work func(context.Context) error,
) error {
	return t.mixed(ctx, depth, func(ctx context.Context, run *drive.Run) error {
		if !parallel.Sleep(ctx, t.Duration/3) {
			return nil
		}
		took, err := run.During(func() error { return work(ctx) })
		if figure != "" {
			t.result.Figures[figure] = took.Seconds()
		}
		return err
	})
}

// mixed plays changes and queries at their rates, with an event unless that is nil, and then audits the cluster.
func (t *trial) mixed(ctx context.Context, depth drive.Depth, happen event) error {
	load := t.load()
	load.ProbeEach = t.Audit || depth == drive.Everything
	if t.Queries == 0 {
		load.Readers = 0
	}
	before, err := t.bed.Traffic(ctx)
	if err != nil {
		return err
	}
	churn := workload.Churn{Count: int(math.Ceil(t.changeCount())), Over: t.Duration}
	played, err := t.play(ctx, t.target, churn, load, happen)
	if err != nil {
		return err
	}
	after, err := t.bed.Traffic(ctx)
	if err != nil {
		return err
	}
	if replicas := t.target.Replicas; happen == nil && played.plan.Count > 0 && len(replicas) > 0 {
		last := testbed.Flow{To: replicas[len(replicas)-1].Name}
		t.result.BytesPerChange = (after[last] - before[last]) / int64(played.plan.Count)
	}
	return t.audit(ctx, t.target, played, depth)
}

// primariesOnly is the target for changes that are not followed to the replicas.
func (t *trial) primariesOnly() drive.Target {
	target := t.target
	target.Replicas = nil
	return target
}

func (t *trial) load() drive.Load {
	return drive.Load{
		Warmup: t.Warmup, Duration: t.Duration, Writers: t.Writers, Readers: t.Readers, QueryRate: t.Queries,
		Mix: workload.Mix{Ranges: t.Ranges, Windows: t.Windows, RangeLength: t.RangeLength, Skew: t.Skew, Uniform: t.Uniform},
	}
}

// played is a plan that was carried out after a position.
type played struct {
	plan *workload.Plan
	from uint64
}

// play puts its measures in the result, in place of any earlier ones.
func (t *trial) play(
	ctx context.Context, target drive.Target, churn workload.Churn, load drive.Load, happen event,
) (p played, err error) {
	if p.plan, err = t.newPlan(churn); err != nil {
		return p, err
	}
	if p.from, err = target.Position(ctx); err != nil {
		return p, err
	}
	t.logger.Info("running",
		"changes", churn.Count, "replicas", len(target.Replicas), "duration", load.Warmup+load.Duration)
	if len(target.Replicas) > runtime.NumCPU() && t.Cluster == "" {
		// Each idle processor of the generator spins whenever another wakes, on cores that the replicas need.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.NumCPU(), max(4, runtime.NumCPU()/4))))
	}
	run, stopMeter := drive.NewRun(target, p.plan, load), testbed.Meter(t.bed)
	measures, err := run.Play(ctx, func(ctx context.Context) error {
		stopMeter = testbed.Meter(t.bed)
		if happen == nil {
			return nil
		}
		return happen(ctx, run)
	})
	t.result.Measures, t.result.Usage, t.result.Seconds = measures, stopMeter(), load.Duration.Seconds()
	return p, err
}

// errAudit marks a failure that leaves the measures standing.
var errAudit = errors.New("the audit did not finish")

func (t *trial) audit(ctx context.Context, target drive.Target, p played, depth drive.Depth) error {
	if target.Ordinary != "" { // it has played no plan
		return nil
	}
	if t.Audit && depth == drive.RecentLog {
		depth = drive.Everything
	}
	t.logger.Info("auditing")
	if err := target.Audit(ctx, p.plan, p.from, depth); err != nil {
		return fmt.Errorf("%w: %w", errAudit, err)
	}
	return nil
}

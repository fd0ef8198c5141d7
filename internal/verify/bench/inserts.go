package bench

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// inserts plays evenly spaced transactions of one size, and times them from their first statement too.
func (t *trial) inserts(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	plan := make([]*workload.Transaction, t.commitCount())
	for i := range plan {
		at := t.Duration / time.Duration(len(plan)) * time.Duration(i)
		plan[i] = editors[0].Insert(at, t.Rows*mapdata.Roads.RowBytes())
	}
	err = t.transact(ctx, func(ctx context.Context, _ *drive.Run, x *drive.Transactor) ([]*drive.Passage, error) {
		passages, err := x.Play(ctx, plan)
		var times []time.Duration
		for _, p := range passages {
			times = append(times, p.Writing+p.Readable)
		}
		all := drive.Summarize(times)
		t.result.Figures["start_to_readable_p50_ms"], t.result.Figures["start_to_readable_p99_ms"] = all.P50, all.P99
		return passages, err
	})
	t.result.Figures["kb_per_commit"] = t.result.Figures["received_mb"] * 1000 / float64(max(1, len(plan)))
	return err
}

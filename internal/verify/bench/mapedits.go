package bench

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// mapEditsName is the default scenario, whose figure is the headline.
const mapEditsName = "map-edits"

// mapEditsFlags are that scenario's own defaults: 1,000 changes to twelve replicas in six regions, over lossy links.
var mapEditsFlags = map[string]string{
	"round-trip": "80ms", "link-rate": "100Mbit", "loss": "1", "replicas": "12", "two-upstreams": "1",
	"data": "2MB", "branches": "10", "changes": "0/s", "queries": "0", "commits": "1/s", "duration": "1000s",
}

// mapEdits plays the mix of map edits, and times each from its statement to the last replica.
func (t *trial) mapEdits(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	plan := editors[0].MapEdits(t.catalog().Atlas, t.commitCount(), t.Duration)
	return t.transact(ctx, func(ctx context.Context, _ *drive.Run, x *drive.Transactor) ([]*drive.Passage, error) {
		passages, err := x.Play(ctx, plan)
		var lags, limits []time.Duration
		for _, p := range passages {
			lags, limits = append(lags, p.Readable), append(limits, t.RoundTrip/2+t.sendingTime(p.News))
		}
		lag := drive.Summarize(lags)
		t.result.Figures["map_edits_p50_ms"], t.result.Figures["map_edits_p99_ms"] = lag.P50, lag.P99
		t.result.Figures["map_edits_limit_p99_ms"] = drive.Summarize(limits).P99
		return passages, err
	})
}

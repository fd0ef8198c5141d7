package workload

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// recordClocks measures the clocks again, since they drift.
func (r *Run) recordClocks(ctx context.Context) {
	for node, clock := range r.measureClocks(ctx) {
		r.recorder.Add(checker.Event{Node: node, Call: r.recorder.Now(), Clock: &clock})
	}
}

// measureClocks asks each node for the time. It leaves out those that do not answer.
func (r *Run) measureClocks(ctx context.Context) map[string]checker.Clock {
	var mu sync.Mutex
	clocks := map[string]checker.Clock{}
	var asking errgroup.Group
	asking.SetLimit(16)
	for _, n := range *r.nodes.Load() {
		asking.Go(func() error {
			if clock, err := r.measureClock(ctx, n); err == nil {
				mu.Lock()
				defer mu.Unlock()
				clocks[n.Name] = clock
			}
			return nil
		})
	}
	_ = asking.Wait()
	return clocks
}

// measureClock goes by the quickest of several answers. The node read its clock at some moment of that round trip.
func (r *Run) measureClock(ctx context.Context, n *node) (best checker.Clock, err error) {
	const samples = 8
	server, err := openSQL(n.SQL, "", r.opts.Login) // the node may not have the run's database yet
	if err != nil {
		return best, err
	}
	defer func() { _ = server.Close() }()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for i := range samples {
		var seconds float64
		sent := time.Now()
		if err := server.QueryRowContext(ctx, "SELECT UNIX_TIMESTAMP(NOW(6))").Scan(&seconds); err != nil {
			return best, err
		}
		if margin := time.Since(sent) / 2; i == 0 || margin < best.Margin {
			best = checker.Clock{Ahead: time.UnixMicro(int64(seconds * 1e6)).Sub(sent.Add(margin)), Margin: margin}
		}
	}
	return best, nil
}

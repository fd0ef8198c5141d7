package bench

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

const (
	// shortHistory lets the floor follow the head, as it does a day behind in real use.
	shortHistory = time.Second
	// collectionGap is the time for which changes gather before each collection.
	collectionGap = 4 * time.Second
)

func (t *trial) shapeCollection() {
	t.layout.Settings = t.Set.Over(config.Overrides{
		"min_history": config.Value(shortHistory.String()), "gc_interval": "0s",
	})
}

// collectPrepared takes the prepared data through its first collection, so that the measured ones are routine.
func (t *trial) collectPrepared(ctx context.Context) error {
	t.logger.Info("waiting for the floor to reach the head")
	for {
		node, err := t.cluster().Nodes()[0].Client.Node(ctx)
		if err != nil {
			return err
		}
		if node.Floor == node.Position || !parallel.Sleep(ctx, shortHistory/10) {
			return t.collect(ctx)
		}
	}
}

func (t *trial) collect(ctx context.Context) error {
	nodes := t.cluster().Nodes()
	all, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		all.Go(func() error {
			collected, err := n.Client.Collect(ctx, httpapi.CollectRequest{})
			if n == nodes[0] {
				t.result.Figures["chunks_examined"] = float64(collected.ChunksExamined)
			}
			return err
		})
	}
	return all.Wait()
}

// collection has all nodes collect at once, again and again, since one pass overlaps too few queries to give a p99.
func (t *trial) collection(ctx context.Context) error {
	gap := min(collectionGap, t.Duration/3)
	return t.mixed(ctx, drive.RowsOnly, func(ctx context.Context, run *drive.Run) error {
		var times []time.Duration
		for len(times) == 0 || run.Left() > gap+gap/4 {
			parallel.Sleep(ctx, gap)
			took, err := run.During(func() error { return t.collect(ctx) })
			if err != nil {
				return err
			}
			times = append(times, took)
		}
		slices.Sort(times)
		t.result.Figures["collections"] = float64(len(times))
		t.result.Figures["collection_seconds"] = times[len(times)/2].Seconds()
		t.result.Figures["slowest_collection_seconds"] = times[len(times)-1].Seconds()
		return nil
	})
}

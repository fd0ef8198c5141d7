package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// makeCache starts the first replica again, empty. Unless --set says otherwise, it keeps no branch, and has a disk
// cache of a twentieth of the data. Any other replica keeps everything.
func (t *trial) makeCache(ctx context.Context) (*localcluster.Node, error) {
	replica := t.cluster().Nodes(status.Replica)[0]
	defaults := config.Overrides{"keep": "[]", "disk_cache": config.Value(fmt.Sprint(max(1<<20, t.Data.Bytes/20), "B"))}
	if err := cmp.Or(replica.Stop(), replica.Wipe(), replica.Set(t.Set.Over(defaults))); err != nil {
		return nil, err
	}
	return replica, t.cluster().Start(ctx, replica)
}

// shapeCache leaves a --set of keep to makeCache.
func shapeCache(replicas int) func(*trial) {
	return func(t *trial) {
		t.layout.Relays, t.layout.Replicas = 1, replicas
		t.layout.Settings = t.Set.Over(nil)
		delete(t.layout.Settings, "keep")
	}
}

// cache plays the mixed load on a caching replica and a full one. The warm-up is what fills the cache.
func (t *trial) cache(ctx context.Context) error {
	replica, err := t.makeCache(ctx)
	if err != nil {
		return err
	}
	figures := t.result.Figures
	err = t.mixed(ctx, drive.RecentLog, func(ctx context.Context, run *drive.Run) error {
		before, err := t.local().Progress(ctx, replica.Name)
		if err != nil {
			return err
		}
		parallel.Sleep(ctx, run.Left())
		after, err := t.local().Progress(ctx, replica.Name)
		local, remote := float64(after.LocalReads-before.LocalReads), float64(after.RemoteReads-before.RemoteReads)
		figures["remote_reads"], figures["query_hit_percent"] = remote, 100*local/max(1, local+remote)
		figures["cache_mb"] = float64(after.CacheBytes) / 1e6
		figures["received_mb"] = float64(after.BytesReceived-before.BytesReceived) / 1e6
		return err
	})
	if err != nil {
		return err
	}
	caching, full := t.result.ByReplica[0], t.result.ByReplica[1]
	figures["caching_query_p99_ms"], figures["full_query_p99_ms"] = caching.Query.P99, full.Query.P99
	figures["caching_lag_p99_ms"], figures["full_lag_p99_ms"] = caching.Lag.P99, full.Lag.P99
	return nil
}

// coldPoints is few enough that most of them find their leaf missing.
const coldPoints = 100

// cold reads single places, one at a time, and then scans the roads, on a replica that has neither.
func (t *trial) cold(ctx context.Context) error {
	replica, err := t.makeCache(ctx)
	if err != nil {
		return err
	}
	defer t.meter()()
	times, err := t.target.TimePoints(ctx, t.unchanged().plan, coldPoints)
	if err != nil {
		return err
	}
	pointed, err := t.local().Progress(ctx, replica.Name)
	if err != nil {
		return err
	}
	took, err := t.target.TimeScan(ctx)
	if err != nil {
		return err
	}
	scanned, err := t.local().Progress(ctx, replica.Name)
	figures, bytes := t.result.Figures, scanned.BytesReceived-pointed.BytesReceived
	t.result.Query = drive.Summarize(times[1:])
	figures["first_point_ms"] = float64(times[0]) / float64(time.Millisecond)
	figures["remote_reads_per_point"] = float64(pointed.RemoteChunks) / coldPoints
	figures["scan_seconds"], figures["scan_mb"] = took.Seconds(), float64(bytes)/1e6
	figures["scan_percent_of_link_rate"] = 100 * t.sendingTime(bytes).Seconds() / took.Seconds()
	return err
}

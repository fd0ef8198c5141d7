package mirror

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// longestPull is how long after it has read a node's refs a Dolt server may still create one of them.
	longestPull = time.Minute
	// reportWait is how long the nodes get to report that they have applied a delete. They report every second.
	reportWait = 5 * time.Second
	reportPoll = 100 * time.Millisecond
)

// fetches finds out whether a deleted ref can have gone from this cluster back to the source. For that, some node must
// have shown it to a Dolt client shortly before it returned. Each node reports when it last showed one a mirror's refs.
type fetches struct {
	cluster func(context.Context) (status.Cluster, error)
	// synced is a time before which the source had not made the changes that the mirror has yet to take. It is zero if
	// this leader knows none, and then any fetch counts.
	synced time.Time

	// deleted has the position of each name's last delete, for as long as a node may have shown the ref in a fetch that counts.
	deleted map[string]reflog.Position
	// read is the position up to which the log was read, or need not be.
	read reflog.Position
	// All nodes had applied the log up to settled at the time settledAt.
	settled   reflog.Position
	settledAt time.Time
}

// counts reports whether a fetch that was so long ago can have led to a change that the mirror has yet to take.
func (f *fetches) counts(ago time.Duration) bool {
	return f.synced.IsZero() || ago < time.Since(f.synced)+longestPull
}

// deletedAt is zero unless a ref was deleted so lately that it may return from a node.
func (f *fetches) deletedAt(view repo.View, ref reflog.Ref) (reflog.Position, error) {
	if f.deleted == nil {
		f.deleted = make(map[string]reflog.Position)
	}
	for event, err := range view.Events(max(f.read, view.OldestEvent())) {
		if err != nil {
			return 0, err
		}
		for _, c := range event.Changes {
			if c.Kind == reflog.Delete && c.Ref.Database == ref.Database {
				f.deleted[c.Ref.Name] = event.Position
			}
		}
	}
	f.read = max(f.read, view.Head().Position)
	return f.deleted[ref.Name], nil
}

// noteRound takes the outcome of a round that succeeded. About once in longestPull, it forgets the deletes that were
// settled the last time, and notes which are now.
func (f *fetches) noteRound(ctx context.Context, synced time.Time, reached reflog.Position) {
	if f.synced = synced; f.counts(time.Since(f.settledAt)) {
		return
	}
	maps.DeleteFunc(f.deleted, func(_ string, at reflog.Position) bool { return at <= f.settled })
	f.read = max(f.read, f.settled)
	cluster, err := f.cluster(ctx)
	f.settled, f.settledAt = reached, time.Now()
	if err != nil || len(cluster.Lingering) > 0 || cluster.Strangers { // some node's position is not known
		f.settled = 0
	}
	for _, node := range cluster.Nodes {
		if f.mayHaveServed(node) {
			f.settled = min(f.settled, node.Position)
		}
	}
}

// mayHaveServed is false for a node that has been silent for so long that it refused every fetch that counts.
func (f *fetches) mayHaveServed(node status.Member) bool {
	return node.Age < 0 || node.Unbounded || f.counts(node.Age-node.StalenessLimit)
}

// suspect says why a ref that was deleted at a position may have returned from this cluster, or returns "".
func (f *fetches) suspect(ctx context.Context, deleted reflog.Position) (string, error) {
	for began := time.Now(); ; parallel.Sleep(ctx, reportPoll) {
		cluster, err := f.cluster(ctx)
		if err != nil {
			return "", err
		}
		unreported := cluster.Lingering
		if cluster.Strangers {
			unreported = append(unreported, "any replica that joined before the promotion")
		}
		for _, node := range cluster.Nodes {
			if node.MirrorFetched > 0 && f.counts(node.Age+node.MirrorFetched) {
				return fmt.Sprintf("a Dolt client has lately fetched from %s", node.Name), nil
			}
			if (node.Age < 0 || node.Position < deleted) && f.mayHaveServed(node) {
				unreported = append(unreported, node.Name)
			}
		}
		if len(unreported) == 0 || ctx.Err() != nil {
			return "", ctx.Err()
		}
		if time.Since(began) > reportWait {
			return listSome(unreported, ", ") + " may still give that to Dolt clients", nil
		}
	}
}

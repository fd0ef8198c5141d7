package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// outage takes nodes away for a third of the run.
func (t *trial) outage(
	ctx context.Context, depth drive.Depth, nodes []*localcluster.Node, down, up func(*localcluster.Node) error,
) error {
	return t.mixedAround(ctx, depth, "", func(ctx context.Context) (err error) {
		for _, n := range nodes {
			err = errors.Join(err, down(n))
		}
		parallel.Sleep(ctx, min(t.Duration/3, 30*time.Second))
		for _, n := range nodes {
			err = errors.Join(err, up(n))
		}
		return errors.Join(err, t.cluster().Start(ctx, nodes...))
	})
}

func kill(n *localcluster.Node) error {
	n.Kill()
	return nil
}

// firstRelay feeds replicas and other relays.
func (t *trial) firstRelay() []*localcluster.Node {
	relays := t.cluster().Nodes(status.Relay)
	return relays[:min(1, len(relays))]
}

func (t *trial) restarts(ctx context.Context) error {
	const oneIn = 19 // a prime, so that they are under different relays
	victims := t.firstRelay()
	for replicas := range slices.Chunk(t.cluster().Nodes(status.Replica), oneIn) {
		victims = append(victims, replicas[0])
	}
	t.result.Figures["nodes_restarted"] = float64(len(victims))
	return t.outage(ctx, drive.Everything, victims, kill, (*localcluster.Node).Start)
}

func (t *trial) relayKilled(ctx context.Context) error {
	return t.outage(ctx, drive.RecentLog, t.firstRelay(), kill, (*localcluster.Node).Start)
}

func (t *trial) relaySilent(ctx context.Context) error {
	return t.outage(ctx, drive.RecentLog, t.firstRelay(), (*localcluster.Node).Pause, (*localcluster.Node).Resume)
}

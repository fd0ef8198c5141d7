package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// unchanged is the plan of a database that is as prepared.
func (t *trial) unchanged() played {
	return played{plan: workload.NewPlan(t.catalog(), workload.Churn{})}
}

func (t *trial) catchUp(ctx context.Context) error {
	replicas := t.cluster().Nodes(status.Replica)
	if err := stop(ctx, replicas); err != nil {
		return err
	}
	p, err := t.backlog(ctx)
	if err != nil {
		return err
	}
	if err := t.timeArrival(ctx, p.plan, replicas); err != nil {
		return err
	}
	return t.audit(ctx, t.target, p, drive.RecentLog)
}

// catchUpBig is catchUp with a backlog of inserts.
func (t *trial) catchUpBig(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	var plan []*workload.Transaction
	for left, size := t.Import.Bytes, t.Rows*mapdata.Roads.RowBytes(); left > 0; left -= size {
		plan = append(plan, editors[0].Insert(0, min(left, size)))
	}
	replicas := t.cluster().Nodes(status.Replica)
	if err := stop(ctx, replicas); err != nil {
		return err
	}
	if _, err := t.commitAll(ctx, plan); err != nil {
		return err
	}
	if err := t.timeArrival(ctx, t.unchanged().plan, replicas); err != nil {
		return err
	}
	return t.target.Review(ctx, plan)
}

func (t *trial) emptyReplicas(ctx context.Context) error { return t.fromEmpty(ctx, status.Replica) }

func (t *trial) emptyTree(ctx context.Context) error {
	return t.fromEmpty(ctx, status.Relay, status.Replica)
}

// fromEmpty wipes the nodes of some roles and starts them all at once. With --cluster, the user does.
func (t *trial) fromEmpty(ctx context.Context, roles ...status.Role) error {
	var nodes []*localcluster.Node
	if t.Cluster == "" {
		nodes = t.cluster().Nodes(roles...)
	}
	wipe := func(_ context.Context, n *localcluster.Node) error { return errors.Join(n.Stop(), n.Wipe()) }
	if err := testbed.Each(ctx, nodes, wipe); err != nil {
		return err
	}
	// The goodbye of a node whose relay stopped with it is lost, and its name is then taken until it has been silent.
	time.Sleep(protocol.Silence)
	if err := t.timeArrival(ctx, t.unchanged().plan, nodes); err != nil {
		return err
	}
	figures := t.result.Figures
	figures["copy_mb_per_second"] = figures["received_mb"] / figures["whole_seconds"]
	return t.audit(ctx, t.target, t.unchanged(), drive.Branches)
}

func stop(ctx context.Context, nodes []*localcluster.Node) error {
	return testbed.Each(ctx, nodes, func(_ context.Context, n *localcluster.Node) error { return n.Stop() })
}

// timeArrival starts nodes, and times the last replica's first right answer and its whole copy.
func (t *trial) timeArrival(ctx context.Context, plan *workload.Plan, nodes []*localcluster.Node) error {
	head, err := t.target.Position(ctx)
	if err != nil {
		return err
	}
	before, err := t.settledTraffic(ctx, head, nodes)
	if err != nil {
		return err
	}
	stopMeter := t.meter()
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	answered, whole, err := t.target.Arrive(ctx, plan, head)
	if err != nil {
		return err
	}
	began := stopMeter()
	t.result.Figures["first_query_seconds"] = answered.Sub(began).Seconds()
	err = t.noteTraffic(ctx, before)
	t.noteWhole(whole.Sub(began))
	return err
}

// settledTraffic is the count from which an arrival is measured. It first lets the relays that run get all the data.
// With --cluster, the user starts the nodes, so it waits for the first replica.
func (t *trial) settledTraffic(
	ctx context.Context, head uint64, stopped []*localcluster.Node,
) (testbed.Traffic, error) {
	if existing, isGiven := t.bed.(*testbed.Existing); isGiven {
		t.logger.Info("waiting for the empty nodes to be started")
		return testbed.Traffic{}, existing.AwaitReplica(ctx)
	}
	for _, relay := range t.cluster().Nodes(status.Relay) {
		if slices.Contains(stopped, relay) {
			continue
		}
		if err := t.local().WaitWhole(ctx, relay.Name, head); err != nil {
			return nil, fmt.Errorf("wait for %s: %w", relay.Name, err)
		}
	}
	t.logger.Info("starting nodes", "count", len(stopped))
	return t.traffic(ctx)
}

// meter starts the clock of the result's seconds and usage. The function that stops it returns when it was started.
func (t *trial) meter() (stop func() time.Time) {
	began, stopMeter := time.Now(), testbed.Meter(t.bed)
	return func() time.Time {
		t.result.Seconds, t.result.Usage = time.Since(began).Seconds(), stopMeter()
		return began
	}
}

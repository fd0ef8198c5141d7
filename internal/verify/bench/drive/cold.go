package drive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Arrive waits for replicas that are starting, after a plan was played up to a position. It returns when the last of
// them first answered a read there, and when the last had all its data.
func (t Target) Arrive(
	ctx context.Context, plan *workload.Plan, position uint64,
) (answered, whole time.Time, err error) {
	answers, copies := make([]time.Time, len(t.Replicas)), make([]time.Time, len(t.Replicas))
	err = t.onReplicas(ctx, func(ctx context.Context, c *conn, replica int) error {
		var copying errgroup.Group
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		copying.Go(func() error {
			defer func() { copies[replica] = time.Now() }()
			return t.AwaitWhole(ctx, c.server, position)
		})
		q, checker := plan.LastWord(), workload.Checker{Plan: plan}
		err := persist(ctx, func() error {
			answer, err := c.read(ctx, plan.Catalog, q, position)
			answers[replica] = time.Now()
			if err != nil {
				return err
			}
			c.note(checker.Check(q, answer, workload.Moment(len(plan.Changes))))
			return nil
		})
		if err != nil {
			cancel()
			_ = copying.Wait() // it ends with ctx
			return err
		}
		return copying.Wait()
	})
	return slices.MaxFunc(answers, time.Time.Compare), slices.MaxFunc(copies, time.Time.Compare), err
}

// TimePoints reads places that lie far apart, one after another, on the first replica.
func (t Target) TimePoints(ctx context.Context, plan *workload.Plan, count int64) (times []time.Duration, err error) {
	c, checker := t.reader(t.Replicas[0]), workload.Checker{Plan: plan}
	defer c.close()
	if err := c.open(ctx); err != nil {
		return nil, err
	}
	for i := range count {
		q := workload.Query{
			Shape: workload.Point,
			Row:   workload.Row{Key: mapdata.Scatter(i, plan.Rows(mapdata.Places))},
		}
		began := time.Now()
		answer, err := c.read(ctx, plan.Catalog, q, 0)
		if err != nil {
			return nil, err
		}
		times = append(times, time.Since(began))
		c.note(checker.Check(q, answer, workload.Moment(0)))
	}
	return times, nil
}

// TimeScan reads every road on the first replica, and compares their sum with the primary's.
func (t Target) TimeScan(ctx context.Context) (time.Duration, error) {
	const scan = "SELECT COUNT(*), MIN(shape), MAX(length_m) FROM `" + workload.Database + "/b0`.roads"
	primary, replica := t.writer(), t.reader(t.Replicas[0])
	defer primary.close()
	defer replica.close()
	want, err := primary.ask(ctx, scan)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	got, err := replica.query(ctx, scan)
	if err == nil && string(got) != string(want) {
		replica.note(fmt.Errorf("%s: %s", scan, difference(got, want)))
	}
	return time.Since(began), err
}

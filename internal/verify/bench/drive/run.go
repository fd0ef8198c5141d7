package drive

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Load is how hard a run presses.
type Load struct {
	// Warmup is how long queries run, checked but not timed, before the clock starts.
	Warmup time.Duration
	// Duration is how long the timed queries run. The run goes on until every change is on every replica.
	Duration time.Duration
	Writers  int
	// Readers is the number of connections that query each replica.
	Readers int
	// QueryRate is the queries a second over all replicas, open loop.
	// With 0, each reader asks as fast as it is answered.
	QueryRate float64
	workload.Mix
	// ProbeEach reads every change's own row on every replica, even when later changes are waiting.
	ProbeEach bool
}

// Run is one execution of a plan.
type Run struct {
	target Target
	plan   *workload.Plan
	load   Load

	start    time.Time
	changes  []progress
	replicas []replica

	// confirmations[i] is the i-th change to be confirmed. Every replica is probed in this order.
	confirmations []confirmation
	confirmed     atomic.Int32

	events []span
	// eventUntil is the end of the latest event, which is never while that runs.
	eventUntil atomic.Int64
}

type span struct{ from, to time.Duration }

// progress is what has happened to one change. Times count from Run.start.
type progress struct {
	sent atomic.Bool
	// rank is the change's place among the confirmations, from 1; it is 0 until then.
	rank atomic.Int32
	// done is closed once the change is confirmed, and the next three fields are set.
	done        chan struct{}
	position    uint64
	sentAt      time.Duration
	confirmedAt time.Duration

	mu sync.Mutex
	// provenAt is when the latest proof so far came.
	provenAt time.Duration
}

type confirmation struct {
	ready  chan struct{}
	change int
}

type replica struct {
	// proven is the number of confirmations that a read on this replica has proved.
	proven atomic.Int32
	tally  tally
}

// NewRun gets ready to play a plan on a target whose database is as the plan's catalog says.
func NewRun(target Target, plan *workload.Plan, load Load) *Run {
	r := &Run{
		target: target, plan: plan, load: load,
		changes:       make([]progress, len(plan.Changes)),
		confirmations: make([]confirmation, len(plan.Changes)),
		replicas:      make([]replica, len(target.Replicas)),
	}
	for i := range plan.Changes {
		r.changes[i].done, r.confirmations[i].ready = make(chan struct{}), make(chan struct{})
	}
	return r
}

// Play runs the plan. When the clock starts it calls alongside, and it waits for that to return too.
// A wrong answer is no error: it goes to the target's Recorder.
func (r *Run) Play(ctx context.Context, alongside func(context.Context) error) (Measures, error) {
	r.start = time.Now().Add(r.load.Warmup)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.write(ctx) })
	group.Go(func() error { return r.target.onReplicas(ctx, r.watch) })
	for reader := range r.load.Readers * len(r.replicas) {
		group.Go(func() error { return r.query(ctx, reader) })
	}
	group.Go(func() error {
		if !r.sleepUntil(ctx, 0) {
			return ctx.Err()
		}
		return alongside(ctx)
	})
	if err := group.Wait(); err != nil {
		return Measures{}, err
	}
	return r.measures(), nil
}

// During runs an event. The changes and queries that it overlaps are measured apart from the others.
// Only one may run at a time.
func (r *Run) During(event func() error) (time.Duration, error) {
	from := r.now()
	r.eventUntil.Store(math.MaxInt64)
	err := event()
	to := r.now()
	r.eventUntil.Store(int64(to))
	r.events = append(r.events, span{from, to})
	return to - from, err
}

// Left is how much longer the timed queries run.
func (r *Run) Left() time.Duration { return r.load.Duration - r.now() }

func (r *Run) now() time.Duration { return time.Since(r.start) }

func (r *Run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return parallel.Sleep(ctx, at-r.now())
}

// window is the workload.Window of a read that began when its replica had proved so many confirmations.
type window struct {
	run    *Run
	proven int32
}

func (w *window) Shown(change int) bool {
	rank := w.run.changes[change].rank.Load()
	return rank != 0 && rank <= w.proven
}

func (w *window) Sent(change int) bool { return w.run.changes[change].sent.Load() }

package drive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// write submits each change when it is due and those that it depends on are confirmed.
func (r *Run) write(ctx context.Context) error {
	return share(ctx, r.load.Writers, len(r.changes), r.target.writer, r.writeChange)
}

func (r *Run) writeChange(ctx context.Context, c *conn, i int) (err error) {
	change, p := &r.plan.Changes[i], &r.changes[i]
	_ = c.open(ctx) // ahead of time if possible; submit tries again
	if !r.sleepUntil(ctx, change.At) {
		return ctx.Err()
	}
	for _, earlier := range change.After {
		if err := parallel.Await(ctx, r.changes[earlier].done); err != nil {
			return err
		}
	}
	p.sentAt = r.now()
	p.sent.Store(true)
	if p.position, err = r.submit(ctx, c, change); err != nil {
		return err
	}
	p.confirmedAt = r.now()
	rank := r.confirmed.Add(1)
	p.rank.Store(rank)
	r.confirmations[rank-1].change = i
	close(r.confirmations[rank-1].ready)
	close(p.done)
	return nil
}

// submit makes a change exactly once, and returns a position at or after it.
// After a failure it looks whether the change happened before it tries again.
func (r *Run) submit(ctx context.Context, c *conn, change *workload.Change) (position uint64, err error) {
	happened := func() (bool, error) {
		answer, err := c.read(ctx, r.plan.Catalog, change.Probe, 0)
		checker := workload.Checker{Plan: r.plan}
		return err == nil && checker.Check(change.Probe, answer, workload.Moment(change.Index+1)) == nil, err
	}
	attempt := func(unsure bool) (err error) {
		done, ask := false, "SELECT relaychain_position()"
		if unsure {
			if done, err = happened(); err != nil {
				return err
			}
		}
		if !done {
			ask, err = "SELECT @@relaychain_last_write", c.write(ctx, change.Statement)
		}
		if err == nil && !r.target.Dolt {
			position, err = number(c.query(ctx, ask))
		}
		return err
	}
	unsure := false
	err = persist(ctx, func() error {
		err := attempt(unsure)
		if unsure = err != nil; unsure {
			r.target.Found.failures.add(err)
			c.failOver()
		}
		return err
	})
	return position, err
}

func (c *conn) failOver() {
	c.close()
	primaries := c.target.Primaries
	c.server = primaries[(slices.Index(primaries, c.server)+1)%len(primaries)]
}

// watch proves the confirmed changes on one replica, by reading rows that they altered.
func (r *Run) watch(ctx context.Context, c *conn, index int) error {
	replica, checker := &r.replicas[index], workload.Checker{Plan: r.plan}
	_ = c.open(ctx) // ahead of time if possible; prove tries again
	// transit is the least time that this replica has taken from a confirmation to its proof.
	transit := Patience
	for next := 0; next < len(r.confirmations); {
		if err := parallel.Await(ctx, r.confirmations[next].ready); err != nil {
			return err
		}
		batch := r.waiting(next, r.now()-transit)
		next += len(batch)
		latest := slices.MaxFunc(batch, func(a, b confirmation) int {
			return cmp.Compare(r.changes[a.change].position, r.changes[b.change].position)
		})
		change, shown := &r.plan.Changes[latest.change], &window{r, int32(next)}
		if err := persist(ctx, func() error { return r.prove(ctx, c, &checker, change, shown) }); err != nil {
			return fmt.Errorf("%s never reached %s: %w", change.Statement, c.server.Name, err)
		}
		now := r.now()
		transit = min(transit, now-r.changes[latest.change].confirmedAt)
		replica.proven.Store(shown.proven)
		for _, proved := range batch {
			replica.tally.record(replicaLag, now-r.plan.Changes[proved.change].At)
			p := &r.changes[proved.change]
			p.mu.Lock()
			p.provenAt = max(p.provenAt, now)
			p.mu.Unlock()
		}
	}
	return nil
}

// waiting returns the confirmations that one read may prove, of which the first is ready. A node shows a prefix of the
// log, so a watcher that has fallen behind reads only the latest, rather than load the replica further. Dolt promises
// no such thing. Changes confirmed after cutoff are left out: they cannot have arrived, and the wait for them would
// count against the others.
func (r *Run) waiting(first int, cutoff time.Duration) []confirmation {
	end := first + 1
	for ; end < len(r.confirmations) && !r.load.ProbeEach && !r.target.Dolt; end++ {
		next := &r.confirmations[end]
		if !parallel.IsClosed(next.ready) || r.changes[next.change].confirmedAt > cutoff {
			break
		}
	}
	return r.confirmations[first:end]
}

// prove sends one read that waits at the replica for the change's position, so an old answer is a violation.
// Dolt cannot be told to wait, but each read makes it pull, so it is asked until it shows the change.
func (r *Run) prove(
	ctx context.Context, c *conn, checker *workload.Checker, change *workload.Change, shown *window,
) error {
	for began := time.Now(); ; {
		answer, err := c.read(ctx, r.plan.Catalog, change.Probe, r.changes[change.Index].position)
		if err != nil {
			return err
		}
		if err = checker.Check(change.Probe, answer, shown); err == nil {
			return nil
		}
		if !r.target.Dolt || time.Since(began) > Patience {
			r.target.Found.Violation(fmt.Errorf("%s, after %s: %w", c.server.Name, change.Statement, err))
			return nil
		}
	}
}

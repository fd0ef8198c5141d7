package drive

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// raceOdds is one in how many queries ask about the latest change, where a wrong answer is likeliest.
const raceOdds = 50

// query is one reader. Its queries fall due at random, whether or not the last was answered, and are timed from then.
func (r *Run) query(ctx context.Context, reader int) error {
	index := reader % len(r.replicas)
	c, replica := r.target.reader(r.target.Replicas[index]), &r.replicas[index]
	defer c.close()
	dice := rand.New(rand.NewPCG(r.plan.Seed+uint64(reader), r.plan.Run))
	queries, checker, seen := r.plan.Queries(r.load.Mix, dice), workload.Checker{Plan: r.plan}, &window{run: r}

	for due := -r.load.Warmup; ctx.Err() == nil; {
		free := r.now()
		if r.load.QueryRate == 0 {
			due = free
		} else {
			readers := float64(r.load.Readers * len(r.replicas))
			due += time.Duration(dice.ExpFloat64() * float64(time.Second) * readers / r.load.QueryRate)
		}
		if max(due, free) >= r.load.Duration {
			return nil
		}
		time.Sleep(due - free)

		q, sent := r.pick(queries, dice), r.now()
		seen.proven = replica.proven.Load()
		answer, err := c.read(ctx, r.plan.Catalog, q, 0)
		answered, kind := r.now(), quietQuery
		if due < time.Duration(r.eventUntil.Load()) {
			kind = eventQuery
		}
		if err != nil {
			r.target.Found.refusedRead(err)
			time.Sleep(retryPause / 10)
			continue
		}
		c.note(checker.Check(q, answer, seen))
		if due >= 0 {
			replica.tally.record(kind, answered-due)
			replica.tally.record(queryDelay, sent-max(due, free))
		} else if answered >= 0 {
			due = answered // a backlog from the warm-up is not carried over
		}
	}
	return ctx.Err()
}

func (r *Run) pick(queries *workload.Queries, dice *rand.Rand) workload.Query {
	if len(r.changes) > 0 && dice.IntN(raceOdds) == 0 {
		next := int(r.confirmed.Load())
		return r.plan.Changes[max(0, min(next, len(r.changes)-1)-dice.IntN(2))].Probe
	}
	return queries.Next()
}

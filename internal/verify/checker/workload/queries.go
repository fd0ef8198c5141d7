package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// queriesPerConnection is the most that one connection is asked to send in a second. That leaves a query the time
// to reach another region.
const queriesPerConnection = 10

// startQueries offers the application's load. Most of it reads branches that the churn has not reached, whose rows the
// client knows. It only counts those answers, and records every other one for the judge.
func (r *Run) startQueries() {
	var replicas []*node
	for _, n := range *r.nodes.Load() {
		if n.Role == status.Replica {
			replicas = append(replicas, n)
		}
	}
	if r.opts.QueriesPerSecond == 0 || len(replicas) == 0 {
		return
	}
	connections := (r.opts.QueriesPerSecond/len(replicas)/queriesPerConnection + 1) * len(replicas)
	gap := time.Second * time.Duration(connections) / time.Duration(r.opts.QueriesPerSecond)
	for i := range connections {
		n, random := replicas[i%len(replicas)], r.random(-100_000-i)
		n.db.SetMaxIdleConns(callsPerNode + connections/len(replicas))
		r.traffic.start(func(ctx context.Context) {
			sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) // so that the connections are out of step
			for ctx.Err() == nil {
				r.query(ctx, n, random, gap)
			}
		})
	}
}

// query sends lookups on one connection for about a second, a gap apart.
func (r *Run) query(ctx context.Context, n *node, random *rand.Rand, gap time.Duration) {
	began, known := r.recorder.Now(), 0
	call, q := began, checker.Read{}
	err := n.sessionWithin(ctx, time.Second+callTimeout, func(s *session) error {
		for due := began; due < began+time.Second && r.recorder.Now() < began+time.Second; due += gap {
			number := random.IntN(r.branches.names)
			call = r.recorder.Now()
			q = checker.Read{Branch: branchName(number), First: random.IntN(checker.Cells), Count: 1}
			err := r.readRows(s, &q, style{bare: true})
			isKnown := number < r.opts.Branches && r.branches.untouched(number)
			switch {
			case err != nil && errorCode(err) != codeMissing:
				return err
			case err == nil && isKnown && q.Garbled == "" && len(q.Tokens) == 1 && q.Tokens[0] == 0:
				known++
			default:
				r.recordRead(n, call, q, err)
			}
			time.Sleep(due + gap - r.recorder.Now())
		}
		return nil
	})
	if known > 0 {
		r.recorder.Add(checker.Event{Node: n.Name, Call: began, Queries: known})
	}
	if err != nil {
		r.recordRead(n, call, q, err)
		sleep(ctx, 100*time.Millisecond)
	}
}

package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// random gives each client a stream of its own.
func (r *Run) random(client int) *rand.Rand {
	return rand.New(rand.NewPCG(r.opts.Seed, uint64(client)))
}

func (r *Run) pickNode(random *rand.Rand) *node {
	if watched := *r.watched.Load(); len(watched) > 0 && random.IntN(2) == 0 {
		return r.node(watched[random.IntN(len(watched))])
	}
	nodes := *r.nodes.Load()
	return nodes[random.IntN(len(nodes))]
}

func (r *Run) pickVoter(random *rand.Rand) *node {
	voters := r.voters()
	return voters[random.IntN(len(voters))]
}

// pickWriter picks a node that takes writes in SQL.
func (r *Run) pickWriter(random *rand.Rand) *node {
	followers := slices.DeleteFunc(slices.Clone(*r.nodes.Load()), func(n *node) bool {
		return !slices.Contains(r.opts.Accepting, n.Name)
	})
	if len(followers) > 0 && random.IntN(2) == 0 {
		return followers[random.IntN(len(followers))]
	}
	return r.pickVoter(random)
}

// pace calls offer perSecond times a second on average, in clumps, so that calls overlap even at a low rate.
func pace(ctx context.Context, random *rand.Rand, perSecond int, offer func()) {
	if perSecond <= 0 {
		return
	}
	for due := time.Now(); sleep(ctx, time.Until(due)); {
		clump := 1 + random.IntN(4+perSecond/500)
		for range clump {
			offer()
		}
		due = due.Add(time.Duration(clump) * time.Second / time.Duration(perSecond))
		if time.Since(due) > time.Second {
			due = time.Now()
		}
	}
}

// offer starts a call, unless too many wait for that node already. So a frozen node holds up no one else.
func (r *Run) offer(waiting chan struct{}, call func(context.Context)) {
	if r.idle.Load() {
		return
	}
	select {
	case waiting <- struct{}{}:
		r.traffic.start(func(ctx context.Context) {
			call(ctx)
			<-waiting
		})
	default:
	}
}

func (r *Run) offerWrites(ctx context.Context, random *rand.Rand) {
	pace(ctx, random, r.opts.WritesPerSecond, func() {
		writes, writer, reader := r.branches.plan(random), r.pickWriter(random), r.pickNode(random)
		var client habits
		pause := time.Duration(random.IntN(200)) * time.Millisecond
		if writes[0].Op == checker.Commit && random.IntN(3) == 0 {
			client.think = func() { sleep(ctx, pause) }
		}
		latest, how := random.IntN(2) == 0, randomStyle(random)
		if random.IntN(4) == 0 {
			client.confirmed = func(s *session, w checker.Write) {
				call := r.recorder.Now()
				q := checker.Read{Branch: w.Branch, First: w.Cell, Count: 1, OwnWrite: w.Position}
				err := r.readAlone(s, &q, how)
				r.recordRead(writer, call, q, err)
			}
		}
		r.offer(writer.writing, func(ctx context.Context) {
			for _, w := range writes {
				w = r.write(ctx, writer, w, client)
				if w.Position == 0 {
					continue
				}
				// Asking another node for a write at once is the sharpest test of freshness.
				q := checker.Read{Branch: w.Branch, First: w.Cell, Count: 1, Latest: latest}
				if !latest {
					q.MinPosition = w.Position
				}
				r.offer(reader.reading, func(ctx context.Context) { r.read(ctx, reader, q, how) })
			}
		})
	})
}

func (r *Run) offerReads(ctx context.Context, random *rand.Rand) {
	// Lists get rarer as they get longer, so that they cost about as much as the other reads.
	readsPerList := max(30, r.opts.Branches/10)
	pace(ctx, random, r.opts.ReadsPerSecond, func() {
		n, q, how := r.pickNode(random), r.planRead(random), randomStyle(random)
		switch roll := random.IntN(100); {
		case random.IntN(readsPerList) == 0:
			q.Branch, q.First, q.Count = "", 0, 0
		case roll < 1:
			r.offer(n.reading, func(ctx context.Context) { r.readLogTable(ctx, n, 20) })
			return
		case roll < 5:
			reads := []checker.Read{q, r.planRead(random), r.planRead(random), q}
			pause := time.Duration(random.IntN(50)) * time.Millisecond
			styles := []style{how, randomStyle(random), randomStyle(random), randomStyle(random)}
			r.offer(n.reading, func(ctx context.Context) { r.readTogether(ctx, n, reads, styles, pause) })
			return
		case roll < 9:
			reads := []checker.Read{q, q, r.planRead(random), r.planRead(random), q}
			pause := time.Duration(random.IntN(100)) * time.Millisecond
			r.offer(n.reading, func(ctx context.Context) { r.readInTurn(ctx, n, reads, how, pause) })
			return
		}
		r.offer(n.reading, func(ctx context.Context) { r.read(ctx, n, q, how) })
	})
}

func (r *Run) offerBoundedReads(ctx context.Context, random *rand.Rand) {
	bounds := []time.Duration{50 * time.Millisecond, time.Second, 2 * r.opts.MaxStaleness}
	pace(ctx, random, r.opts.ReadsPerSecond/10, func() {
		n, q, how := r.pickNode(random), r.planRead(random), randomStyle(random)
		q.Latest, q.MinPosition, q.MaxStaleness = false, 0, bounds[random.IntN(len(bounds))]
		r.offer(n.reading, func(ctx context.Context) { r.read(ctx, n, q, how) })
	})
}

func (r *Run) planRead(random *rand.Rand) checker.Read {
	q := checker.Read{Branch: r.branches.toRead(random), First: random.IntN(checker.Cells), Count: 1}
	switch random.IntN(8) {
	case 0:
		q.First, q.Count = 0, checker.Cells
	case 1:
		q.Count = 1 + random.IntN(checker.Cells-q.First)
	}
	switch random.IntN(20) {
	case 0:
		q.Latest = true
	case 1:
		q.MinPosition = r.Confirmed()
	}
	return q
}

package primary

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// A voter that has missed many shipments pulls their commits one by one, at some round trips each. From far away that is
// slower than they are made, and their entries are too small ever to outgrow the Raft log. A snapshot streams them.
const (
	// A voter skips ahead if longBacklog entries wait, and its last samplePulls say that they would take longCatchUp.
	longBacklog = 32
	samplePulls = 4
	longCatchUp = 2 * readPatience
)

// pullTotals sums up the pulls that applying entries has needed.
type pullTotals struct {
	count int
	took  time.Duration
}

// pullPace measures the pulls of one job.
type pullPace struct {
	before pullTotals
	// entries counts those that were tried since before.
	entries int
}

// isTooSlow is called once before each entry.
func (p *pullPace) isTooSlow(now pullTotals, waiting int) bool {
	if now.count-p.before.count < samplePulls {
		p.entries++
		return false
	}
	expected := (now.took - p.before.took) / time.Duration(p.entries) * time.Duration(waiting)
	*p = pullPace{before: now, entries: 1}
	return waiting >= longBacklog && expected >= longCatchUp
}

// skipAhead reports whether it took a snapshot. If not, the entries can still be applied.
func (a *applier) skipAhead(ctx context.Context) bool {
	sources := a.seat.standing().inDirectReach()
	if len(sources) == 0 {
		return false
	}
	err := a.rooms.Applying.Run(sources[0], func() error {
		return a.takeSnapshot(ctx, sources[0], a.store.Head().Position+1)
	})
	return !a.seat.failed(troubleApply, status.Resynced, err)
}

package room

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/store"
)

// Allowance is how many bytes of chunks the voter may make of committed entries until the next look at its disk. The size of the
// entries does not bound that, since a patch may stand for a thousand times its bytes.
type Allowance struct{ charged, limit atomic.Int64 }

// Charge counts the chunks of an entry that has been applied.
func (a *Allowance) Charge(bytes int64) { a.charged.Add(bytes) }

// Charged is the sum of all charges.
func (a *Allowance) Charged() int64 { return a.charged.Load() }

// IsSpent reports whether entries that make chunks must wait.
func (a *Allowance) IsSpent() bool { return a.charged.Load() >= a.limit.Load() }

const (
	unlimited = math.MaxInt64 / 2
	// neededLooks is long enough for the reports of all voters to come, as after a start.
	neededLooks = 15
)

// AllowReplay sets the allowance of a voter that does not run yet. It must not overlap Observe or Charge.
func (w *Watch) AllowReplay(disk store.Room) {
	w.leeway.observe(disk)
	w.Allowance.limit.Store(w.Allowance.Charged() + w.leeway.left(disk))
}

// allowance goes beyond the leeway only for a voter that its group needs, since a delete may wait behind the entries.
func (w *Watch) allowance(f Facts, own Report, dispensable bool) int64 {
	voters, left := f.Voters(), w.leeway.left(f.Disk)
	if w.needed++; dispensable || !w.haveMajority(voters, "", func(Report) bool { return true }) {
		w.needed = 0
	}
	mayGiveSnapshot := func(name string) bool {
		other, known := w.Of(name)
		return known && name != w.Self && (other.outlasts(own) || other.isSound())
	}
	switch {
	case slices.Equal(voters, []string{w.Self}), f.Current && (!dispensable || f.Leader == w.Self):
		return unlimited // the writers have claimed the room
	case w.needed < neededLooks:
		return left
	case !slices.ContainsFunc(voters, mayGiveSnapshot):
		return unlimited
	}
	// It acknowledges a delete without applying its backlog. So it keeps a little room for the snapshot that follows.
	return max(left, f.Disk.Spare-own.nextToNothing(), own.Margin/4-(f.Disk.Used-w.leeway.base))
}

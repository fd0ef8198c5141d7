package repo

import (
	"sort"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Ages says how old the entries of one epoch are at least. It goes by the time for which the group has had a leader,
// which no wall clock enters into.
type Ages struct {
	// Uptime is that time so far. It grows no faster than real time, but in steps of up to MaxUptimeStep.
	Uptime time.Duration
	// Known is in order of position.
	Known []Age
}

// MaxUptimeStep is the most that Ages.Uptime grows by at once.
const MaxUptimeStep = 10 * time.Second

// Age says that the log has been at a position or past it for some time.
type Age struct {
	Position reflog.Position
	AtLeast  time.Duration
}

// Of is zero for an entry of which nothing is known.
func (a Ages) Of(position reflog.Position) time.Duration {
	if i := sort.Search(len(a.Known), func(i int) bool { return a.Known[i].Position >= position }); i < len(a.Known) {
		return a.Known[i].AtLeast
	}
	return 0
}

// LastOlder returns the last position that is known to have an age, or zero.
func (a Ages) LastOlder(age time.Duration) (last reflog.Position) {
	for _, known := range a.Known {
		if known.AtLeast >= age {
			last = known.Position
		}
	}
	return last
}

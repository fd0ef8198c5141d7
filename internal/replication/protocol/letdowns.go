package protocol

import (
	"slices"
	"time"
)

// If one parent after another lets a replica down, the trouble is the replica's own or everybody's, as on a saturated
// machine. Each change then gains nothing, and its dials take more CPU. journal/when-all-are-slow.md has the figures.

const (
	// manyLetDowns are more different parents than faults of their own explain, if all come within letDownsCountFor.
	manyLetDowns     = 3
	letDownsCountFor = time.Minute
	// calmAfter is how long a parent must have been sound to show that the trouble is over.
	calmAfter = 10 * time.Second
	// mostSatOut is the age of its proof at which a replica looks for another parent all the same.
	mostSatOut = 3 * maxAskInterval
)

// letDowns has the latest different parents that the node has left because they were not sound, oldest first.
type letDowns []letDown

type letDown struct {
	address string
	at      time.Duration
}

func (l letDowns) with(address string, now time.Duration) letDowns {
	l = append(slices.DeleteFunc(l, func(d letDown) bool { return d.address == address }), letDown{address, now})
	return l[max(len(l)-manyLetDowns, 0):]
}

func (l letDowns) areMany(now time.Duration) bool {
	return len(l) == manyLetDowns && now-l[0].at < letDownsCountFor
}

// sitsOut reports whether a replica should keep a parent that still works, however slowly, and dial no other.
// A far parent is never kept so, since it costs the region a copy.
func (f *Follower) sitsOut() bool {
	p := f.parent
	return f.letDowns.areMany(f.now) && !f.isRelay() && f.useOf(p.upstream) == forEverything &&
		!p.failedJob && !f.holdsUp(p.upstream) && !f.locality.isFar(p.upstream) &&
		f.freshness.Within(f.now, min(mostSatOut, f.config.Settings.MaxStaleness/2))
}

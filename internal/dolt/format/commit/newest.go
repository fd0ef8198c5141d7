package commit

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// latestOver gives the Latest of a routine commit. A parent that is a landmark lies under the commit's own landmark.
func latestOver(own time.Time, parents []*Commit) time.Time {
	for _, parent := range parents {
		switch {
		case parent.Landmark == serial.Landmark{}:
		case parent.Latest.IsZero():
			return time.Time{}
		case parent.Latest.After(own):
			own = parent.Latest
		}
	}
	return own
}

// Newest is LogExcept, but may leave out any commit than which it has yielded count later ones, by their committers'
// times. Those need not follow the order of history. The reader's clock may have been set back: overlap gives for an
// instant how much earlier another can be, and yet show the same time or a later one than it or those after it.
func Newest(
	ctx context.Context, source tree.Source, heads, excluded []*Commit, count int, overlap func(time.Time) time.Duration,
) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		var latest []time.Time // rising
		leap := func(c *Commit) (*Commit, error) {
			if len(latest) < max(count, 1) || c.Latest.IsZero() || !c.Latest.Add(overlap(latest[0])).Before(latest[0]) {
				return c, nil
			}
			return c.NearestLandmark(ctx, source)
		}
		for c, err := range walk(ctx, source, heads, excluded, leap, &parentLoader{source: source}) {
			if !yield(c, err) || err != nil {
				return
			}
			if len(latest) >= max(count, 1) && !c.Committer.Time.After(latest[0]) {
				continue
			}
			i, _ := slices.BinarySearchFunc(latest, c.Committer.Time, time.Time.Compare)
			latest = slices.Insert(latest, i, c.Committer.Time)
			latest = latest[max(len(latest)-count, 0):]
		}
	}
}

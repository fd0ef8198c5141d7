package repo

import (
	"errors"
	"iter"
	"sort"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrGivenUp marks a commit that an archive's log names, but that was collected upstream before it had come.
var ErrGivenUp = errors.New("this archive never got the commit")

// Jump is a resync, which skipped the entries in (After, Last]. Events gives it as one event to a reader that starts at
// After or before. One that starts within it gets the entries themselves, as far as they have been filled in since.
type Jump struct {
	After, Last reflog.Position
	// Undated says that the event's time is only by this node's clock, so the skipped entries may be later.
	Undated bool
}

// Unbroken returns the position after which a view has every entry, and no jump in the place of any.
func Unbroken(view View) reflog.Position {
	jumps := view.Jumps()
	if len(jumps) == 0 {
		return view.OldestEvent()
	}
	last := jumps[len(jumps)-1]
	for event, err := range view.Events(last.After + 1) {
		if pruned, ok := errors.AsType[*reflog.PrunedError](err); ok {
			return max(last.After+1, min(pruned.Oldest, last.Last))
		} else if err == nil && !event.Resync {
			return last.After + 1
		}
		break
	}
	return last.Last
}

// LogBefore returns a position from which to read the log for the changes made after a time. covered is false if some
// of those may have been pruned. The reader may still meet a jump. It is right for a time that passes Timeline.Check.
func LogBefore(view View, when time.Time) (start reflog.Position, covered bool, err error) {
	oldest, head := view.OldestEvent(), view.Head()
	timeAfter := func(position reflog.Position) (_ time.Time, known bool) {
		for event, failure := range view.Events(position) {
			if _, pruned := errors.AsType[*reflog.PrunedError](failure); !pruned {
				err = errors.Join(err, failure)
			}
			return event.Time, failure == nil
		}
		return time.Time{}, false
	}
	beginsBy := func(position reflog.Position) bool {
		first, known := timeAfter(position)
		return known && !first.After(when)
	}
	last, pruned := head.Position, view.PrunedUntil()
	if unbroken := Unbroken(view); unbroken > oldest && beginsBy(unbroken) {
		oldest, covered = unbroken, true
	} else {
		covered = oldest == 0 || !pruned.IsZero() && !pruned.After(when) || beginsBy(oldest)
		if jumps := view.Jumps(); len(jumps) > 0 { // no position within a jump is a place to start from
			last = jumps[0].After
		}
	}
	holes := head.Holes()
	count := holes.Count(oldest, last)
	nth := func(i int) reflog.Position { return max(oldest, holes.Back(last, count-uint64(i))) }
	n := sort.Search(int(count), func(i int) bool {
		next, known := timeAfter(nth(i))
		return !known || next.After(when.Add(-reflog.ClockTolerance))
	})
	return nth(max(n-1, 0)), covered, err
}

// Everything is Events, and then the entries that were filled in within the last jump, if that was among them.
func Everything(view View, after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		var jumpedTo reflog.Position
		for event, err := range view.Events(after) {
			if event.Resync {
				jumpedTo = event.Position
			}
			if !yield(event, err) {
				return
			}
		}
		if jumpedTo == 0 {
			return
		}
		for event, err := range view.Events(Unbroken(view)) {
			if event.Position > jumpedTo || !yield(event, err) {
				return
			}
		}
	}
}

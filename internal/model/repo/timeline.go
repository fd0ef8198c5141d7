package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrTimeInDoubt refuses a time that may stand for several positions. The others wrap it, and give the cause.
var (
	ErrTimeInDoubt     = errors.New("the log cannot tell which changes came before it")
	ErrClocksDisagreed = fmt.Errorf("a node's clock was wrong around that time, so %w", ErrTimeInDoubt)
	ErrUndated         = fmt.Errorf("a resync of unknown date may have skipped that time, so %w", ErrTimeInDoubt)
	ErrLostStretch     = fmt.Errorf("the changes of that time were lost in a promotion, so %w", ErrTimeInDoubt)
)

// maxOverlaps bounds a Timeline. Past it the oldest two become one, which refuses the times between them too.
const maxOverlaps = 1024

// Timeline knows where the times of a log cannot be trusted. An entry that is out of order may be anywhere, so it reads
// the log once, all but the part that the last entry knows to be in order. It is safe for concurrent use.
type Timeline struct {
	turn *semaphore.Weighted
	findings
}

// findings are about the entries in (after, through].
type findings struct {
	after, through reflog.Position
	// unbroken is zero unless the log has a jump. It changes while that is being filled in.
	unbroken reflog.Position
	// peak is the latest time of any, which the entry at peakAt has.
	peak   time.Time
	peakAt reflog.Position
	// overlaps are the times that the log went through twice, in order and apart.
	overlaps []period
}

type period struct{ from, to time.Time }

// NewTimeline returns one that has read nothing.
func NewTimeline() *Timeline { return &Timeline{turn: semaphore.NewWeighted(1)} }

// Check fails with ErrTimeInDoubt unless the entries that are dated up to a time are those that were made by then.
func (t *Timeline) Check(ctx context.Context, view View, when time.Time) error {
	if err := t.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.turn.Release(1)
	if err := t.catchUp(ctx, view); err != nil {
		return err
	}
	last, next, err := around(view, when)
	if err != nil {
		return err
	}
	if lost := next.LostStretch(); lost > 0 && when.After(next.Time.Add(-lost)) {
		return fmt.Errorf("%w (the last position that was kept is %d)", ErrLostStretch, next.After)
	}
	// Nobody knows when an entry that is out of order was made, so the quiet times beside it are in doubt too.
	touches := func(p period) bool {
		return !last.Time.After(p.to) && (next.Time.IsZero() || !next.Time.Before(p.from))
	}
	if last.Time.Add(last.Margin.Later).After(when) || slices.ContainsFunc(t.overlaps, touches) {
		return ErrClocksDisagreed
	}
	latenesses, err := Latenesses(view)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(latenesses, func(l RecordedLateness) bool { return l.hides(last, when) }) {
		return ErrClocksDisagreed
	}
	return checkJumps(view, last, when)
}

// checkJumps refuses a time that only this node's clock puts after a jump. last is the event that around gave for it.
func checkJumps(view View, last reflog.Event, when time.Time) error {
	for _, jump := range view.Jumps() {
		isFilledIn := !last.Resync && last.Position > jump.After
		if !jump.Undated || isFilledIn || last.Position > jump.Last {
			continue
		}
		for event, err := range view.Events(jump.After) {
			if err != nil || !event.Time.After(when) {
				return cmp.Or(err, ErrUndated)
			}
			break
		}
	}
	return nil
}

// around returns an entry that is dated up to a time, and the next, which is later. Either may be zero.
func around(view View, when time.Time) (last, next reflog.Event, _ error) {
	start, _, err := LogBefore(view, when)
	if err != nil {
		return last, next, err
	}
	for event, err := range view.Events(start) {
		if err != nil || event.Time.After(when) {
			return last, event, err
		}
		last = event
	}
	return last, next, nil
}

// catchUp starts afresh if the log has grown backwards. It does so too once the entry with the latest time is pruned,
// or one that was dated a year ahead would be in the way for a year.
func (f *findings) catchUp(ctx context.Context, view View) error {
	oldest, unbroken := view.OldestEvent(), Unbroken(view)
	if unbroken == oldest {
		unbroken = 0
	}
	if oldest < f.after || oldest >= f.peakAt || unbroken != f.unbroken {
		*f = findings{after: oldest, through: oldest, unbroken: unbroken}
	}
	last := LastEvent(view)
	for _, end := range []reflog.Position{unbroken, view.Head().Position} {
		if f.through >= end {
			continue
		}
		for event, err := range view.Events(f.through) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return fmt.Errorf("read the times of the log: %w", err)
			}
			if event.Position > end {
				break
			}
			f.note(event)
			if last.OrderedFrom != 0 && event.Position >= last.OrderedFrom && f.peakAt == event.Position {
				f.note(last)
				return nil
			}
		}
		f.through = end
	}
	return nil
}

// LastEvent is zero if the view no longer has that entry.
func LastEvent(view View) reflog.Event {
	if head := view.Head(); head.Position > view.OldestEvent() {
		for event, err := range view.Events(head.After()) {
			if err == nil {
				return event
			}
		}
	}
	return reflog.Event{}
}

func (f *findings) note(event reflog.Event) {
	if event.Resync { // it has no time of the primaries'
		return
	}
	f.through = event.Position
	if !event.Time.Before(f.peak) {
		f.peak, f.peakAt = event.Time, event.Position
	}
	overlap := period{event.Time.Add(event.LostStretch() - event.Margin.Earlier), f.peak}
	if overlap.to.Sub(overlap.from) <= reflog.ClockTolerance {
		return
	}
	for n := len(f.overlaps); n > 0 && !f.overlaps[n-1].to.Before(overlap.from); n-- {
		if earlier := f.overlaps[n-1].from; earlier.Before(overlap.from) {
			overlap.from = earlier
		}
		f.overlaps = f.overlaps[:n-1]
	}
	if f.overlaps = append(f.overlaps, overlap); len(f.overlaps) > maxOverlaps {
		f.overlaps[1].from, f.overlaps = f.overlaps[0].from, f.overlaps[1:]
	}
}

package calendar

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// View shows a session its TIMESTAMP columns, which are stored in UTC, in its own zone. A nil or zero View is UTC.
//
// When clocks go back, two instants show the same time. So that a row which is read and written back keeps its
// instant, such a time carries a mark: its Location, which has no offset.
type View struct {
	zone atomic.Pointer[time.Location]
	// readSecondPass is set once the statement has read a time that only its mark tells from an earlier one.
	readSecondPass atomic.Bool
	// assumedUTC is set when the zone is needed, and none was set.
	assumedUTC atomic.Bool
}

var (
	firstPass  = time.FixedZone("first pass", 0)
	secondPass = time.FixedZone("second pass", 0)
)

type viewKey struct{}

// WithView gives a context in which TIMESTAMP columns are read and written through a view.
func WithView(ctx context.Context, view *View) context.Context {
	return context.WithValue(ctx, viewKey{}, view)
}

// ViewOf is nil outside a session.
func ViewOf(ctx context.Context) *View {
	view, _ := ctx.Value(viewKey{}).(*View)
	return view
}

// SetZone follows @@time_zone.
func (v *View) SetZone(zone *time.Location) { v.zone.Store(zone) }

// StartStatement forgets what the last statement read.
func (v *View) StartStatement() { v.readSecondPass.Store(false) }

// Zone is the session's.
func (v *View) Zone() *time.Location {
	if v == nil {
		return time.UTC
	} else if zone := v.zone.Load(); zone != nil {
		return zone
	}
	if !v.assumedUTC.Load() {
		v.assumedUTC.Store(true)
	}
	return time.UTC
}

// AssumedUTC reports whether anything has needed the zone of a view that has none, since the last call.
func (v *View) AssumedUTC() bool { return v.assumedUTC.Swap(false) }

// IsUTC reports that the view changes nothing.
func (v *View) IsUTC() bool { return v.Zone() == time.UTC }

// Show turns an instant into the time on the wall.
func (v *View) Show(instant time.Time) time.Time {
	if v.IsUTC() || instant.Equal(Zero) {
		return instant.UTC()
	}
	wall := Wall(instant, v.Zone())
	switch first, last := Instants(wall, v.Zone()); {
	case first.Equal(last):
		return wall
	case first.Equal(instant):
		return wall.In(firstPass)
	}
	v.readSecondPass.Store(true)
	return wall.In(secondPass)
}

// Instant undoes Show. A repeated time without a mark means its first pass, as in MySQL.
func (v *View) Instant(wall time.Time) time.Time {
	if v.IsUTC() || wall.Equal(Zero) {
		return wall
	}
	first, last := Instants(wall, v.Zone())
	if IsSecondPass(wall) {
		return last
	}
	return first
}

// Admit checks a time that is about to be stored, and marks it if it needs a mark.
func (v *View) Admit(wall time.Time) (time.Time, error) {
	if v.IsUTC() || wall.Equal(Zero) || wall.Location() == firstPass || IsSecondPass(wall) {
		return wall, nil
	}
	const recent = time.Minute
	switch first, last := Instants(wall, v.Zone()); {
	case first.Unix() < 1 || first.Unix() > math.MaxInt32:
		return wall, fmt.Errorf(
			"%s in time zone %s is outside the range of a TIMESTAMP",
			wall.Format(time.DateTime),
			v.Zone(),
		)
	case !Wall(first, v.Zone()).Equal(wall):
		return wall, fmt.Errorf("the clocks of time zone %s skip %s", v.Zone(), wall.Format(time.DateTime))
	case first.Equal(last):
	case time.Since(last).Abs() < recent: // CURRENT_TIMESTAMP, during the second pass
		return wall.In(secondPass), nil
	case v.readSecondPass.Load(): // the engine may have converted the value, which drops its mark
		return wall, fmt.Errorf("%s comes twice in time zone %s, and this statement cannot tell which is meant; "+
			"run it after SET time_zone = '+00:00'", wall.Format(time.DateTime), v.Zone())
	}
	return wall, nil
}

// IsSecondPass reports whether a time that Show gave is the later of two that look alike.
func IsSecondPass(wall time.Time) bool { return wall.Location() == secondPass }

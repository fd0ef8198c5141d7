package reflog

import "time"

// ClockTolerance is how far clocks may differ and still count as agreeing.
const ClockTolerance = 250 * time.Millisecond

// Margin says how much earlier or later than its time an entry may have been made. It is zero unless the clocks that
// dated the entry disagreed with each other, or with the time of the entry before it. In the first entry of an
// epoch, Earlier is instead the stretch of time whose entries the promotion has lost.
type Margin struct{ Earlier, Later time.Duration }

// LostStretch is how long before the event a promotion has lost entries.
func (e Event) LostStretch() time.Duration {
	if e.Resync || e.After == 0 || e.Position == e.After+1 {
		return 0
	}
	return e.Margin.Earlier
}

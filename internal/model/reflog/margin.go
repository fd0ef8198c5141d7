package reflog

import "time"

// ClockTolerance is how far clocks may differ and still count as agreeing.
const ClockTolerance = 250 * time.Millisecond

// Margin says how much earlier or later than its time an entry may have been made. It is zero unless the clocks that
// dated the entry disagreed with each other, or with the time of the entry before it.
type Margin struct{ Earlier, Later time.Duration }

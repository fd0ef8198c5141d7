package parallel

import (
	"sync/atomic"
	"time"
)

// On crowded cores a helper comes too late for short work, and its start takes a core from someone else. The rests of the
// crew tell of that, whichever process makes the crowd. journal/what-a-changeset-costs.md has the measurements.

const (
	// The cores are crowded once one hand in restingPart has rested for a while. One big commit can send all to rest.
	restingPart = 3
	// leastDebt is more than such a burst leaves. The crowding ends at most mostDebt after the last rest.
	leastDebt = 500 * time.Millisecond
	mostDebt  = 2 * time.Second
	// Work that pays for a helper on idle cores takes about 0.2 ms. On crowded ones it must take so many times that.
	crowdedGrain = 8
)

// crowding is a debt that rests add to, and that time pays off.
type crowding struct{ paidAt atomic.Int64 }

var crowd crowding

// addRest may lose one of two calls that meet, which only delays the verdict.
func (c *crowding) addRest(now time.Duration, hands int) {
	debt := c.debt(now) + restingPart*restFor/time.Duration(max(hands, 1))
	c.paidAt.Store(int64(now + min(debt, mostDebt)))
}

func (c *crowding) debt(now time.Duration) time.Duration {
	return max(time.Duration(c.paidAt.Load())-now, 0)
}

func (c *crowding) grain(now time.Duration, quiet int) int {
	if c.debt(now) > leastDebt {
		return crowdedGrain * quiet
	}
	return quiet
}

// Grain is how many items are worth a helper now, if quiet of them are on idle cores. The result of the work must not
// depend on it. Without a crew it is quiet.
func Grain(quiet int) int {
	if crew.Load() == nil {
		return quiet
	}
	return crowd.grain(time.Since(processStart), quiet)
}

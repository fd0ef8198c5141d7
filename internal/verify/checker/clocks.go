package checker

import (
	"sort"
	"time"
)

// Clock says that a node's wall clock is Ahead of the checker's, give or take Margin.
type Clock struct {
	Ahead  time.Duration `json:"ahead_ns"`
	Margin time.Duration `json:"margin_ns"`
}

// FurthestClock returns the clock that is furthest from the checker's, or no node if there is none.
func FurthestClock(clocks map[string]Clock) (node string, furthest Clock) {
	for name, c := range clocks {
		if c.Ahead.Abs() >= furthest.Ahead.Abs() {
			node, furthest = name, c
		}
	}
	return node, furthest
}

// onOwnClock turns a period by a node's clock into one by the checker's. Clocks drift, so it is widened to hold by each
// measurement from the last one before it to the first one after it.
func (j *judge) onOwnClock(p period, node string) period {
	measured := j.clocks[node]
	firstAfter := func(t Time) int {
		return sort.Search(len(measured), func(i int) bool { return measured[i].Return+measured[i].Clock.Ahead > t })
	}
	var own period
	for i, e := range measured[max(firstAfter(p.from)-1, 0):min(firstAfter(p.until)+1, len(measured))] {
		from, until := p.from-e.Clock.Ahead-e.Clock.Margin, p.until-e.Clock.Ahead+e.Clock.Margin
		if i == 0 {
			own = period{from, until}
		}
		own = period{min(own.from, from), max(own.until, until)}
	}
	return own
}

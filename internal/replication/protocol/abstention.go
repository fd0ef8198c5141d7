package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
)

// longestAbstention bounds an abstention whose cause the node cannot see.
const longestAbstention = time.Minute

// abstention is a time in which a node does without something that seemed to harm it. It grows each time that it is needed
// again. But if the harm goes on without that thing, the cause was another, and the abstention ends when the harm does.
type abstention struct {
	pauses backoff.Backoff
	// excusedUntil is when the thing's own effects will have passed. harmedAt is when harm was last seen after that, or zero.
	excusedUntil, harmedAt time.Duration
}

func (a *abstention) holds(now time.Duration) bool { return now < a.pauses.Until() }

func (a *abstention) begin(now time.Duration) {
	a.pauses.Begin(now, pausesUpTo(longestAbstention))
	a.harmedAt = 0
	a.excuse(now)
}

// excuse says that the thing is still at work.
func (a *abstention) excuse(now time.Duration) { a.excusedUntil = now + steadyFor }

// watch takes whether the node is being harmed now.
func (a *abstention) watch(now time.Duration, harmed bool) {
	switch {
	case harmed && a.holds(now) && now >= a.excusedUntil:
		a.harmedAt = now
	case !harmed && a.harmedAt != 0 && now-a.harmedAt >= steadyFor:
		*a = abstention{}
	}
}

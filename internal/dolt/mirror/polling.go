package mirror

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A source cannot tell a mirror of a change, so it is polled. After it has been quiet for quietAfter, the polls slow
// down until it changes again. That delays the next change by at most a sixteenth of the quiet time.
const (
	quietAfter = 2 * time.Second
	slowdown   = 16
)

// polls bounds the time from one poll to the next.
type polls struct{ quickest, slowest time.Duration }

var (
	// A poll of a journal reads a few bytes of a file.
	journalPolls = polls{4 * time.Millisecond, 250 * time.Millisecond}
	// A poll of any other source asks for its root.
	statePolls = polls{50 * time.Millisecond, time.Second}
)

func (p polls) after(quiet time.Duration) time.Duration {
	return min(max((quiet-quietAfter)/slowdown, p.quickest), p.slowest)
}

// awaitPoll sleeps until the next round is due. The last one started at began, and the source has been unchanged for
// the time quiet.
func (c *copier) awaitPoll(ctx context.Context, round Round, began time.Time, quiet time.Duration) {
	interval := statePolls.after(quiet)
	if round.Exact {
		if server, isServer := c.store.(*client); isServer && quiet < quietAfter {
			server.keepLocatorReady(ctx)
		}
		if c.capture == nil || c.behind() {
			return
		}
		interval = journalPolls.after(quiet)
	}
	parallel.Sleep(ctx, interval-time.Since(began))
}

// syncedAt returns a time such that the database has every change that the source made before it. It is called after
// each round, with the time at which the round began and with its own previous result.
func (c *copier) syncedAt(began, last time.Time) time.Time {
	if !c.behind() {
		return began
	}
	if c.landedEarly {
		return last
	}
	// A busy journal always has more, so the mirror measures when it passes an end that the journal had earlier.
	goal, end := &c.capture.goal, c.capture.tail.End()
	if goal.end = min(goal.end, end); c.capture.last.Offset >= goal.end { // the first may have counted the padding
		if goal.seen.After(last) {
			last = goal.seen
		}
		goal.end, goal.seen = end, began
	}
	return last
}

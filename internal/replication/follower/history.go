package follower

import (
	"iter"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// historyLinger is how long a position stays pinned after its view is released, so that a reader can ask for its next
// page.
const historyLinger = 10 * time.Second

// historyView is a view that can also read the commits of earlier entries. A replica does not keep those, but its
// upstreams have all that are above the floor.
type historyView struct {
	*throughView
	floor reflog.Position
}

// withHistory releases view and returns a historyView in its place. While that is open, the upstreams keep the commits
// of the entries after a position.
func (f *Follower) withHistory(view repo.View, after reflog.Position) repo.View {
	route, _ := f.Route()
	floor := route.Rules.Floor
	unpin := f.pins.hold(max(after, floor))
	if f.store.KeepsHistory() && !f.store.Keeps().Partial {
		floor = 0 // it has the commits of its own log, however far that goes back
	}
	stored, unproven := f.store.View(), view.Unproven()
	view.Release()
	through := &throughView{View: stored, stored: stored, follower: f, unproven: unproven}
	through.unpin = sync.OnceFunc(func() { time.AfterFunc(historyLinger, unpin) })
	return historyView{through, floor}
}

func (v historyView) OldestEvent() reflog.Position { return max(v.floor, v.stored.OldestEvent()) }

func (v historyView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	if after >= v.OldestEvent() {
		return v.stored.Events(after)
	}
	return func(yield func(reflog.Event, error) bool) {
		yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: v.OldestEvent()})
	}
}

package follower

import (
	"iter"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// historyLinger is how long a position stays pinned after its view, which carries a reader from one page to the next.
const historyLinger = 10 * time.Second

// historyView also reads the old targets of the log, which a replica does not keep.
// Upstreams have them above the floor.
type historyView struct {
	*throughView
	floor reflog.Position
}

// withHistory takes over a view, and keeps the upstreams from pruning what the log reaches after a position.
func (f *Follower) withHistory(view repo.View, after reflog.Position) repo.View {
	route, _ := f.Route()
	floor := route.Rules.Floor
	unpin := f.pins.hold(max(after, floor))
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

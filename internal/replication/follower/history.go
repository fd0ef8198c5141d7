package follower

import (
	"iter"
	"sync"
	"sync/atomic"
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
	// served is set once the reader has been given events. One that is refused has no next page to keep.
	served *atomic.Bool
}

// withHistory releases view and returns a historyView in its place. While that is open, the upstreams keep the commits
// of the entries after a position.
func (f *Follower) withHistory(view repo.View, after reflog.Position) repo.View {
	route, _ := f.Route()
	floor, unpin := reflog.Position(0), func() {}
	if !f.store.IsArchive() { // which has those commits itself, so that a reader of its past holds nobody's floor
		floor = max(route.Rules.Floor, route.Lost)
		unpin = f.pins.hold(max(after, floor))
	}
	stored, unproven := f.store.View(), view.Unproven()
	view.Release()
	through := &throughView{View: stored, stored: stored, follower: f, unproven: unproven}
	served := new(atomic.Bool)
	served.Store(after >= stored.Head().Position) // it is waiting for the next
	through.unpin = sync.OnceFunc(func() {
		if served.Load() {
			time.AfterFunc(historyLinger, unpin)
		} else {
			unpin()
		}
	})
	return historyView{through, floor, served}
}

func (v historyView) OldestEvent() reflog.Position { return max(v.floor, v.stored.OldestEvent()) }

func (v historyView) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	if after >= v.OldestEvent() {
		v.served.Store(true)
		return v.stored.Events(after)
	}
	return func(yield func(reflog.Event, error) bool) {
		yield(reflog.Event{}, &reflog.PrunedError{After: after, Oldest: v.OldestEvent()})
	}
}

// Floor implements repo.Node. One from another epoch counts positions in another history, and one from before the
// first join is unchecked.
func (f *Follower) Floor() reflog.Position {
	epoch := f.store.Head().Epoch.Number
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.route.Rules.Epoch != epoch || f.authenticity.key.Load() == nil {
		return 0
	}
	if f.store.KeepsHistory() {
		return f.route.Rules.Floor
	}
	return max(f.route.Rules.Floor, f.route.Lost) // it could not read the commits of those entries through
}

// hurryLog reports whether the node has yet to fill in entries after a position, and if so has that begin at once.
func (f *Follower) hurryLog(after reflog.Position) (awaited bool) {
	route, _ := f.Route()
	if awaited = f.store.Oldest() > max(after, route.Rules.Floor, route.Lost); awaited {
		f.transfer.HurryBackfill()
	}
	return awaited
}

package store

import (
	"context"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/store/index"
)

// merger keeps the runs of the index and of the refs few. It merges only neighbours, so the runs stay in order of age,
// and it never changes which chunks or refs the store has.
//
// Merges of very different sizes run side by side, so that new runs do not pile up behind a long one. No run is in two
// merges, or in a merge and a pass. Each merge ends with a checkpoint of its own, so they may end in any order.
type merger struct {
	store *Store
	// mu is held from pause to resume.
	mu sync.Mutex

	// planning guards the fields below. It is never held during I/O.
	planning sync.Mutex
	running  []*merge
	// ended is signalled when a merge leaves running.
	ended  sync.Cond
	paused bool
	// lastInPass is the newest run of the pass that is under way, or nil. Only later runs may be merged meanwhile.
	lastInPass *index.Run
}

// tidy starts the merges that are due, and each of those the next. After a failure, the next checkpoint tries again.
func (m *merger) tidy() {
	for {
		next := m.begin(func(p mergePlanner) *merge {
			if m.paused && len(m.running) == 0 {
				return nil
			}
			return p.due()
		})
		if next == nil {
			return
		}
		if m.store.opts.SyncInterval == 0 {
			m.runAndTidy(next)
			return
		}
		go m.runAndTidy(next)
	}
}

func (m *merger) runAndTidy(next *merge) {
	if err := m.run(m.store.life, next); err != nil {
		m.store.opts.Logger.Debug("runs were not merged", "error", err)
		return
	}
	m.tidy()
}

// begin reserves the runs of the merge that choose returns, if any. The caller must then run it.
func (m *merger) begin(choose func(mergePlanner) *merge) (next *merge) {
	m.planning.Lock()
	// A view from before the lock might have runs that a merge or a pass has since replaced.
	view := m.store.View()
	if m.store.life.Err() == nil {
		next = choose(mergePlanner{saved: view.state.saved, running: m.running, lastInPass: m.lastInPass})
	}
	if next == nil {
		defer view.Release()
	} else {
		next.view, m.running = view, append(m.running, next)
	}
	m.planning.Unlock()
	return next
}

func (m *merger) run(ctx context.Context, begun *merge) error {
	err := m.store.noteDamage(begun.run(ctx))
	begun.view.Release()
	m.planning.Lock()
	defer m.planning.Unlock()
	m.running = slices.DeleteFunc(m.running, func(other *merge) bool { return other == begun })
	m.ended.Signal()
	return err
}

// pause returns once no merge is under way, and none begins until resume. While it waits for a long merge, shorter ones
// still begin. The wait ends all the same, since each is smaller than those that it joins.
func (m *merger) pause() {
	m.mu.Lock()
	m.planning.Lock()
	defer m.planning.Unlock()
	m.paused = true
	for len(m.running) > 0 {
		m.ended.Wait()
	}
}

func (m *merger) resume() {
	m.planning.Lock()
	m.paused = false
	m.planning.Unlock()
	m.mu.Unlock()
}

// leaveToPass keeps merges from the runs up to last, which the caller chose during a pause. nil frees them again.
func (m *merger) leaveToPass(last *index.Run) {
	m.planning.Lock()
	defer m.planning.Unlock()
	m.lastInPass = last
}

// beginAlone is begin once no other merge is under way.
func (m *merger) beginAlone(choose func(mergePlanner) *merge) *merge {
	m.pause()
	defer m.resume()
	return m.begin(choose)
}

// settle merges until none is due or under way.
func (m *merger) settle(ctx context.Context) error {
	for {
		next := m.beginAlone(mergePlanner.due)
		if next == nil {
			return nil
		}
		if err := m.run(ctx, next); err != nil {
			return err
		}
	}
}

// mergeAllRefs merges the refs into one run, which removes every record of a deletion.
func (m *merger) mergeAllRefs(ctx context.Context, hurry bool) error {
	defer m.tidy() // for the merges that the pause put off
	all := m.beginAlone(mergePlanner.allRefs)
	if all == nil {
		return nil
	}
	all.hurry = hurry
	return m.run(ctx, all)
}

package vcs

import (
	"sync"

	"github.com/relaychain/relaychain/internal/sql/table"
)

const (
	// generationBytes fill one of the two generations of touches.
	generationBytes = 8 << 20
	// touchBytes is what a touch weighs without its keys.
	touchBytes = 128
)

// touch is what a move did.
type touch struct {
	keys table.Touched
	// whereabouts is nil until a footprint has needed it.
	whereabouts table.Whereabouts
}

// touches remembers the latest ones. Unlike a cache by address, it drops none before all older ones: a transaction asks
// for each since it began, and a miss costs as much as dozens of hits. The zero value is empty.
type touches struct {
	mu           sync.RWMutex
	older, newer map[move]touch
	newerBytes   int
}

func (ts *touches) get(moved move) (touch, bool) {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	t, found := ts.newer[moved]
	if !found {
		t, found = ts.older[moved]
	}
	return t, found
}

func (ts *touches) set(moved move, t touch) {
	size := touchBytes + t.keys.Bytes() + table.Touched(t.whereabouts).Bytes()
	if size > generationBytes {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.newer == nil || ts.newerBytes+size > generationBytes {
		ts.older, ts.newer, ts.newerBytes = ts.newer, make(map[move]touch), 0
	}
	ts.newer[moved], ts.newerBytes = t, ts.newerBytes+size
}

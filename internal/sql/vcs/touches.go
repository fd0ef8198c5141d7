package vcs

import (
	"sync"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/overlap"
)

const (
	// touchesBytes fill one of the two generations of touches, and summariesBytes one of a level of summaries.
	// Under a memory limit of less than roomyLimit they are smaller in proportion.
	touchesBytes, summariesBytes = 8 << 20, 4 << 20
	roomyLimit                   = 512 << 20
	// touchBytes is what a touch weighs without its keys.
	touchBytes = 128
)

// touch is what a move did.
type touch struct {
	keys overlap.Touched
	// whereabouts is nil until a footprint has needed it.
	whereabouts overlap.Whereabouts
}

func (t touch) bytes() int {
	return touchBytes + t.keys.Bytes() + overlap.Touched(t.whereabouts).Bytes()
}
func (touch) generationBytes() int   { return touchesBytes }
func (summary) generationBytes() int { return summariesBytes }

// compact gives a touch that takes no more than it weighs. Many keys lie in the buffers that they outgrew as they were
// gathered, which are three times their size.
func (t touch) compact() touch {
	const worthCopying = 4 << 10
	if t.bytes() < worthCopying {
		return t
	}
	t.keys = overlap.JoinTouched([]overlap.Touched{t.keys}, touchesBytes)
	if t.whereabouts != nil {
		t.whereabouts = overlap.Whereabouts(overlap.JoinTouched([]overlap.Touched{overlap.Touched(t.whereabouts)}, touchesBytes))
	}
	return t
}

func (s summary) compact() summary { return s }

// mayLieIn reports whether a changed row may be in a footprint.
func (t touch) mayLieIn(f table.Footprint) bool {
	return t.keys.MayLieIn(f) && (t.whereabouts == nil || t.whereabouts.MayLieIn(f))
}

type weighed[V any] interface {
	compact() V
	bytes() int
	// generationBytes is the same for all of a type.
	generationBytes() int
}

// latest remembers the values that were set last, in two generations. Unlike a cache by address, it drops none before all
// older ones: a transaction asks for each since it began, and a miss costs as much as dozens of hits. The zero value is empty.
type latest[K comparable, V weighed[V]] struct {
	mu           sync.RWMutex
	older, newer map[K]V
	newerBytes   int
}

func (l *latest[K, V]) get(key K) (V, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	value, found := l.newer[key]
	if !found {
		value, found = l.older[key]
	}
	return value, found
}

func (l *latest[K, V]) set(key K, value V) {
	size, most := value.bytes(), int(int64(value.generationBytes())*min(memory.Limit(), roomyLimit)/roomyLimit)
	if size > most {
		return
	}
	value = value.compact()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.newer == nil || l.newerBytes+size > most {
		l.older, l.newer, l.newerBytes = l.newer, make(map[K]V), 0
	}
	l.newer[key], l.newerBytes = value, l.newerBytes+size
}

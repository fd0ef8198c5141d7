// Package namedlock keeps the locks of GET_LOCK, and finds deadlocks among those who wait for them.
package namedlock

import (
	"fmt"
	"maps"
	"sync"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	maxHeld        = 1024
	erLockDeadlock = 3058
)

// Holder is a session as the locks know it. Only that session may pass it to a Tenure.
type Holder struct {
	// Node is the follower that has the connection, or empty for this node.
	Node       string
	Connection uint32
	held       int
}

// HoldsAny reports whether it has a lock.
func (h *Holder) HoldsAny() bool { return h.held > 0 }

// Table has the locks of a node's latest tenure as the coordinator. Those of an earlier one are void, since another node
// may have given them out. Its zero value is ready for use.
type Table struct {
	mu      sync.Mutex
	current *Tenure
}

// Of returns the locks of a tenure, or of a later one.
func (t *Table) Of(tenure uint64) *Tenure {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == nil || tenure > t.current.Number {
		t.current = &Tenure{Number: tenure}
	}
	return t.current
}

// Tenure has the locks of one tenure.
type Tenure struct {
	Number uint64

	mu   sync.Mutex
	held map[string]*heldLock
	// awaited has the name of the lock that each waiting session wants.
	awaited map[*Holder]string
}

type heldLock struct {
	holder *Holder
	// count is how many times the holder has taken it.
	count int64
	freed chan struct{}
}

// Take returns nil if h now holds the lock, and otherwise a channel that closes once the holder has let it go.
func (l *Tenure) Take(h *Holder, name string, willWait bool) (freed <-chan struct{}, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil {
		l.held, l.awaited = make(map[string]*heldLock), make(map[*Holder]string)
	}
	delete(l.awaited, h)
	lock := l.held[name]
	if lock == nil {
		if h.held == maxHeld {
			return nil, fmt.Errorf("a session may hold %d named locks; release some", maxHeld)
		}
		lock = &heldLock{holder: h, freed: make(chan struct{})}
		l.held[name] = lock
		h.held++
	}
	if lock.holder == h {
		lock.count++
		return nil, nil
	}
	if willWait {
		for ahead := lock; ahead != nil; ahead = l.held[l.awaited[ahead.holder]] {
			if ahead.holder == h {
				return nil, mysql.NewSQLError(erLockDeadlock, mysql.SSUnknownSQLState,
					"waiting for the lock '%s' would be a deadlock; release your locks and try again", name)
			}
		}
		l.awaited[h] = name
	}
	return lock.freed, nil
}

// StopWaiting follows the last Take of a holder that was willing to wait.
func (l *Tenure) StopWaiting(h *Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.awaited, h)
}

// Holder returns nil for a lock that is free.
func (l *Tenure) Holder(name string) *Holder {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lock := l.held[name]; lock != nil {
		return lock.holder
	}
	return nil
}

// Takes counts those by which h holds a lock.
func (l *Tenure) Takes(h *Holder, name string) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lock := l.held[name]; lock != nil && lock.holder == h {
		return lock.count
	}
	return 0
}

// HeldBy lists the names of h's locks.
func (l *Tenure) HeldBy(h *Holder) (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, lock := range l.held {
		if lock.holder == h {
			names = append(names, name)
		}
	}
	return names
}

// Release undoes one take by the lock's holder.
func (l *Tenure) Release(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lock := l.held[name]
	if lock.count--; lock.count == 0 {
		lock.free()
		delete(l.held, name)
	}
}

// ReleaseAll undoes every take by a session.
func (l *Tenure) ReleaseAll(h *Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.held, func(_ string, lock *heldLock) bool {
		if lock.holder == h {
			lock.free()
		}
		return lock.holder == h
	})
}

func (l *heldLock) free() {
	l.holder.held--
	close(l.freed)
}

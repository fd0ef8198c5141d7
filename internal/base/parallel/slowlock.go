package parallel

import "sync"

// SlowLock is a mutex that may be held while a disk syncs. A simulation's clock stands still while a goroutine waits for
// a sync.Mutex, so the sync would never end there. The zero SlowLock is free.
type SlowLock struct {
	mu    sync.Mutex
	held  bool
	freed sync.Cond
}

// Lock implements sync.Locker.
func (l *SlowLock) Lock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.freed.L == nil {
		l.freed.L = &l.mu
	}
	for l.held {
		l.freed.Wait()
	}
	l.held = true
}

// Unlock implements sync.Locker.
func (l *SlowLock) Unlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held = false
	l.freed.Signal()
}

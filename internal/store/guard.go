package store

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// guard keeps a collection pass from removing what writers use. Store.mu guards it.
//
// A writer that finds a chunk present and builds on it must, before it lets go of mu, either spare it or be holding off
// sweeps. A pass marks all that was spared before it hides anything, and hides in the same hold of mu.
type guard struct {
	leases map[*Lease]struct{}
	// marking is set while a pass wants to know what is spared.
	marking bool
	spared  []chunk.Addr
	// longWriters counts those who hold off sweeps, and idle is closed when the last one is done.
	longWriters int
	idle        chan struct{}
	// events counts what may have made garbage.
	events uint64
}

func (g *guard) spare(addrs ...chunk.Addr) {
	if g.marking {
		g.spared = append(g.spared, addrs...)
	}
}

// holdOffSweeps keeps passes from starting, and from hiding chunks, until the result is called.
func (s *Store) holdOffSweeps() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.guard.longWriters++
	if s.guard.longWriters == 1 {
		s.guard.idle = make(chan struct{})
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.guard.events++
		s.guard.longWriters--
		if s.guard.longWriters == 0 {
			close(s.guard.idle)
		}
	}
}

// lockWhenIdle locks mu at a moment when nobody holds off sweeps.
func (s *Store) lockWhenIdle(ctx context.Context) error {
	for s.mu.Lock(); s.guard.longWriters > 0; s.mu.Lock() {
		idle := s.guard.idle
		s.mu.Unlock()
		select {
		case <-idle:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// awaitIdle waits, at most so long, for a moment when nobody holds off sweeps.
func (s *Store) awaitIdle(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.lockWhenIdle(ctx) == nil {
		s.mu.Unlock()
	}
}

// Lease keeps chunks present. It does not outlive the process.
type Lease struct {
	store *Store
	roots []chunk.Addr
}

// lease keeps roots, which it owns, and which are present. The caller holds mu.
func (s *Store) lease(roots []chunk.Addr) *Lease {
	l := &Lease{store: s, roots: roots}
	s.guard.leases[l] = struct{}{}
	return l
}

// NewLease returns a lease on nothing.
func (s *Store) NewLease() *Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lease(nil)
}

// Add extends the lease to another root, unless a pass has removed that already.
func (l *Lease) Add(root chunk.Addr) {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	l.roots = append(l.roots, root)
	l.store.guard.spare(root)
}

// Release ends the lease. It may be called on nil, and more than once.
func (l *Lease) Release() {
	if l == nil || l.store == nil {
		return
	}
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	delete(l.store.guard.leases, l)
	l.store.guard.events++
}

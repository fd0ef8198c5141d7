package store

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// writeBarrier keeps a collection pass from removing what writers use. Store.mu guards it.
//
// A writer that finds a chunk present and builds on it must, before it lets go of mu, either shade it or be holding off
// sweeps. A pass marks all that was shaded before it hides anything, and hides in the same hold of mu.
type writeBarrier struct {
	leases map[*Lease]struct{}
	// marking is set while a pass wants to know what is shaded.
	marking bool
	shaded  []chunk.Addr
	// longWriters counts those who hold off sweeps, and idle is closed when the last one is done.
	longWriters int
	idle        chan struct{}
	// events counts what may have made garbage.
	events uint64
}

func (b *writeBarrier) shade(addrs ...chunk.Addr) {
	if b.marking {
		b.shaded = append(b.shaded, addrs...)
	}
}

// holdOffSweeps keeps passes from starting, and from hiding chunks, until the result is called.
func (s *Store) holdOffSweeps() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.barrier.longWriters++
	if s.barrier.longWriters == 1 {
		s.barrier.idle = make(chan struct{})
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.barrier.events++
		s.barrier.longWriters--
		if s.barrier.longWriters == 0 {
			close(s.barrier.idle)
		}
	}
}

// lockWhenIdle locks mu at a moment when nobody holds off sweeps.
func (s *Store) lockWhenIdle(ctx context.Context) error {
	for s.mu.Lock(); s.barrier.longWriters > 0; s.mu.Lock() {
		idle := s.barrier.idle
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
	s.barrier.leases[l] = struct{}{}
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
	l.store.barrier.shade(root)
}

// Release ends the lease. It may be called on nil, and more than once.
func (l *Lease) Release() {
	if l == nil || l.store == nil {
		return
	}
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	delete(l.store.barrier.leases, l)
	l.store.barrier.events++
}

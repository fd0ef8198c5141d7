package store

import (
	"context"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// writeBarrier keeps a collection pass from removing chunks that writers use while it runs.
//
// A writer that finds a chunk present and builds on it must shade it, which tells the pass to mark it. It does so in
// the same hold of mu as the look-up. A writer whose work is too long for that holds off sweeps instead, and shades
// before it lets them go on. A pass hides the unmarked chunks only in a hold of mu in which all that was shaded is
// marked. So a writer either has its chunk kept, or does not find it.
type writeBarrier struct {
	// mu guards all fields. It is Store.mu, because shading and hiding must be atomic with the states they look at.
	mu     *sync.Mutex
	leases map[*Lease]struct{}
	// marking is set while a pass wants to know what is shaded.
	marking bool
	shaded  []chunk.Addr
	// longWriters counts the writers that are holding off sweeps. idle is raised when the count falls to zero.
	longWriters int
	idle        parallel.Signal
	// events counts the actions that may have made garbage. While it stands still, another pass would find nothing.
	events uint64
}

// shade tells the pass that is marking, if there is one, to keep addrs. The caller holds mu.
func (b *writeBarrier) shade(addrs ...chunk.Addr) {
	if b.marking {
		b.shaded = append(b.shaded, addrs...)
	}
}

func (b *writeBarrier) takeShaded() []chunk.Addr {
	b.mu.Lock()
	defer b.mu.Unlock()
	shaded := b.shaded
	b.shaded = nil
	return shaded
}

// holdOffSweeps keeps passes from starting, and from hiding chunks, until the result is called.
func (b *writeBarrier) holdOffSweeps() (done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.longWriters++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.events++
		b.longWriters--
		if b.longWriters == 0 {
			b.idle.Raise()
		}
	}
}

// lockWhenIdle locks mu at a moment when nobody holds off sweeps.
func (b *writeBarrier) lockWhenIdle(ctx context.Context) error {
	for b.mu.Lock(); b.longWriters > 0; b.mu.Lock() {
		idle := b.idle.Next()
		b.mu.Unlock()
		if err := parallel.Await(ctx, idle); err != nil {
			return err
		}
	}
	return nil
}

// awaitIdle waits, at most so long, for a moment when nobody holds off sweeps.
func (b *writeBarrier) awaitIdle(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if b.lockWhenIdle(ctx) == nil {
		b.mu.Unlock()
	}
}

// Lease keeps its roots, and everything under them, from being collected. It does not outlive the process.
type Lease struct {
	barrier *writeBarrier
	roots   []chunk.Addr
}

// lease starts a lease on roots that are present, and keeps the slice. A pass shades only the leases that it finds when
// it begins, so a later one shades itself. The caller holds mu.
func (b *writeBarrier) lease(roots []chunk.Addr) *Lease {
	b.shade(roots...)
	l := &Lease{barrier: b, roots: roots}
	b.leases[l] = struct{}{}
	return l
}

// NewLease returns a lease on nothing.
func (s *Store) NewLease() *Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.barrier.lease(nil)
}

// Add extends the lease to another root, unless a pass has removed that already.
func (l *Lease) Add(root chunk.Addr) {
	l.barrier.mu.Lock()
	defer l.barrier.mu.Unlock()
	l.roots = append(l.roots, root)
	l.barrier.shade(root)
}

// Release ends the lease. It may be called on nil, and more than once.
func (l *Lease) Release() {
	if l == nil || l.barrier == nil {
		return
	}
	l.barrier.mu.Lock()
	defer l.barrier.mu.Unlock()
	delete(l.barrier.leases, l)
	l.barrier.events++
}

package transfer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Cargo is what may be under way for one write: its shipments, and pulls of any of its roots.
type Cargo struct {
	Shipments []bundle.Reference
	Roots     []chunk.Addr
}

// Steer makes the rest of a cargo come from the node at address, and returns the bytes that have come so far. Nothing
// that has come is lost, and what that node lacks still comes from the one that was asked first.
func (x *Exchange) Steer(cargo Cargo, address string) (brought int64) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	for _, reference := range cargo.Shipments {
		if s := x.depot.shipments[reference.ID]; s != nil {
			s.ownSource.prefer(address)
			brought += s.spool.extent().size
		}
	}
	for p, roots := range x.depot.pulls {
		if slices.ContainsFunc(roots, func(root chunk.Addr) bool { return slices.Contains(cargo.Roots, root) }) {
			p.ownSource.prefer(address)
			brought += int64(p.pulled.Load())
		}
	}
	return brought
}

// IsGoneAt reports whether the node at an address was the last to say that it lacks a shipment of the cargo.
func (x *Exchange) IsGoneAt(cargo Cargo, address string) bool {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	return slices.ContainsFunc(cargo.Shipments, func(reference bundle.Reference) bool {
		s := x.depot.shipments[reference.ID]
		return s != nil && s.goneAt.Load() != nil && *s.goneAt.Load() == address
	})
}

// letSteer shows a pull to Steer, until it is done.
func (d *depot) letSteer(p *pull, roots []chunk.Addr) (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	p.ownSource.set(p.addresses...)
	if d.pulls == nil {
		d.pulls = map[*pull][]chunk.Addr{}
	}
	d.pulls[p] = roots
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.pulls, p)
	}
}

// ownSource is nil for a shipment or a pull that takes from the node's sources. It is changed under the depot's lock.
type ownSource struct{ atomic.Pointer[sources] }

func (o *ownSource) set(addresses ...string) {
	old := o.Load()
	if old != nil && slices.Equal(old.addresses, addresses) {
		return
	}
	o.Store(newSources(addresses, Ways{}))
	if old != nil {
		close(old.replaced)
	}
}

// prefer puts an address before the one that was set.
func (o *ownSource) prefer(address string) {
	if old := o.Load(); old != nil && len(old.addresses) > 0 {
		o.set(slices.Compact([]string{address, old.addresses[len(old.addresses)-1]})...)
	}
}

// runSteered is l.run, which goes on at another node whenever the pull is steered.
func (p *pull) runSteered(ctx context.Context, l *load) error {
	for own := p.ownSource.Load(); own != nil; own = p.ownSource.Load() {
		l.from = func() []string { return own.addresses }
		turn, cancel := context.WithCancel(ctx)
		go func() {
			_ = parallel.Await(turn, own.replaced) // either ends the turn
			cancel()
		}()
		err := l.run(turn)
		cancel()
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil || !parallel.IsClosed(own.replaced) {
			return err
		}
	}
	return l.run(ctx)
}

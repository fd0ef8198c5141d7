package repo

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// AnyAge is a bound on staleness that every node meets once it has had its first proof.
const AnyAge time.Duration = math.MaxInt64

// Outdated is a view whose refs are too old for the read that asked for it. A commit is the same at any position, so
// its chunks can still be read. Whatever depends on the position fails with Reason.
type Outdated struct {
	Chunks
	// Old is the view itself. It may tell which database a commit belongs to, and its refs must not reach a client.
	Old View
	// Reason is what the read would have failed with. It wraps ErrStale.
	Reason error
}

var _ View = Outdated{}

// Outdate takes over a view, which the result releases.
func Outdate(view View, reason error) Outdated {
	return Outdated{Chunks: view, Old: view, Reason: reason}
}

// Ref implements View, by failing.
func (o Outdated) Ref(reflog.Ref) (reflog.State, error) { return reflog.State{}, o.Reason }

// Refs implements View, by failing.
func (o Outdated) Refs(string, string) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) { yield(reflog.LiveRef{}, o.Reason) }
}

// Databases implements View, by failing.
func (o Outdated) Databases() ([]string, error) { return nil, o.Reason }

// Events implements View, by failing.
func (o Outdated) Events(reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) { yield(reflog.Event{}, o.Reason) }
}

// Head implements View.
func (o Outdated) Head() reflog.Head { return o.Old.Head() }

// OldestEvent implements View.
func (o Outdated) OldestEvent() reflog.Position { return o.Old.OldestEvent() }

// Jumps implements View.
func (o Outdated) Jumps() []Jump { return o.Old.Jumps() }

// PrunedUntil implements View.
func (o Outdated) PrunedUntil() time.Time { return o.Old.PrunedUntil() }

// Unproven implements View.
func (Outdated) Unproven() bool { return false }

// Release implements View.
func (o Outdated) Release() { o.Old.Release() }

// CapStaleness returns a node on which no read may ask for a bound looser than limit gives. Zero is no limit.
func CapStaleness(node Node, limit func() time.Duration) Node { return capped{node, limit} }

// Described is a node that can give an account of itself.
type Described interface{ Status() status.Node }

// Status implements Described. A node that is not so itself passes for a sound primary.
func (c capped) Status() status.Node {
	if described, ok := c.Node.(Described); ok {
		return described.Status()
	}
	return status.Node{Self: status.Self{Role: status.Primary}, State: status.Ready}
}

type capped struct {
	Node
	limit func() time.Duration
}

func (c capped) Read(ctx context.Context, need Need) (View, error) {
	if limit := c.limit(); limit > 0 {
		need.MaxStaleness, need.MaxOutdated = min(need.MaxStaleness, limit), min(need.MaxOutdated, limit)
	}
	return c.Node.Read(ctx, need)
}

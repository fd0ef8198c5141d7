package vcs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// A write whose outcome is unknown may still be on its way to the log, where no read barrier sees it. A look that does
// not find it is final only once the write is settled: it has landed, or never will.

// Doubt numbers a node's writes of unknown outcome, from 1.
type Doubt uint64

// AllDoubts stands for those that there are so far.
const AllDoubts Doubt = math.MaxUint64

type doubts struct{ raised, settled atomic.Uint64 }

// note takes the error of each write that this node has submitted or forwarded.
func (d *doubts) note(err error) {
	if errors.Is(err, repo.ErrUnknownOutcome) {
		d.raised.Add(1)
	}
}

func (d *doubts) open(upTo Doubt) bool { return d.settled.Load() < min(uint64(upTo), d.raised.Load()) }

// LastDoubt includes each write that has ended with repo.ErrUnknownOutcome so far.
func (r *Repo) LastDoubt() Doubt { return Doubt(r.doubts.raised.Load()) }

// Settle returns once the writes up to a doubt are settled, or else fails with repo.ErrStale.
func (r *Repo) Settle(ctx context.Context, upTo Doubt) error {
	d := &r.doubts
	if !d.open(upTo) && (r.uplink == nil || upTo != AllDoubts) { // an uplink also knows those of an earlier process
		return nil
	}
	raised, settled := d.raised.Load(), d.settled.Load()
	if err := r.fence(ctx); err != nil { // only the text is kept, since the fence's own outcome is of no concern
		return fmt.Errorf("%w: a write whose outcome is unknown may still land: %s", repo.ErrStale, err.Error())
	}
	for settled < raised && !d.settled.CompareAndSwap(settled, raised) {
		settled = d.settled.Load()
	}
	return nil
}

func (r *Repo) fence(ctx context.Context) error {
	if r.uplink != nil {
		return r.uplink.Settle(ctx)
	}
	return r.sequencer.Fence(ctx)
}

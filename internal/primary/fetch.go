package primary

import (
	"context"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// Fetch implements consensus.Host.
func (h host) Fetch(from string, c consensus.Command) {
	g := h.g
	g.spawn(func(ctx context.Context) {
		release, ok := g.prepared.secure(ctx, c)
		if !ok {
			release, ok = g.supply.fetchAndSecure(ctx, from, c)
		}
		defer release()
		g.seat.tell(func(core *consensus.Core) { core.Fetched(c.ID, ok) })
	})
}

// fetchAndSecure ends its fetch if the chunks come in another way, as with an earlier entry.
func (sp *supply) fetchAndSecure(ctx context.Context, from string, c consensus.Command) (release func(), ok bool) {
	fetching, stop := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		defer stop()
		for !ok && parallel.Sleep(fetching, consensus.TickInterval) {
			release, ok = sp.prepared.secure(fetching, c)
		}
	})
	lease, err := sp.fetch(fetching, from, c, false)
	defer lease.Release()
	stop()
	if looking.Wait(); !ok {
		release, ok = sp.prepared.secure(ctx, c)
	}
	if !ok {
		sp.seat.complain("cannot get the chunks of a write", err)
		parallel.Sleep(ctx, retryInterval)
	}
	return release, ok
}

// fetch gets the chunks that a write needs from another voter, unless the disk was lately too small for such a fetch.
func (sp *supply) fetch(ctx context.Context, from string, c consensus.Command, toApply bool) (*store.Lease, error) {
	if !command.IsWrite(c.Data) {
		return nil, command.ErrLaterRelease
	}
	w, err := command.DecodeWrite(c.Data)
	if err != nil {
		return nil, err
	}
	ctx, stop := sp.untilBetterSource(ctx, from)
	defer stop()
	var lease *store.Lease
	err = sp.rooms.Fetching.Run(from, func() (err error) {
		if w.Chained && !toApply { // its old target may be on no voter yet, and is not needed to acknowledge it
			lease, err = sp.pull(ctx, from, w.External, nil)
		} else {
			lease, err = sp.pullWrite(ctx, from, w)
		}
		return err
	})
	return lease, err
}

// pullWrite pulls the old targets first, because the bundle cannot be unpacked without them.
func (sp *supply) pullWrite(ctx context.Context, from string, w *command.Write) (*store.Lease, error) {
	if old := w.OldTargets(); len(old) > 0 {
		lease, err := sp.pull(ctx, from, old, nil)
		if err != nil {
			return nil, err
		}
		defer lease.Release()
	}
	contents, err := sp.prepared.unpack(ctx, w)
	if err != nil {
		return nil, err
	}
	if err := sp.transfer.AwaitFrom(ctx, sp.links.address(from), contents.Shipments); err != nil {
		return nil, err
	}
	return sp.pull(ctx, from, append(w.Targets(), w.OldTargets()...), contents.Chunks)
}

// untilBetterSource ends a fetch once a voter other than its source has been elected, or the link to its source is
// cut. The source may be dead or slow, and the log waits for the fetch, while a new leader has the chunks of all its
// entries.
func (sp *supply) untilBetterSource(ctx context.Context, source string) (context.Context, context.CancelFunc) {
	former := sp.seat.standing().Leader
	isBettered := func(s standing) bool {
		return s.isLedByOtherThan(former, source) || s.isCutFrom(source)
	}
	return sp.seat.endingWhen(ctx, retryInterval, isBettered) // a link that counts as cut may have mended
}

// pull makes what roots reach present and durable. It waits for another pull of the same commit rather than repeat it.
func (sp *supply) pull(ctx context.Context, from string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	if len(roots) == 0 {
		return nil, nil
	}
	own := &runningPull{from: from, ended: make(chan struct{})}
	defer sp.pulls.CompareAndDelete(roots[0], own)
	defer close(own.ended)
	if earlier, found := sp.pulls.Swap(roots[0], own); found {
		if err := sp.awaitPull(ctx, earlier.(*runningPull), from); err != nil {
			return nil, err
		}
	}
	lease, err := sp.transfer.Pull(ctx, sp.links.address(from), roots, atHand)
	if err == nil {
		err = sp.store.SyncAdmitted(ctx)
	}
	if err != nil {
		lease.Release()
		return nil, fmt.Errorf("pull from %s: %w", from, err)
	}
	return lease, nil
}

type runningPull struct {
	from  string
	ended chan struct{}
}

// awaitPull waits for a pull to end, unless its source is out of reach and the caller has another. A pull sits out an
// outage for minutes.
func (sp *supply) awaitPull(ctx context.Context, earlier *runningPull, other string) error {
	for changed := sp.seat.changed.Next(); earlier.from == other || !sp.links.isDown(earlier.from); changed = sp.seat.changed.Next() {
		select {
		case <-earlier.ended:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
	return nil
}

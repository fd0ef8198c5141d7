package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// Fetch implements consensus.Host.
func (h host) Fetch(from string, c consensus.Command) {
	g := h.g
	g.spawn(func(ctx context.Context) {
		lease, err := g.fetch(ctx, from, c, false)
		defer lease.Release()
		if err != nil {
			g.complain("cannot get the chunks of a write", err)
			parallel.Sleep(ctx, retryInterval)
		}
		g.tell(func() { g.core.Fetched(c.ID, err == nil) })
	})
}

// fetchFromAny asks the other voters in turn for the chunks of a committed write. A fetch that ended for a better
// source does not show that its voter lacks them, so the turns then begin again.
func (g *Group) fetchFromAny(ctx context.Context, c consensus.Command) (lease *store.Lease, err error) {
	err = errNoVoterInReach
	for names := g.standing().inDirectReach(); len(names) > 0 && err != nil && ctx.Err() == nil; {
		lease, err = g.fetch(ctx, names[0], c, true)
		if names = names[1:]; errors.Is(err, context.Canceled) {
			names = g.standing().inDirectReach()
		}
	}
	return lease, err
}

var errNoVoterInReach = errors.New("no other voter is in direct reach")

// inDirectReach lists the other voters that need no detour, since chunks cannot take one.
func (s standing) inDirectReach() []string {
	return slices.DeleteFunc(s.others(), func(name string) bool { return s.Detours[name] != "" })
}

// fetch gets the chunks that a write needs from another voter, unless the disk was lately too small for such a fetch.
func (g *Group) fetch(ctx context.Context, from string, c consensus.Command, toApply bool) (*store.Lease, error) {
	if !isWrite(c.Data) {
		return nil, errLaterRelease
	}
	w, err := decodeWrite(c.Data)
	if err != nil {
		return nil, err
	}
	// The log waits for the fetch, so that ends as soon as there is a better source: the voter on the way round a bad
	// link, or a new leader in direct reach, which has the chunks of all its entries.
	former := g.standing().Leader
	ctx, stop := g.until(ctx, func(s standing) bool {
		isNew := s.Leader != "" && s.Leader != former && s.Leader != from
		return s.Detours[from] != "" || isNew && s.Detours[s.Leader] == ""
	})
	defer stop()
	var lease *store.Lease
	err = g.download(&g.fetching, from, func() (err error) {
		if w.chained && !toApply { // its old target may be on no voter yet, and is not needed to acknowledge it
			lease, err = g.pull(ctx, from, w.external, nil)
		} else {
			lease, err = g.pullWrite(ctx, from, w)
		}
		return err
	})
	return lease, err
}

// pullWrite pulls the old targets first, because the bundle cannot be unpacked without them.
func (g *Group) pullWrite(ctx context.Context, from string, w *write) (*store.Lease, error) {
	if old := w.oldTargets(); len(old) > 0 {
		lease, err := g.pull(ctx, from, old, nil)
		if err != nil {
			return nil, err
		}
		defer lease.Release()
	}
	contents, err := g.prepared.unpack(ctx, w)
	if err != nil {
		return nil, err
	}
	if err := g.transfer.AwaitFrom(ctx, g.links.address(from), contents.Shipments); err != nil {
		return nil, err
	}
	return g.pull(ctx, from, append(w.Targets(), w.oldTargets()...), contents.Chunks)
}

// until returns a context that ends soon after the voter's standing has come to meet a condition.
func (g *Group) until(ctx context.Context, ended func(standing) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for parallel.Sleep(ctx, retryInterval) {
			if ended(g.standing()) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// pull makes what roots reach present and durable. It waits for another pull of the same commit rather than repeat it.
func (g *Group) pull(ctx context.Context, from string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	if len(roots) == 0 {
		return nil, nil
	}
	ended := make(chan struct{})
	defer g.pulls.CompareAndDelete(roots[0], ended)
	defer close(ended)
	if earlier, found := g.pulls.Swap(roots[0], ended); found {
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	lease, err := g.transfer.Pull(ctx, g.links.address(from), roots, atHand)
	if err == nil {
		err = g.store.SyncAdmitted(ctx)
	}
	if err != nil {
		lease.Release()
		return nil, fmt.Errorf("pull from %s: %w", from, err)
	}
	return lease, nil
}

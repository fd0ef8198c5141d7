package primary

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// preparedWrite is a write that this voter could apply: its bundle is unpacked, and all else that it needs is leased.
// The bundle's chunks enter the store only when the write is applied, so nothing can come to rest on an entry that
// Raft later takes back. A chained write is prepared before its bundle is unpacked.
type preparedWrite struct {
	*write
	contents bundle.Contents
	leases   []*store.Lease
	users    int
	// ahead may have the contents of a chained write, once unpacking is done.
	unpacking sync.Once
	ahead     *bundle.Contents
}

func (t *preparedWrite) releaseLeases() {
	for _, lease := range t.leases {
		lease.Release()
	}
}

// preparedWrites shares one prepared write among the writer, the link and the core, so a bundle is unpacked once,
// outside the core's lock.
type preparedWrites struct {
	store    *store.Store
	format   chunk.Format
	toUnpack chan *preparedWrite

	mu   sync.Mutex
	byID map[consensus.ID]*preparedWrite
}

// leaseBatch is the most roots that the store leases without going to disk.
const leaseBatch = 4096

// prepare prepares an encoded write. It fails with a *chunk.MissingError if that is not whole here.
func (ts *preparedWrites) prepare(ctx context.Context, data []byte) (t *preparedWrite, err error) {
	t = &preparedWrite{}
	if t.write, err = decodeWrite(data); err != nil {
		return nil, err
	}
	needs := t.external
	if !t.chained {
		if t.contents, err = ts.unpack(ctx, t.write); err != nil {
			return nil, err
		}
		if needs, err = t.needs(ts.format); err != nil {
			return nil, err
		}
	}
	stage := ts.store.NewStage()
	defer stage.Close()
	for batch := range slices.Chunk(needs, leaseBatch) {
		lease, err := stage.Admit(ctx, batch)
		if err != nil {
			t.releaseLeases()
			return nil, err
		}
		t.leases = append(t.leases, lease)
	}
	return t, nil
}

// needs lists chunks that, if present, make the write whole. A base stands in for the children that it shares.
func (t *preparedWrite) needs(format chunk.Format) (needs []chunk.Addr, err error) {
	needs = t.Targets()
	carried := make(map[chunk.Addr]bool, len(t.contents.Chunks))
	var children, vouched []chunk.Addr
	for i, c := range t.contents.Chunks {
		carried[c.Addr], vouched = true, vouched[:0]
		base := t.contents.Edits[i].Base
		children, err = format.Children(children[:0], c.Data)
		if err == nil && len(children) > 0 && !base.Addr.IsZero() {
			needs = append(needs, base.Addr)
			vouched, err = format.Children(vouched, base.Data)
		}
		if err != nil {
			return nil, fmt.Errorf("chunk %s: %w", c.Addr, err)
		}
		unvouched, _, _ := chunk.Unshared(children, vouched)
		needs = append(needs, unvouched...)
	}
	return append(slices.DeleteFunc(needs, func(addr chunk.Addr) bool { return carried[addr] }), t.oldTargets()...), nil
}

// oldTargets lists what the bundle may lean on.
func (w *write) oldTargets() (addrs []chunk.Addr) {
	for _, u := range w.Updates {
		if len(w.bundle) > 0 && !u.Expect.Target.IsZero() && !u.Target.IsZero() {
			addrs = append(addrs, u.Expect.Target)
		}
	}
	return addrs
}

func (ts *preparedWrites) unpack(ctx context.Context, w *write) (bundle.Contents, error) {
	view := ts.store.View()
	defer view.Release()
	return bundle.Unpack(ctx, ts.format, view, w.bundle)
}

// secure implements consensus.Host.Secure.
func (ts *preparedWrites) secure(ctx context.Context, c consensus.Command) (release func(), ok bool) {
	if !isWrite(c.Data) {
		_, err := decodeOrder(c.Data)
		return nil, err == nil
	}
	if release := ts.share(c.ID, nil); release != nil {
		return release, true
	}
	t, err := ts.prepare(ctx, c.Data)
	if err != nil {
		return nil, false
	}
	return ts.share(c.ID, t), true
}

// share holds the prepared write of a command, which is fresh unless there already is one. With neither it returns nil.
func (ts *preparedWrites) share(id consensus.ID, fresh *preparedWrite) (release func()) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byID[id]
	switch {
	case t == nil && fresh == nil:
		return nil
	case t == nil:
		t, ts.byID[id] = fresh, fresh
		if t.chained {
			select {
			case ts.toUnpack <- t:
			default:
			}
		}
	case fresh != nil:
		fresh.releaseLeases()
	}
	t.users++
	return func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		if t.users--; t.users == 0 {
			delete(ts.byID, id)
			t.releaseLeases()
		}
	}
}

func (ts *preparedWrites) find(id consensus.ID) *preparedWrite {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.byID[id]
}

// fetchForCore implements consensus.Host.Fetch.
func (g *Group) fetchForCore(from string, c consensus.Command) {
	g.spawn(func(ctx context.Context) {
		var lease *store.Lease
		err := g.download(&g.fetching, from, func() (err error) {
			lease, err = g.fetchNeeds(ctx, from, c)
			return err
		})
		defer lease.Release()
		if err != nil {
			g.complain("cannot get the chunks of a write", err)
			parallel.Sleep(ctx, retryInterval)
		}
		g.tell(func() { g.core.Fetched(c.ID, err == nil) })
	})
}

// fetchNeeds gets what a prepared write needs. The old target of a chained write may be on no voter yet.
func (g *Group) fetchNeeds(ctx context.Context, from string, c consensus.Command) (*store.Lease, error) {
	if isWrite(c.Data) {
		if w, err := decodeWrite(c.Data); err == nil && w.chained {
			ctx, stop := g.untilAnotherLeads(ctx, from)
			defer stop()
			return g.pull(ctx, from, w.external, nil)
		}
	}
	return g.fetch(ctx, from, c)
}

// fetch gets all that a write needs from another voter.
func (g *Group) fetch(ctx context.Context, from string, c consensus.Command) (*store.Lease, error) {
	if !isWrite(c.Data) {
		return nil, errLaterRelease
	}
	w, err := decodeWrite(c.Data)
	if err != nil {
		return nil, err
	}
	ctx, stop := g.untilAnotherLeads(ctx, from)
	defer stop()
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

// untilAnotherLeads ends a fetch once a voter other than its source has been elected. The source may be dead or slow,
// and the log waits for the fetch, while the new leader has the chunks of all its entries.
func (g *Group) untilAnotherLeads(ctx context.Context, source string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	former := g.standing().Leader
	go func() {
		for parallel.Sleep(ctx, retryInterval) {
			if leader := g.standing().Leader; leader != "" && leader != former && leader != source {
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
	done, err := g.pulls.takeTurn(ctx, roots[0])
	defer done()
	if err != nil {
		return nil, err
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

// pulls has the latest pull of each commit that is under way.
type pulls struct{ latest sync.Map }

// takeTurn waits for the pull of root before this one. The caller must call done, even after an error.
func (p *pulls) takeTurn(ctx context.Context, root chunk.Addr) (done func(), err error) {
	ended := make(chan struct{})
	if earlier, found := p.latest.Swap(root, ended); found {
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return func() {
		close(ended)
		p.latest.CompareAndDelete(root, ended)
	}, err
}

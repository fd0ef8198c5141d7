package mirror

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// witnessDeadline is when the server itself ends a witness's stream, and so for how long a frozen or cut-off mirror holds up
// a collection with it. A server that stalls for longer breaks the continuity.
const witnessDeadline = 15 * time.Second

// witness proves that a Dolt server's database is still the store that it was, which its files cannot.
//
// Dolt binds a stream to a store at its first request. A restore closes that store, so that the stream fails from then on, while
// a collection leaves it open. But a collection waits for the streams that are older than itself. So each stream is soon relieved by
// another, and must answer once more after that one is bound. Every stream that begins without such proof counts as a break.
// See journal/evidence-of-a-restore.md.
type witness struct {
	client *client
	// open begins a stream that ends with the witness at the latest.
	open func() (locator, error)
	// stop is nil unless the witness is at work. Only the rounds use it.
	stop context.CancelFunc
	// root is the source's latest that the mirror has accepted.
	root atomic.Pointer[chunk.Addr]

	mu sync.Mutex
	// held is zero until a stream has been bound.
	held locator
}

// startWitness returns once the first stream is bound, or has failed or is late. The witness ends with ctx or the client.
func (c *client) startWitness(ctx context.Context) {
	w := &c.witness
	ctx, w.stop = context.WithCancel(ctx)
	w.client = c
	w.root.Store(new(chunk.Addr))
	w.open = func() (l locator, err error) {
		var lasting context.Context
		lasting, l.cancel = context.WithTimeout(c.authorized(ctx), witnessDeadline)
		l.stream, err = c.rpc.StreamDownloadLocations(lasting)
		return l, err
	}
	first := make(chan error, 1)
	go func() {
		first <- w.relieve()
		for parallel.Sleep(ctx, locatorLifetime); ctx.Err() == nil; parallel.Sleep(ctx, locatorLifetime) {
			_ = w.relieve() // the held stream can still vouch for a later one
		}
	}()
	var err error
	defer c.contact.await()(&err)
	select {
	case err = <-first:
	case <-time.After(pollTimeout):
		err = context.DeadlineExceeded
	}
}

// noteRoot tells the witness of a root that has been found to follow from the database's state.
func (c *copier) noteRoot(root chunk.Addr) {
	if server, isServer := c.store.(*client); isServer {
		server.witness.root.Store(&root)
	}
}

// dismiss ends the witness, if it was started.
func (w *witness) dismiss() {
	if w.stop != nil {
		w.stop()
		w.stop = nil
	}
}

// relieve binds a new stream in place of the held one, and counts a break unless both are of one store. If it fails, it has
// shown nothing and changed nothing.
func (w *witness) relieve() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	root := *w.root.Load()
	next, err := w.open()
	var has bool
	if err == nil {
		has, err = w.ask(next, root)
	}
	if err != nil {
		next.cancel()
		return callFailed(err)
	}
	if !w.vouchesFor(next, root, has) {
		w.client.continuity.breaks.Add(1)
	}
	if w.held.stream != nil {
		w.held.cancel()
	}
	w.held = next
	return nil
}

// vouchesFor reports whether the held stream's store is still open, and is that of next. A proxy can lead next to a second
// server while the first one runs. That shows if only the first has the root, which on one store could just have recurred.
func (w *witness) vouchesFor(next locator, root chunk.Addr, nextHas bool) bool {
	if w.held.stream == nil {
		return false
	}
	heldHas, err := w.ask(w.held, root)
	if err != nil || !heldHas || nextHas {
		return err == nil
	}
	recurred, err := w.ask(next, root)
	return recurred && err == nil
}

// ask reports whether a stream's store has a chunk.
func (w *witness) ask(l locator, addr chunk.Addr) (bool, error) {
	reply, err := l.ask(w.client.about([]chunk.Addr{addr}))
	return len(reply.GetDownloads()) > 0, err
}

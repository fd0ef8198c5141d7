// Package transfer moves data in bulk, on connections of its own so that the live path never queues behind it:
// chunks by hash, snapshots of the refs, and old parts of the log. First copies, resyncs, big commits,
// chunks that a receiver pruned and repairs all use the same few conversations.
package transfer

import (
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/store"
)

var (
	chunksService   = peer.Service{Name: "relaychain.chunks.1", Servers: peer.Feeders, Callers: peer.Everyone}
	snapshotService = peer.Service{Name: "relaychain.snapshot.1", Servers: peer.Feeders, Callers: peer.Everyone}
	backfillService = peer.Service{Name: "relaychain.backfill.1", Servers: peer.Feeders, Callers: peer.Everyone}
)

const (
	kindRequest peer.Kind = iota + 1
	kindHeader
	kindData
	kindEnd
)

// frameSize is the size past which a sender starts a new frame of data.
const frameSize = 64 << 10

type server struct {
	store *store.Store
	pins  pins
	// repairing has the addresses of the damaged chunks that voters and relays are waiting for.
	repairing sync.Map
}

// Serve offers the chunks, refs and log of st on peers.
func Serve(peers *peer.Server, st *store.Store) {
	s := &server{store: st}
	peers.Handle(chunksService, s.serveChunks)
	peers.Handle(snapshotService, s.serveSnapshot)
	peers.Handle(backfillService, s.serveBackfill)
}

// Client copies from other nodes into a store. It is safe for concurrent use.
type Client struct {
	credentials *peer.Credentials
	store       *store.Store
	format      chunk.Format
	keepHistory bool

	received atomic.Uint64

	mu sync.Mutex
	// kept counts the bytes of finished pulls, and furthest the most that any pull has reached since the last.
	kept, furthest uint64
}

// NewClient returns a client for st. keepHistory is the store's option of that name.
func NewClient(credentials *peer.Credentials, st *store.Store, format chunk.Format, keepHistory bool) *Client {
	return &Client{credentials: credentials, store: st, format: format, keepHistory: keepHistory}
}

// Received counts all bytes of data received.
func (c *Client) Received() uint64 { return c.received.Load() }

// Copied measures progress in bytes. A pull that fails again and again, say on a full disk, adds to it only once.
func (c *Client) Copied() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.kept + c.furthest
}

func (c *Client) noteProgress(pulled uint64, finished bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.furthest = max(c.furthest, pulled)
	if finished && pulled > 0 {
		c.kept, c.furthest = c.kept+c.furthest, 0
	}
}

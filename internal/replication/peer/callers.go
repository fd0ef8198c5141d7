package peer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A replica asks only for itself, so it gets a small share of a server. Relays have no such limits, since they open a
// connection for each call from below.
const (
	maxReplicaConnections = 256
	maxReplicaRequest     = 64 << 10
)

// readmitInterval is how often Server.Admit is asked again about the callers that are connected.
const readmitInterval = time.Second

// callers are a server's open connections.
type callers struct {
	mu    sync.Mutex
	conns map[Identity][]*Conn
}

func (c *callers) add(conn *Conn) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn.Peer.Role == status.Replica {
		if len(c.conns[conn.Peer]) >= maxReplicaConnections {
			return fmt.Errorf("%s has %d connections to this node, which is the limit",
				conn.Peer.Name, maxReplicaConnections)
		}
		conn.Limit = maxReplicaRequest
	}
	c.conns[conn.Peer] = append(c.conns[conn.Peer], conn)
	return nil
}

func (c *callers) remove(conn *Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns[conn.Peer] = slices.DeleteFunc(c.conns[conn.Peer], func(open *Conn) bool { return open == conn })
	if len(c.conns[conn.Peer]) == 0 {
		delete(c.conns, conn.Peer)
	}
}

// evictRefused runs until ctx ends, and hangs up on the callers that admit now refuses. They hear why when they dial
// again.
func (c *callers) evictRefused(ctx context.Context, admit func(Identity) error) {
	for parallel.Sleep(ctx, readmitInterval) {
		c.mu.Lock()
		connected := slices.Collect(maps.Keys(c.conns))
		c.mu.Unlock()
		for _, caller := range connected {
			if admit(caller) != nil {
				c.evict(caller)
			}
		}
	}
}

func (c *callers) evict(caller Identity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns[caller] {
		conn.Close()
	}
}

package repotest

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/repo"
)

type counters struct {
	mu           sync.Mutex
	list         repo.CounterList
	reservations uint64
}

// Counters implements repo.Node.
func (n *Node) Counters() repo.Counters { return &n.counters }

// Reservations counts the calls of Reserve, each of which would cost a real group a round.
func (n *Node) Reservations() int {
	n.counters.mu.Lock()
	defer n.counters.mu.Unlock()
	return int(n.counters.reservations)
}

// LoseCounters leaves the node like a follower that was promoted, or one whose data is from before there were counters.
func (n *Node) LoseCounters() {
	n.counters.mu.Lock()
	defer n.counters.mu.Unlock()
	n.counters.list = nil
}

func (c *counters) Counter(name repo.CounterName) repo.Counter {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.list.Counter(name)
}

func (c *counters) Reserve(_ context.Context, r repo.Reservation) (first uint64, _ repo.Counter, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reservations++
	c.list, first = c.list.Reserve(r, c.reservations)
	return first, c.list.Counter(r.CounterName), nil
}

func (c *counters) DropCounter(_ context.Context, old repo.Counter) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = c.list.Without(old)
	return nil
}

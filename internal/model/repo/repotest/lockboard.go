package repotest

import (
	"context"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
)

type lockBoard struct {
	mu sync.Mutex
	repo.LockBoard
	readers repo.Readers
}

// PostLock implements repo.LockPoster.
func (n *Node) PostLock(_ context.Context, note repo.LockNote) (repo.LockNews, error) {
	n.locks.mu.Lock()
	defer n.locks.mu.Unlock()
	return n.locks.Post(note, time.Now())
}

// Readers implements repo.Attended.
func (n *Node) Readers() *repo.Readers { return &n.locks.readers }

// CallRoll implements repo.RollCaller, for a cluster of the SQL servers that share this node.
func (n *Node) CallRoll(_ context.Context, order repo.RollOrder) (repo.Roll, error) {
	defer n.Readers().Counted(order.RollCall, time.Now())
	return repo.Roll{Worst: repo.RollAnswer{Node: "another server", ClearFor: n.Readers().Answer(order.RollCall)}}, nil
}

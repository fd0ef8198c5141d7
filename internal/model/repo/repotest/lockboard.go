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
}

// PostLock implements repo.LockPoster.
func (n *Node) PostLock(_ context.Context, note repo.LockNote) (repo.LockNews, error) {
	n.locks.mu.Lock()
	defer n.locks.mu.Unlock()
	return n.locks.Post(note, time.Now())
}

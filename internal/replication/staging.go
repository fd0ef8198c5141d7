package replication

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/protocol"
)

const (
	// maxStagings bounds the big commits that a node copies ahead at once. Others are fetched with their entries.
	maxStagings = 16
	// stagingGrace keeps staged chunks after the notice is withdrawn, since the entry may still be on its way.
	stagingGrace = 10 * time.Second
)

// staging is a big commit that this node copies ahead of its entry.
type staging struct {
	roots []chunk.Addr
	// done is closed when the copy has ended, well or not.
	done   chan struct{}
	copied bool
	// withdraw says that upstream no longer lists it.
	withdraw  context.CancelFunc
	withdrawn bool
}

// followStagings copies what upstream lists, and lets go of the rest. The caller holds the lock.
func (f *Follower) followStagings() {
	address, listed, ok := f.core.WayUp()
	if !ok {
		return
	}
	for id, s := range f.stagings {
		if !slices.ContainsFunc(listed, func(l protocol.Staging) bool { return l.ID == id }) {
			s.withdrawn = true
			s.withdraw()
		}
	}
	for _, l := range listed {
		if f.stagings[l.ID] != nil || f.running == nil || len(f.activeStagings(false)) >= maxStagings {
			continue
		}
		listing, withdraw := context.WithCancel(f.running)
		s := &staging{roots: l.Roots, done: make(chan struct{}), withdraw: withdraw}
		f.stagings[l.ID] = s
		f.spawn(func(ctx context.Context) { f.stage(ctx, address, l.ID, s, listing.Done()) })
	}
}

func (f *Follower) stage(ctx context.Context, address string, id uint64, s *staging, withdrawn <-chan struct{}) {
	lease, err := f.transfer.Prefetch(ctx, address, s.roots) // on failure the entry fetches for itself
	defer lease.Release()
	close(s.done)
	f.tell(func(now time.Duration) {
		s.copied = err == nil
		f.core.Staged(now, f.activeStagings(true))
	})
	<-withdrawn
	select {
	case <-time.After(stagingGrace):
	case <-ctx.Done():
	}
	f.tell(func(now time.Duration) {
		delete(f.stagings, id)
		f.core.Staged(now, f.activeStagings(true))
	})
}

// activeStagings lists those that are still listed, or only the copied ones among them.
func (f *Follower) activeStagings(onlyCopied bool) (ids []uint64) {
	for id, s := range f.stagings {
		if !s.withdrawn && (s.copied || !onlyCopied) {
			ids = append(ids, id)
		}
	}
	return ids
}

// awaitStaging lets a copy of the same commit finish, rather than fetch it twice.
func (f *Follower) awaitStaging(ctx context.Context, targets []chunk.Addr) {
	done := alreadyClosed
	f.mu.Lock()
	for _, s := range f.stagings {
		if len(targets) > 0 && slices.Contains(s.roots, targets[0]) {
			done = s.done
		}
	}
	f.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

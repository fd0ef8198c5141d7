package replication

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/protocol"
)

const (
	// maxCopying bounds the big commits that a node copies ahead at once. Others wait, or are fetched with their entries.
	maxCopying = 16
	// stagingGrace keeps a staging after its notice is withdrawn: the entry may be on its way, or the next upstream list it again.
	stagingGrace = 10 * time.Second
)

// staging is a big commit that this node copies ahead of its entry. The follower's lock guards it.
type staging struct {
	roots []chunk.Addr
	from  string
	// done is closed when the copy has ended, and err then says how.
	done chan struct{}
	err  error
	// drop ends the copy, or lets go of its chunks.
	drop context.CancelFunc
	// withdrawnAt is zero while upstream lists it.
	withdrawnAt time.Duration
	// awaited says that its entry has come.
	awaited bool
}

func (s *staging) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// followStagings copies what upstream lists, reports what of that is here, and lets go of the rest. The caller holds the lock.
func (f *Follower) followStagings(now time.Duration) {
	address, listed, ok := f.core.WayUp()
	if !ok {
		return
	}
	var copying int
	for id, s := range f.stagings {
		switch {
		case s.ended() && s.err != nil && s.from != address: // this upstream may do better
			f.dropStaging(id)
		case slices.ContainsFunc(listed, func(l protocol.Staging) bool { return l.ID == id }):
			s.withdrawnAt = 0
		case s.withdrawnAt == 0 || s.awaited && !s.ended():
			s.withdrawnAt = now
		case now-s.withdrawnAt >= stagingGrace:
			f.dropStaging(id)
		}
		if !s.ended() {
			copying++
		}
	}
	var copied []uint64
	for _, l := range listed {
		if s := f.stagings[l.ID]; s == nil && copying < maxCopying && f.running != nil {
			f.stagings[l.ID] = f.stage(address, l.Roots)
			copying++
		} else if s != nil && s.ended() && s.err == nil {
			copied = append(copied, l.ID)
		}
	}
	f.core.Staged(now, copied)
}

func (f *Follower) dropStaging(id uint64) {
	f.stagings[id].drop()
	delete(f.stagings, id)
}

// stage starts a copy. If that fails, the entry fetches for itself. The caller holds the lock.
func (f *Follower) stage(address string, roots []chunk.Addr) *staging {
	ctx, drop := context.WithCancel(f.running)
	s := &staging{roots: roots, from: address, done: make(chan struct{}), drop: drop}
	f.tasks.Go(func() {
		lease, err := f.transfer.Prefetch(ctx, address, roots)
		defer lease.Release()
		f.tell(func(time.Duration) {
			s.err = err
			close(s.done)
		})
		<-ctx.Done()
	})
	return s
}

// awaitStaging lets a copy of the same commit finish, rather than fetch it twice.
func (f *Follower) awaitStaging(ctx context.Context, targets []chunk.Addr) {
	done := alreadyClosed
	f.mu.Lock()
	for _, s := range f.stagings {
		if len(targets) > 0 && slices.Contains(s.roots, targets[0]) && !s.ended() {
			done, s.awaited = s.done, true
		}
	}
	f.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

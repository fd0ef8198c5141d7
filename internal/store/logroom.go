package store

import (
	"context"
	"fmt"
	"syscall"
)

// ClaimEntry keeps a follower's log from taking the last part of the reserve, without which it could not be pruned. A
// store that keeps no history gives up its log when it gets there. Any other fails with syscall.ENOSPC, until a higher
// floor lets a pass prune it.
func (s *Store) ClaimEntry(ctx context.Context, record Record) error {
	if s.space.claim(ctx, record.weight()) == nil || !s.space.isLogInTheWay() {
		s.space.logRefusal.Store(nil)
		return nil
	}
	// What waits in memory is only an estimate, and a high one.
	if err := s.Sync(ctx); err != nil || !s.space.isLogInTheWay() {
		return err
	}
	if !s.opts.KeepHistory {
		return s.collector.pruneLog(ctx, &Collected{Floor: s.Durable().Position}, nil)
	}
	err := fmt.Errorf("log an entry in %s: %w, until the floor has passed earlier ones", s.opts.Dir, syscall.ENOSPC)
	s.space.logRefusal.Store(&err)
	return err
}

// isLogInTheWay reports whether the free space is down to what a checkpoint and a new index need. It is false if the
// log is too short to matter, or something else has taken that room already. Then the next entry is the better hope,
// since it may be a delete.
func (sp *space) isLogInTheWay() bool {
	const forCheckpoint = 4 << 20
	now := sp.store.state.Load()
	spare, reserve := sp.spare()
	margin, left, waiting := min(reserve/4, forCheckpoint), spare+reserve, int64(now.waitingBytes)
	return left < margin+indexBytes(now.saved.Index) && min(left, now.saved.logBytes())+waiting > margin/8
}

// isReserveInUse reports whether the disk is so full that no more chunks are taken.
func (sp *space) isReserveInUse() bool {
	spare, _ := sp.spare()
	return spare < 0
}

func (c *catalog) logBytes() (bytes int64) {
	for _, seg := range c.Log {
		bytes += seg.Size
	}
	return bytes
}

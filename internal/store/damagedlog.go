package store

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/store/segment"
)

// DropDamagedLog is for a store that cannot be copied afresh. If the damage that Stats reports is in the log, it prunes
// the log past the last of it, and returns it. The store is then sound again. Refs and chunks never rest on the log, and
// every read of the past goes through the entries after its moment, so what precedes the damage was of no use any more.
func (s *Store) DropDamagedLog(ctx context.Context) (dropped, _ error) {
	found := s.damage.Load()
	if found == nil || !segment.IsDamage(*found) {
		return nil, nil
	}
	if err := s.collector.turn.Acquire(ctx, 1); err != nil { // a pass may be reading the log
		return nil, err
	}
	defer s.collector.turn.Release(1)
	s.logStart.Lock()
	defer s.logStart.Unlock()
	sealed, held, err := s.seal(ctx)
	if err != nil {
		return nil, err
	}
	defer held.release()
	for _, seg := range slices.Backward(slices.Concat(sealed.Resynced, sealed.Log)) {
		end, isWhole, err := seg.SoundEnd()
		if err == nil && !isWhole {
			err = s.beginLogWith(ctx, end)
		}
		if err != nil {
			return nil, err
		} else if !isWhole {
			break
		}
	}
	s.damage.Store(nil) // any other is found again by the next read of it
	return *found, nil
}

// beginLogWith prunes the log up to the sound end of a segment, and puts a copy of that in the segment's place.
func (s *Store) beginLogWith(ctx context.Context, end segment.Segment) error {
	copied, err := s.writeSegment(end.CopyItems)
	if err != nil {
		return err
	}
	defer copied.File.Release()
	copied.After, copied.Last = end.After, end.Last
	return s.flusher.commit(ctx, func(next *catalog) {
		next.prune(end.After)
		next.Orphans++
		for _, segments := range [][]segment.Segment{next.Resynced, next.Log} {
			if len(segments) > 0 && segments[0].File == end.File {
				segments[0] = copied
			}
		}
	})
}

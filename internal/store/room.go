package store

import (
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// A pass must write before it can remove anything. So the store keeps a reserve of free disk from new chunks, and
// leaves it to passes and to entries, one of which may be the delete that makes room.

// diskSpace returns the free and the total bytes. A filesystem that cannot say has no end.
func (s *Store) diskSpace() (free, total int64) {
	available, size, err := s.opts.FS.Space(s.opts.Dir)
	if err != nil || size == 0 {
		return math.MaxInt64 / 4, math.MaxInt64 / 4
	}
	return int64(available), int64(size)
}

func (s *Store) freeBytes() int64 {
	free, _ := s.diskSpace()
	return free
}

func indexBytes(runs []*index.Run) (bytes int64) {
	for _, run := range runs {
		bytes += run.Size()
	}
	return bytes
}

// spareBytes is the free space beyond the reserve, once what waits in memory is written. The reserve has room for two
// flushes, a new index and a pack.
func (s *Store) spareBytes() (spare, reserve int64) {
	now := s.state.Load()
	saved := now.saved
	var packed int64
	for _, p := range saved.Packs {
		packed += p.Live
	}
	free, total := s.diskSpace()
	reserve = min(total/8, 2*int64(s.limits.waitingBytes)+2*indexBytes(saved.Index)+2*min(packed, s.limits.packBytes))
	return free - reserve - int64(now.waitingBytes), reserve
}

// Room describes the disk, in bytes.
type Room struct {
	// Spare is what is free beyond the reserve, and Used what the store's own files take. Both count
	// what waits in memory as written.
	Spare, Used, Total int64
	// Collecting says that a pass may have taken some of the spare bytes, and will give them back.
	Collecting bool
}

// Room looks at the disk.
func (s *Store) Room() Room {
	spare, _ := s.spareBytes()
	_, total := s.diskSpace()
	idle := s.collecting.TryAcquire(1)
	if idle {
		s.collecting.Release(1)
	}
	waiting := int64(s.state.Load().waitingBytes)
	return Room{Spare: spare, Used: s.Stats().DiskBytes + waiting, Total: total, Collecting: !idle}
}

// maxAllowance is how much is stored between two looks at the disk, which others may be filling too.
const maxAllowance = 16 << 20

// ClaimRoom fails with syscall.ENOSPC if storing chunks would eat into the reserve. Stages on disk claim their own.
func (s *Store) ClaimRoom(chunks []chunk.Chunk) error {
	bytes := 0
	for _, c := range chunks {
		bytes += len(c.Data)
	}
	if bytes == 0 {
		return nil
	}
	return s.claimBytes(bytes)
}

func (s *Store) claimBytes(bytes int) error {
	if s.allowance.Add(-int64(bytes)) > 0 {
		return nil
	}
	spare, reserve := s.spareBytes()
	if spare > int64(bytes) {
		s.allowance.Store(min((spare-int64(bytes))/2, maxAllowance))
		return nil
	}
	s.AskForRoom()
	return fmt.Errorf("store chunks in %s: %w, but for %d kB that are kept for collection", s.opts.Dir, syscall.ENOSPC,
		reserve>>10)
}

// AskForRoom brings the next pass forward, as a write does that finds the disk full.
func (s *Store) AskForRoom() {
	s.refused.Store(new(time.Now()))
	select {
	case s.roomWanted <- struct{}{}:
	default:
	}
}

// isShortOfRoom reports whether a write has found the disk full lately.
func (s *Store) isShortOfRoom() bool {
	const lately = 5 * time.Minute
	refused := s.refused.Load()
	return refused != nil && time.Since(*refused) < lately
}

// RoomWanted wakes one goroutine whenever a write has found the disk full. A pass may then help.
func (s *Store) RoomWanted() <-chan struct{} { return s.roomWanted }

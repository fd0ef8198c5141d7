package store

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// space keeps account of the free disk. A pass must write before it can remove anything, so new chunks are refused
// while they would eat into a reserve. Passes may use the reserve, and entries most of it, since one of them may be
// the delete that makes room; see ClaimEntry. Their bundles may not.
//
// The figures are estimates, so atomic fields are enough and there is no lock.
type space struct {
	store *Store
	// allowance is how many bytes may be claimed before the next look at the disk.
	allowance atomic.Int64
	// spooled is the sum of the loose bytes of all spools.
	spooled atomic.Int64
	// promised is what the merges and the pass that are under way have set out to write.
	promised atomic.Int64
	// refused is when a write last found the disk full, or nil. wanted is signalled each time.
	refused atomic.Pointer[time.Time]
	wanted  chan struct{}
	// logRefusal is the failure of ClaimEntry, while that lasts.
	logRefusal atomic.Pointer[error]
}

// onDisk returns the free and the total bytes. If the filesystem cannot tell, it counts as endless.
func (sp *space) onDisk() (free, total int64) {
	available, size, err := sp.store.opts.FS.Space(sp.store.opts.Dir)
	if err != nil || size == 0 {
		return math.MaxInt64 / 4, math.MaxInt64 / 4
	}
	return int64(available), int64(size)
}

// forCopies is how much of the free disk merges and passes may fill between them.
func (sp *space) forCopies() int64 {
	free, _ := sp.onDisk()
	return free * 3 / 4
}

func indexBytes(runs []*index.Run) (bytes int64) {
	for _, run := range runs {
		bytes += run.Size()
	}
	return bytes
}

// spare is the free space beyond the reserve, once what waits in memory is written. The reserve has room for two
// flushes, a new index and a pack.
func (sp *space) spare() (spare, reserve int64) {
	now := sp.store.state.Load()
	saved, limits := now.saved, sp.store.limits
	var packed int64
	for _, p := range saved.Packs {
		packed += p.Live
	}
	free, total := sp.onDisk()
	indexed := indexBytes(saved.Index)
	reserve = min(max(total/8, 2*indexed), 2*int64(limits.waitingBytes)+2*indexed+2*min(packed, limits.packBytes))
	return free - reserve - now.unwrittenBytes(), reserve
}

// unwrittenBytes includes the chunks that openings have yet to make, since their entries count as applied.
func (st *state) unwrittenBytes() int64 {
	bytes := st.waitingBytes
	for _, o := range st.openings {
		if !o.mayLack { // the others claim their room, or do without
			bytes += o.size
		}
	}
	return int64(bytes)
}

// Room describes the disk, in bytes.
type Room struct {
	// Spare is what is free beyond the reserve, and Used what the store's own files take. Both count
	// what waits in memory as written.
	Spare, Used, Total int64
	// Free counts the reserve too.
	Free int64
	// Loan is what WithLoan adds to Spare.
	Loan int64
	// Capacity is the size to which the store could grow. Its own passing files take nothing from that: spools, stages,
	// the copies of a pass, and old files that a view still holds.
	Capacity int64
	// Collecting says that a pass may have taken some of the spare bytes, and will give them back.
	Collecting bool
}

// Room looks at the disk.
func (s *Store) Room() Room {
	spare, reserve := s.space.spare()
	_, total := s.space.onDisk()
	idle := s.collector.turn.TryAcquire(1)
	if idle {
		s.collector.turn.Release(1)
	}
	waiting := s.state.Load().unwrittenBytes()
	return Room{
		Spare: spare, Used: s.Stats().DiskBytes + waiting, Total: total, Free: spare + reserve,
		Capacity: spare + waiting + s.dir.Bytes(), Loan: lendable(reserve), Collecting: !idle,
	}
}

// IsTight reports whether the disk is filling, well before a write would be refused, and a higher floor would help. That
// frees nothing on an archive, and on a replica only the log itself. The bytes of a cache on the same disk count as
// free.
func (s *Store) IsTight(cached int64) bool {
	spare, _ := s.space.spare()
	spare += cached
	if s.IsArchive() || spare >= s.space.tightBelow() {
		return false
	}
	return s.opts.KeepHistory || s.state.Load().saved.logBytes() > spare
}

// tightBelow is the spare room below which the disk counts as filling.
func (sp *space) tightBelow() int64 {
	const enough = 1 << 30
	_, total := sp.onDisk()
	return min(total/4, max(enough, sp.store.Stats().DiskBytes/8))
}

// maxAllowance is how much is stored between two looks at the disk, which others may be filling too.
const maxAllowance = 16 << 20

// ClaimRoom fails with syscall.ENOSPC if storing chunks would eat into the reserve. A stage on disk checks this by
// itself.
func (s *Store) ClaimRoom(ctx context.Context, chunks []chunk.Chunk) error {
	return s.space.claimFor(ctx, chunks, nil)
}

func (sp *space) claimFor(ctx context.Context, chunks []chunk.Chunk, scripts []freshChunk) error {
	bytes := 0
	for _, c := range chunks {
		bytes += len(c.Data)
	}
	for i := range scripts {
		bytes += 2*index.EntrySize + len(scripts[i].script)
	}
	if bytes == 0 {
		return nil
	}
	return sp.claim(ctx, bytes)
}

func (sp *space) claim(ctx context.Context, bytes int) error {
	if sp.allowance.Add(-int64(bytes)) > 0 {
		return nil
	}
	spare, reserve := sp.spare()
	if spare > int64(bytes) {
		sp.allowance.Store(min((spare-int64(bytes))/2, maxAllowance))
		return nil
	}
	if ctx.Value(loanKey{}) != nil && spare+lendable(reserve) > int64(bytes) { // with no allowance, which others would use
		return nil
	}
	sp.store.AskForRoom()
	return fmt.Errorf("store chunks in %s: %w, but for %d kB that are kept for collection",
		sp.store.opts.Dir, syscall.ENOSPC, reserve>>10)
}

// lendable leaves a pass the room for one flush, the index and one pack.
func lendable(reserve int64) int64 { return reserve / 2 }

type loanKey struct{}

// WithLoan lets the chunks that are stored under the result take a part of the reserve. It is for those that will free more
// than they take.
func WithLoan(ctx context.Context) context.Context { return context.WithValue(ctx, loanKey{}, true) }

// AskForRoom asks for a pass as soon as possible. A write that finds the disk full calls it too.
func (s *Store) AskForRoom() {
	s.space.allowance.Store(0)
	s.space.refused.Store(new(time.Now()))
	parallel.Wake(s.space.wanted)
}

// isShort reports whether a write has found the disk full lately.
func (sp *space) isShort() bool {
	const lately = 5 * time.Minute
	refused := sp.refused.Load()
	return refused != nil && time.Since(*refused) < lately
}

// RoomWanted wakes one goroutine whenever a write has found the disk full. A pass may then help.
func (s *Store) RoomWanted() <-chan struct{} { return s.space.wanted }

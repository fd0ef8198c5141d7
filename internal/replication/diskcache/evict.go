package diskcache

import (
	"math"
	"path/filepath"
	"syscall"
	"time"
)

type queueKind uint8

const (
	trial queueKind = iota
	main
)

// queue is a list of segments, the oldest first. open is the last one, or nil if that takes no more records.
type queue struct {
	segments []*segment
	open     *segment
	weight   int64
}

const (
	// A full cache has this many segments, or more if they would be over maxSegment.
	fullSegments = 64
	maxSegment   = 256 << 20
	// spareSegments is the room that eviction keeps free, so that a write need not wait for it.
	spareSegments = 4
	// Eviction takes from the trial queue while that has more than one part in trialShare of the capacity.
	trialShare = 10

	// The cache leaves the store one part in storeShare of the disk free, or maxStoreRoom if that is less.
	storeShare   = 10
	maxStoreRoom = 10 << 30
	tendInterval = 2 * time.Second

	// bytesPerGhost sizes the ghosts so that they have about as many slots as the cache has chunks.
	bytesPerGhost = 4 << 10
)

// These four are called under the lock.
func (c *Cache) capacity() int64    { return min(c.limit, c.room) }
func (c *Cache) segmentSize() int64 { return min(c.capacity()/fullSegments, maxSegment) }
func (c *Cache) target() int64      { return c.capacity() - spareSegments*c.segmentSize() }
func (c *Cache) weight() int64      { return c.queues[trial].weight + c.queues[main].weight }

func diskSpace(dir string) (free, total int64) {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil && syscall.Statfs(filepath.Dir(dir), &disk) != nil {
		return math.MaxInt64 / 2, 0
	}
	return int64(disk.Bavail) * disk.Bsize, int64(disk.Blocks) * disk.Bsize
}

func (c *Cache) measureRoom() {
	free, total := c.disk(c.dir)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(0, c.size()+free-min(total/storeShare, maxStoreRoom))
}

// startTending is called under the lock.
func (c *Cache) startTending() {
	if !c.tending && !c.closed {
		c.tending = true
		c.tasks.Go(c.tend)
	}
}

// tend evicts until the cache is within its limit and leaves the store its room.
func (c *Cache) tend() {
	for {
		c.measureRoom()
		oldest := c.nextVictim()
		if oldest == nil {
			return
		}
		c.evict(oldest)
	}
}

// nextVictim returns the segment to evict. Once there is none, it ends the tending.
func (c *Cache) nextVictim() *segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.weight() <= c.target() {
		c.tending = false
		c.tendLater()
		return nil
	}
	q := &c.queues[main]
	if c.queues[trial].weight > c.capacity()/trialShare || len(q.segments) == 0 {
		q = &c.queues[trial]
	}
	if q.open == q.segments[0] {
		q.open = nil
	}
	if g, want := c.ghosts.Load(), int(c.capacity()/bytesPerGhost)+1; g == nil || len(*g) < want/2 || len(*g) > 2*want {
		c.ghosts.Store(new(make(ghosts, want)))
	}
	return q.segments[0]
}

// tendLater schedules another look at the disk, since the store may fill it while nothing is put in the cache.
func (c *Cache) tendLater() {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = nil
	if !c.closed && (c.weight() > 0 || c.room == 0) {
		c.timer = time.AfterFunc(tendInterval, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.startTending()
		})
	}
}

// evict removes a segment. Its chunks that were used, here or in the cache in memory, move to the end of the main
// queue. Eviction still makes progress: each move costs a chunk one use, and the chunks that were used only in memory
// may fill half of a segment at most.
func (c *Cache) evict(s *segment) {
	var keptForMemory int64
	for addr, listed := range s.listed() {
		at, found := c.index.use(addr, 0)
		if !found || !at.is(listed) {
			continue
		}
		if used := at.uses() > 0; used || keptForMemory < s.weight/2 && c.InUse(addr) {
			if packed := s.read(addr, at.offset()); packed != nil {
				c.write(main, addr, packed, max(at.uses(), 1)-1, true)
				if !used {
					keptForMemory += weightOf(len(packed))
				}
			}
		} else if s.kind == trial {
			c.ghosts.Load().add(addr)
		}
		c.index.remove(addr, at)
	}
	c.discard(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	// Clear may have emptied the queue meanwhile.
	if q := &c.queues[s.kind]; len(q.segments) > 0 && q.segments[0] == s {
		q.segments, q.weight = q.segments[1:], q.weight-s.weight
	}
}

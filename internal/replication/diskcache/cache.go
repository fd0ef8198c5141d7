// Package diskcache keeps chunks that a node has read through from upstream. It is disposable: a chunk says nothing of
// its children, any chunk may be gone at any time, and no failure of the disk is an error. Nothing is synced.
//
// Chunks are appended to segments, which leave as a whole. What stays is decided as in S3-FIFO: a new chunk joins the
// trial queue, and moves to the main queue only if it is read again. So a scan, which reads each chunk once, pushes out
// nothing that is hot.
package diskcache

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Cache is safe for concurrent use. A voter has a nil Cache, which keeps nothing and allows only Get, Offer, Put and Close.
type Cache struct {
	dir   string
	index index
	// segments maps numbers to *segment, so that a read takes no lock that a write holds.
	segments sync.Map
	inUse    atomic.Pointer[func(chunk.Addr) bool]
	ghosts   atomic.Pointer[ghosts]
	// disk is diskSpace, except in tests.
	disk func(dir string) (free, total int64)

	offers offers
	// reserving is held while a segment is made, and is taken before mu.
	reserving sync.Mutex

	// mu is never held across a call to the disk.
	mu     sync.Mutex
	queues [2]queue
	// limit is the size that the operator allows, and room is the size that the disk has space for.
	limit, room int64
	lastNumber  uint32
	closed      bool
	// tending is set while the one goroutine that evicts is running. The timer starts it again now and then.
	tending bool
	timer   *time.Timer
	tasks   sync.WaitGroup
}

// New opens a cache of at most limit bytes in dir, which nothing else may use. The chunks that an earlier process left
// there become readable in the background.
func New(dir string, limit int64) *Cache { return open(dir, limit, diskSpace) }

func open(dir string, limit int64, disk func(string) (free, total int64)) *Cache {
	c := &Cache{dir: dir, limit: limit, disk: disk}
	found := c.openSegments()
	c.measureRoom()
	if len(found) > 0 {
		c.tending = true
		c.tasks.Go(func() {
			c.restore(found)
			c.tend()
		})
	}
	return c
}

// Get returns a chunk, or nil. That counts as a use.
func (c *Cache) Get(addr chunk.Addr) chunk.Packed {
	if c == nil {
		return nil
	}
	if packed := c.offers.get(addr); packed != nil {
		return slices.Clone(packed)
	}
	// The chunk may move to another segment between the look-up and the read.
	for range 2 {
		at, found := c.index.use(addr, 1)
		if !found {
			break
		}
		if packed := c.read(addr, at); packed != nil {
			return packed
		}
		c.index.remove(addr, at)
	}
	return nil
}

func (c *Cache) read(addr chunk.Addr, at place) chunk.Packed {
	s, found := c.segments.Load(at.segment)
	if !found {
		return nil
	}
	return s.(*segment).read(addr, at.offset())
}

// Has reports whether Get is likely to find a chunk. It reads no file, and does not count as a use.
func (c *Cache) Has(addr chunk.Addr) bool { return c.offers.get(addr) != nil || c.isOnDisk(addr) }

func (c *Cache) isOnDisk(addr chunk.Addr) bool {
	at, found := c.index.use(addr, 0)
	if !found {
		return false
	}
	// If a segment's list of keys is damaged, its eviction leaves its chunks in the index.
	_, found = c.segments.Load(at.segment)
	return found
}

// Favor treats a chunk as if it had been read often.
func (c *Cache) Favor(addr chunk.Addr) { c.index.use(addr, maxUses) }

// Consult tells c how to ask whether the cache in memory has a chunk. The reads that memory answers are never seen
// here, so the hottest chunks would otherwise look unused.
func (c *Cache) Consult(inUse func(chunk.Addr) bool) { c.inUse.Store(&inUse) }

// InUse asks the cache that was named by Consult.
func (c *Cache) InUse(addr chunk.Addr) bool {
	inUse := c.inUse.Load()
	return inUse != nil && (*inUse)(addr)
}

// Put keeps a chunk that the caller has verified, if there is room. It never waits for an eviction.
func (c *Cache) Put(addr chunk.Addr, packed chunk.Packed) {
	if c != nil && !c.Has(addr) {
		c.put(addr, packed)
	}
}

func (c *Cache) put(addr chunk.Addr, packed chunk.Packed) {
	kind := trial
	if c.ghosts.Load().has(addr) {
		kind = main
	}
	c.write(kind, addr, packed, 0, false)
}

// write appends a chunk to a queue. A chunk that an eviction is moving may use the room that is kept free for that.
func (c *Cache) write(kind queueKind, addr chunk.Addr, packed chunk.Packed, uses uint32, moving bool) {
	s, at, number := c.reserve(kind, len(packed), moving)
	if s == nil {
		return
	}
	defer s.writers.Done()
	if s.write(addr, packed, at, number) == nil {
		c.index.set(addr, newPlace(s.number, at, uses))
	}
}

// reserve returns a segment with room at an offset, and the number of that record, or nil.
func (c *Cache) reserve(kind queueKind, length int, moving bool) (_ *segment, offset int64, number int) {
	c.reserving.Lock()
	defer c.reserving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	allowed, weight := c.capacity(), weightOf(length)
	if !moving {
		allowed -= c.segmentSize()
	} else if c.limit < c.room {
		allowed = c.room // under a lowered limit the hot chunks stay, and their old segment goes next
	}
	if c.weight()+weight > c.target() || c.timer == nil {
		c.startTending()
	}
	if c.closed || c.weight()+weight > allowed {
		return nil, 0, 0
	}
	q := &c.queues[kind]
	if q.open == nil || q.open.weight+weight > c.segmentSize() {
		c.lastNumber++
		next := c.lastNumber
		c.mu.Unlock()
		s, err := createSegment(c.dir, kind, next)
		c.mu.Lock()
		if err != nil {
			return nil, 0, 0
		}
		c.segments.Store(s.number, s)
		q.segments, q.open = append(q.segments, s), s
	}
	s := q.open
	offset, number = s.end, s.records
	s.end, s.records, s.weight = s.end+int64(headerSize+length), s.records+1, s.weight+weight
	q.weight += weight
	s.writers.Add(1)
	return s, offset, number
}

// SetLimit changes the limit. Any excess is evicted in the background.
func (c *Cache) SetLimit(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	if c.weight() > c.target() {
		c.startTending()
	}
}

// Size is the bytes on disk.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size()
}

func (c *Cache) size() (size int64) {
	for _, q := range c.queues {
		for _, s := range q.segments {
			size += s.end + int64(s.records)*keySize
		}
	}
	return size
}

// Clear gives all the space back. The cache stays usable.
func (c *Cache) Clear() {
	c.offers.settle()
	all := c.takeAll()
	if len(all) == 0 {
		return
	}
	for _, s := range all {
		c.discard(s)
	}
	c.index.clear()
}

// Close leaves the files for the next process.
func (c *Cache) Close() {
	if c == nil {
		return
	}
	c.offers.settle()
	c.mu.Lock()
	c.closed = true
	if c.timer != nil {
		c.timer.Stop()
	}
	c.mu.Unlock()
	c.tasks.Wait()
	for _, s := range c.takeAll() {
		s.close()
	}
}

func (c *Cache) takeAll() []*segment {
	c.reserving.Lock()
	defer c.reserving.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	all := slices.Concat(c.queues[trial].segments, c.queues[main].segments)
	c.queues = [2]queue{}
	return all
}

func (c *Cache) discard(s *segment) {
	c.segments.Delete(s.number)
	s.close()
	_ = os.Remove(s.data.Name())
	_ = os.Remove(s.data.Name() + keysSuffix)
}

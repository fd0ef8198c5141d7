// Package diskcache keeps chunks that a node has read through from upstream. It is disposable: a chunk says nothing of
// its children, any chunk may be gone at any time, and no failure of the disk is an error.
package diskcache

import (
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/atomicfile"
	"github.com/relaychain/relaychain/internal/chunk"
)

// segments is how many files a full cache has. The oldest goes as a whole.
const segments = 16

// Cache is safe for concurrent use. A nil Cache keeps nothing.
type Cache struct {
	dir string

	mu       sync.RWMutex
	limit    int64
	places   map[chunk.Addr]place
	segments []*segment
}

type segment struct {
	file  *os.File
	size  int64
	addrs []chunk.Addr
}

type place struct {
	*segment
	offset   int64
	length   int
	checksum uint64
}

// New returns an empty cache that takes at most limit bytes on the disk of dir.
func New(dir string, limit int64) *Cache {
	return &Cache{dir: dir, limit: limit, places: map[chunk.Addr]place{}}
}

// Get returns a chunk, or nil.
func (c *Cache) Get(addr chunk.Addr) chunk.Packed {
	if c == nil {
		return nil
	}
	c.mu.RLock()
	at, found := c.places[addr]
	c.mu.RUnlock()
	if !found {
		return nil
	}
	packed := make(chunk.Packed, at.length)
	if _, err := at.file.ReadAt(packed, at.offset); err != nil || xxh3.Hash(packed) != at.checksum {
		return nil
	}
	return packed
}

// Put keeps a chunk that the caller has verified.
func (c *Cache) Put(addr chunk.Addr, packed chunk.Packed) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.segments) == 0 || c.segments[len(c.segments)-1].size >= c.limit/segments {
		c.evict(segments - 1)
		file, err := atomicfile.Anonymous(c.dir)
		if err != nil {
			return
		}
		c.segments = append(c.segments, &segment{file: file})
	}
	last := c.segments[len(c.segments)-1]
	if _, err := last.file.WriteAt(packed, last.size); err != nil {
		c.evict(0) // the store needs the room more
		return
	}
	c.places[addr] = place{last, last.size, len(packed), xxh3.Hash(packed)}
	last.size, last.addrs = last.size+int64(len(packed)), append(last.addrs, addr)
}

// evict drops the oldest segments until so many are left.
func (c *Cache) evict(left int) {
	for ; len(c.segments) > left; c.segments = c.segments[1:] {
		oldest := c.segments[0]
		for _, addr := range oldest.addrs {
			if c.places[addr].segment == oldest {
				delete(c.places, addr)
			}
		}
		_ = oldest.file.Close()
	}
}

// SetLimit takes effect as chunks are put.
func (c *Cache) SetLimit(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
}

// Size is the bytes on disk.
func (c *Cache) Size() (size int64) {
	if c == nil {
		return 0
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range c.segments {
		size += s.size
	}
	return size
}

// Clear gives all the space back. The cache stays usable.
func (c *Cache) Clear() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(0)
}

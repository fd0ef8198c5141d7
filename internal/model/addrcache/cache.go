// Package addrcache keeps values that were decoded from chunks, by address and within a number of bytes.
//
// It is made for a process whose CPU caches are cold. An address is a hash, so it picks its own set, and a set is one
// cache line: a miss reads that line, a hit one more, and nothing takes a lock, since all cores of a big edit write at
// once. Values leave by the clock algorithm.
package addrcache

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	ways = 5
	// used is the bit of a tag that a hit sets. Eviction clears it, and passes over the value that once.
	used = 1
)

// Cache is safe for concurrent use. It may drop any value at any time.
type Cache[V any] struct {
	sets     []set[V]
	weigh    func(V) int
	maxBytes int64
	// shared is nil unless values share parts.
	shared sharing[V]
	// crowded is set once the bytes have run out.
	crowded atomic.Bool

	_ cpu.CacheLinePad // readers need only the fields above
	// bytes may be over maxBytes while a Set is under way.
	bytes atomic.Int64
	// hand counts the sets that values have been taken from.
	hand atomic.Uint64
}

// A tag only says which entries are worth a look, so it need not change together with its entry.
type set[V any] struct {
	tags [ways]atomic.Uint32
	// refused has half of the tag of each of the last two addresses that Wants refused.
	refused atomic.Uint32
	entries [ways]atomic.Pointer[entry[V]]
}

// entry is immutable.
type entry[V any] struct {
	addr  chunk.Addr
	value V
	bytes int64
}

// New returns a cache whose values weigh at most maxBytes together. It has room for twice as many as that would be at
// typicalBytes each.
func New[V any](maxBytes int64, typicalBytes int, weigh func(V) int) *Cache[V] {
	sets := max(2*maxBytes/int64(typicalBytes)/ways, 1)
	return &Cache[V]{sets: make([]set[V], sets), weigh: weigh, maxBytes: maxBytes}
}

func (c *Cache[V]) place(addr chunk.Addr) (_ *set[V], tag uint32) {
	index := uint64(binary.LittleEndian.Uint32(addr[:])) * uint64(len(c.sets)) >> 32
	return &c.sets[index], binary.LittleEndian.Uint32(addr[4:]) &^ used
}

// Get returns the value at addr, if it is kept.
func (c *Cache[V]) Get(addr chunk.Addr) (value V, found bool) {
	s, tag := c.place(addr)
	for way := range ways {
		seen := s.tags[way].Load()
		if seen&^used != tag {
			continue
		}
		if e := s.entries[way].Load(); e != nil && e.addr == addr {
			if seen&used == 0 {
				s.tags[way].CompareAndSwap(seen, seen|used)
			}
			return e.value, true
		}
	}
	return value, false
}

// Touch brings what Get will read for some addresses into the CPU's caches. The loops that miss do nothing else, so their
// loads overlap.
func (c *Cache[V]) Touch(addrs []chunk.Addr) {
	const usual = 32
	sets, entries := make([]*set[V], 0, usual), make([]*entry[V], 0, usual)
	for _, addr := range addrs {
		s, _ := c.place(addr)
		sets = append(sets, s)
	}
	for _, s := range sets {
		s.refused.Load()
	}
	for _, addr := range addrs {
		s, tag := c.place(addr)
		for way := range ways {
			if e := s.entries[way].Load(); s.tags[way].Load()&^used == tag && e != nil {
				entries = append(entries, e)
			}
		}
	}
	var sum int64
	for _, e := range entries {
		sum += int64(e.addr[0]) + e.bytes
	}
	runtime.KeepAlive(sum)
}

// Has reports whether the value at addr is kept. That does not count as a use.
func (c *Cache[V]) Has(addr chunk.Addr) bool {
	s, _ := c.place(addr)
	for way := range ways {
		if e := s.entries[way].Load(); e != nil && e.addr == addr {
			return true
		}
	}
	return false
}

// Load returns the value at addr, from load if it is not kept. Callers do not share a load, since another's could fail
// for reasons of its own.
func (c *Cache[V]) Load(addr chunk.Addr, load func() (V, error)) (V, error) {
	if value, found := c.Get(addr); found {
		return value, nil
	}
	value, err := load()
	if err == nil {
		c.Set(addr, value)
	}
	return value, err
}

// Wants reports whether the value at addr, which is not kept, is worth keeping: there is room to spare, or it was asked
// about a short while ago.
func (c *Cache[V]) Wants(addr chunk.Addr) bool {
	if !c.crowded.Load() {
		return true
	}
	s, tag := c.place(addr)
	half, refused := tag>>16, s.refused.Load()
	if half == refused>>16 || half == refused&0xffff {
		return true
	}
	s.refused.Store(refused<<16 | half)
	return false
}

// Set keeps value, unless it alone weighs more than the cache may.
func (c *Cache[V]) Set(addr chunk.Addr, value V) { c.set(addr, value, 0) }

// SetUsed is Set for a value that is likely to be wanted soon. It lasts a whole lap of the hand, where another may be
// the very next that the hand meets.
func (c *Cache[V]) SetUsed(addr chunk.Addr, value V) { c.set(addr, value, used) }

func (c *Cache[V]) set(addr chunk.Addr, value V, mark uint32) {
	e := &entry[V]{addr: addr, value: value, bytes: int64(c.weigh(value))}
	if e.bytes > c.maxBytes || c.shared != nil && e.bytes+c.shared.weight(value) > c.maxBytes {
		return
	}
	s, tag := c.place(addr)
	way := s.wayFor(tag)
	c.replace(s, way, nil)
	c.makeRoom(e.bytes)
	c.replace(s, way, e)
	s.tags[way].Store(tag | mark)
	c.makeRoom(0) // another writer may have taken the same room
}

// Delete drops the value at addr, if it is kept.
func (c *Cache[V]) Delete(addr chunk.Addr) {
	s, tag := c.place(addr)
	for way := range ways {
		if s.tags[way].Load()&^used == tag {
			c.replace(s, way, nil)
		}
	}
}

// wayFor picks the way that has this tag, or else an empty one, or else the first without a recent hit.
func (s *set[V]) wayFor(tag uint32) int {
	empty := -1
	for way := range ways {
		if s.entries[way].Load() == nil {
			empty = way
		} else if s.tags[way].Load()&^used == tag {
			return way
		}
	}
	if empty >= 0 {
		return empty
	}
	first := int(tag >> 1 % ways)
	for i := range ways {
		if way := (first + i) % ways; !s.wasUsed(way) {
			return way
		}
	}
	return first
}

// wasUsed reports whether a way has had a hit since the last call.
func (s *set[V]) wasUsed(way int) bool { return s.tags[way].And(^uint32(used))&used != 0 }

// makeRoom drops the values that the hand finds unused. After one lap it drops any, so readers cannot keep it going.
func (c *Cache[V]) makeRoom(room int64) {
	for passed := 0; c.bytes.Load()+room > c.maxBytes; passed++ {
		if !c.crowded.Load() {
			c.crowded.Store(true)
		}
		s := &c.sets[(c.hand.Add(1)-1)%uint64(len(c.sets))]
		for way := 0; way < ways && c.bytes.Load()+room > c.maxBytes; way++ {
			if s.entries[way].Load() != nil && (!s.wasUsed(way) || passed >= len(c.sets)) {
				c.replace(s, way, nil)
			}
		}
	}
}

// replace takes nil to empty a way. Each entry leaves by exactly one swap, so the count of bytes never drifts.
func (c *Cache[V]) replace(s *set[V], way int, e *entry[V]) {
	change := c.share(e, 1) // before another can take it out again
	old := s.entries[way].Swap(e)
	if change += e.weight() - old.weight() + c.share(old, -1); change != 0 {
		c.bytes.Add(change)
	}
}

func (c *Cache[V]) share(e *entry[V], users int) int64 {
	if c.shared == nil || e == nil {
		return 0
	}
	return c.shared.count(e.value, users)
}

func (e *entry[V]) weight() int64 {
	if e == nil {
		return 0
	}
	return e.bytes
}

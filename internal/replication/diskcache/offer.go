package diskcache

import (
	"bytes"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	mostOffered = 4 << 20
	// offerPatience is how long a disk that takes nothing may hold up those who offer chunks.
	offerPatience = 100 * time.Millisecond
)

// offers has the chunks that are on their way to the disk.
type offers struct {
	mu      sync.RWMutex
	waiting map[chunk.Addr]chunk.Packed
	// order begins with the chunk that is being written. While it has any, one goroutine does that.
	order   []chunk.Addr
	weight  int64
	movedAt time.Time
	moved   parallel.Signal
}

// Offer is Put for a query, or whoever else must go on while the disk hangs. The chunk can be read at once, or is dropped.
func (c *Cache) Offer(addr chunk.Addr, packed chunk.Packed) {
	if c == nil || c.Has(addr) {
		return
	}
	for packed = bytes.Clone(packed); ; {
		moved, patience := c.enqueue(addr, packed)
		if patience <= 0 {
			return
		}
		select {
		case <-moved:
		case <-time.After(patience):
		}
	}
}

// enqueue says for how long to wait if there is no room.
func (c *Cache) enqueue(addr chunk.Addr, packed chunk.Packed) (moved <-chan struct{}, patience time.Duration) {
	o := &c.offers
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.weight >= mostOffered {
		return o.moved.Next(), offerPatience - time.Since(o.movedAt)
	} else if o.waiting[addr] != nil {
		return nil, 0
	}
	if len(o.order) == 0 {
		o.waiting, o.movedAt = map[chunk.Addr]chunk.Packed{}, time.Now()
		go c.putOffers(addr, packed)
	}
	o.waiting[addr], o.order, o.weight = packed, append(o.order, addr), o.weight+weightOf(len(packed))
	return nil, 0
}

func (c *Cache) putOffers(addr chunk.Addr, packed chunk.Packed) {
	for packed != nil {
		c.put(addr, packed)
		addr, packed = c.offers.next()
	}
}

// next ends the first offer, and returns the one after it, if there is any.
func (o *offers) next() (chunk.Addr, chunk.Packed) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.moved.Raise()
	o.weight -= weightOf(len(o.waiting[o.order[0]]))
	delete(o.waiting, o.order[0])
	if o.order, o.movedAt = o.order[1:], time.Now(); len(o.order) == 0 {
		return chunk.Addr{}, nil
	}
	return o.order[0], o.waiting[o.order[0]]
}

func (o *offers) get(addr chunk.Addr) chunk.Packed {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.waiting[addr]
}

// settle waits until the chunks that were offered so far are on the disk.
func (o *offers) settle() {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for left := len(o.order); left > 0 && len(o.order) > 0; left-- {
		moved := o.moved.Next()
		o.mu.RUnlock()
		<-moved
		o.mu.RLock()
	}
}

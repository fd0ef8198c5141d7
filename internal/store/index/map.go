package index

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Map maps addresses to values, and is copied like a slice: a copy is a snapshot that may be read without a lock,
// while one goroutine goes on adding to the latest copy. The zero Map is empty.
type Map[V any] struct {
	items []mapItem[V]
	// slots are an open-addressed table of indexes into items, from 1. A snapshot ignores those beyond its own items.
	slots []atomic.Uint32
}

type mapItem[V any] struct {
	addr  chunk.Addr
	value V
}

// Len counts the calls of Add.
func (m *Map[V]) Len() int { return len(m.items) }

// Get returns the value last added for addr.
func (m *Map[V]) Get(addr chunk.Addr) (value V, found bool) {
	if len(m.items) == 0 {
		return value, false
	}
	for slot := m.home(addr); ; slot = (slot + 1) & (len(m.slots) - 1) {
		n := int(m.slots[slot].Load())
		if n == 0 || n > len(m.items) {
			return value, found
		}
		if item := &m.items[n-1]; item.addr == addr {
			value, found = item.value, true
		}
	}
}

// Add sets the value of addr.
func (m *Map[V]) Add(addr chunk.Addr, value V) {
	if len(m.items) == cap(m.items) {
		room := max(16, 2*len(m.items))
		m.items, m.slots = append(make([]mapItem[V], 0, room), m.items...), make([]atomic.Uint32, 2*room)
		for i := range m.items {
			m.place(i)
		}
	}
	m.items = append(m.items, mapItem[V]{addr, value})
	m.place(len(m.items) - 1)
}

// AppendValues appends the values in the order in which they were added.
func (m *Map[V]) AppendValues(dst []V) []V {
	dst = slices.Grow(dst, len(m.items))
	for _, item := range m.items {
		dst = append(dst, item.value)
	}
	return dst
}

// After returns a new Map of all but the first n additions.
func (m *Map[V]) After(n int) (rest Map[V]) {
	for _, item := range m.items[n:] {
		rest.Add(item.addr, item.value)
	}
	return rest
}

func (m *Map[V]) place(i int) {
	slot := m.home(m.items[i].addr)
	for m.slots[slot].Load() != 0 {
		slot = (slot + 1) & (len(m.slots) - 1)
	}
	m.slots[slot].Store(uint32(i + 1))
}

func (m *Map[V]) home(addr chunk.Addr) int {
	return int(binary.LittleEndian.Uint32(addr[8:])) & (len(m.slots) - 1)
}

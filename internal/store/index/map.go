package index

import (
	"encoding/binary"
	"iter"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/chunk"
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
	m.items = append(m.items, mapItem[V]{addr, value})
	if 3*len(m.items) <= len(m.slots) {
		m.place(len(m.items) - 1)
		return
	}
	m.slots = make([]atomic.Uint32, max(32, 2*len(m.slots)))
	for i := range m.items {
		m.place(i)
	}
}

// Clone returns a copy that can be added to on its own.
func (m *Map[V]) Clone() (clone Map[V]) {
	for _, item := range m.items {
		clone.Add(item.addr, item.value)
	}
	return clone
}

// Values yields the values in the order in which they were added.
func (m *Map[V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, item := range m.items {
			if !yield(item.value) {
				return
			}
		}
	}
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

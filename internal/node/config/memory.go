package config

import (
	"cmp"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	maxDefaultMemory = 8 << 30
	leastCacheBytes  = 1 << 20
	maxRecentBytes   = 48 << 20
)

// MemoryBytes is the limit on the heap. By default that is half of the container's or the machine's memory, since the
// system's page cache needs the rest.
func (l Live) MemoryBytes() int64 {
	if l.MemoryLimit.Bytes > 0 {
		return l.MemoryLimit.Bytes
	}
	available, _ := memlimit.FromSystem()
	if container, err := memlimit.FromCgroup(); err == nil && (container < available || available == 0) {
		available = container
	}
	return int64(min(cmp.Or(available/2, maxDefaultMemory), maxDefaultMemory))
}

// CacheBytes is the size of the cache of table data. By default that is an eighth of the limit on the heap, which grows
// to three times what is in use before it is collected, and must leave room for statements.
func (s Settings) CacheBytes() int64 {
	if s.CacheSize.Bytes > 0 {
		return s.CacheSize.Bytes
	}
	return max(s.MemoryBytes()/8, leastCacheBytes)
}

// RecentBytes is the room for chunks that have just been edited. At most it takes a few commits of a thousand rows.
// A small cache could not hold even one, so it keeps only the paths of small commits.
func (s Settings) RecentBytes() int64 {
	if s.CacheBytes() <= maxRecentBytes {
		return s.CacheBytes() / 32
	}
	return min(s.CacheBytes()/4, maxRecentBytes)
}

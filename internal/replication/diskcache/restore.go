package diskcache

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// openSegments takes over the segments in the directory, the oldest first, and removes those that lack a file.
func (c *Cache) openSegments() (found []*segment) {
	entries, _ := os.ReadDir(c.dir) // there is none until the first chunk comes
	for _, entry := range entries {
		var kind queueKind
		var number uint32
		name, isList := strings.CutSuffix(entry.Name(), keysSuffix)
		_, err := fmt.Sscanf(name, nameFormat, &kind, &number)
		if err != nil || kind > main || name != fmt.Sprintf(nameFormat, kind, number) {
			continue
		}
		c.lastNumber = max(c.lastNumber, number)
		if _, err := os.Stat(filepath.Join(c.dir, name)); err != nil {
			_ = os.Remove(filepath.Join(c.dir, entry.Name()))
		} else if !isList {
			if s, err := openSegment(c.dir, kind, number, 0); err == nil {
				found = append(found, s)
			}
		}
	}
	slices.SortFunc(found, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	for _, s := range found {
		q := &c.queues[s.kind]
		q.segments, q.weight = append(q.segments, s), q.weight+s.weight
		c.segments.Store(s.number, s)
	}
	return found
}

// restore indexes old segments, the newest first. Counts of uses are lost, so a chunk of the main queue gets one.
func (c *Cache) restore(found []*segment) {
	for _, s := range slices.Backward(found) {
		if c.isClosed() {
			return
		}
		var uses uint32
		if s.kind == main {
			uses = 1
		}
		for addr, at := range s.listed() {
			if !c.Has(addr) {
				c.index.set(addr, newPlace(at.segment, at.offset(), uses))
			}
		}
	}
}

func (c *Cache) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

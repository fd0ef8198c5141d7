package edits

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"
	"sort"
	"unsafe"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// batch is a list of edits in two flat slices, which cost the garbage collector nothing to keep.
type batch struct {
	// data has each edit's sort key, key and value, back to back.
	data    []byte
	entries []entry
	// unsorted is false while the sort keys rise strictly.
	unsorted bool
	// scattered remembers, after a sort, that the edits did not come in order.
	scattered bool
}

type entry struct {
	// head is eight bytes of the sort key, which decide most comparisons of a sort without a look at data.
	head               uint64
	at, sortSize       uint32
	keySize, valueSize uint16
	deleted            bool
}

const entrySize = int(unsafe.Sizeof(entry{}))

func (b *batch) size() int { return len(b.data) + len(b.entries)*entrySize }

// usedSize is size for some consecutive entries of a batch that was never sorted, whose data ends with the last of them.
func (b *batch) usedSize() int { return b.size() - int(b.entries[0].at) }

func (b *batch) sortKey(e entry) []byte { return b.data[e.at : e.at+e.sortSize] }

func (b *batch) edit(e entry) tree.Edit {
	key := e.at + e.sortSize
	value := key + uint32(e.keySize)
	end := value + uint32(e.valueSize)
	return tree.Edit{Key: b.data[key:value:value], Value: b.data[value:end:end], Delete: e.deleted}
}

// endsBefore reports that every edit is known to sort before sortKey.
func (b *batch) endsBefore(sortKey []byte) bool {
	return len(b.entries) == 0 || !b.unsorted && bytes.Compare(b.sortKey(b.entries[len(b.entries)-1]), sortKey) < 0
}

func (b *batch) add(sortKey []byte, edit tree.Edit) {
	b.unsorted = !b.endsBefore(sortKey)
	b.addLast(sortKey, edit)
}

// addLast is add for an edit that is known to sort after the others.
func (b *batch) addLast(sortKey []byte, edit tree.Edit) {
	at := len(b.data)
	b.data = append(withRoom(b.data, len(sortKey)+len(edit.Key)+len(edit.Value)), sortKey...)
	b.endEntry(at, edit)
}

// endEntry completes an edit whose sort key is the end of the data, from at on.
func (b *batch) endEntry(at int, edit tree.Edit) {
	b.entries = append(withRoom(b.entries, 1), entry{
		at: uint32(at), sortSize: uint32(len(b.data) - at),
		keySize: uint16(len(edit.Key)), valueSize: uint16(len(edit.Value)), deleted: edit.Delete,
	})
	b.data = append(append(b.data, edit.Key...), edit.Value...)
}

// withRoom doubles a list that lacks room for more items. It copies in pieces, since a copy cannot be preempted:
// the garbage collection that the new list sets off would wait for all of it, and with that every other statement.
func withRoom[T any](list []T, more int) []T {
	const piece = 32 << 10
	if cap(list)-len(list) >= more {
		return list
	}
	grown := make([]T, 0, len(list)+max(more, len(list)))
	for ; len(list) > piece; list = list[piece:] {
		grown = append(grown, list[:piece]...)
		runtime.Gosched()
	}
	return append(grown, list...)
}

// sort orders the edits, and keeps only the last one of each key.
func (b *batch) sort() {
	if !b.unsorted {
		return
	}
	var spare []entry
	if len(b.entries) >= worthRadixSort {
		spare = make([]entry, len(b.entries))
	}
	b.sortSome(b.entries, spare, 0)
	b.entries = slices.CompactFunc(b.entries, func(x, y entry) bool { return b.compare(x, y) == 0 })
	b.unsorted, b.scattered = false, true
}

const (
	worthRadixSort = 64
	maxSortDepth   = 8
)

// sortSome orders edits by key, the newest first. Those of one key get the same head.
func (b *batch) sortSome(entries, spare []entry, depth int) {
	shared := b.sharedPrefix(entries)
	for i, e := range entries {
		entries[i].head = headOf(b.sortKey(e)[shared:])
	}
	if len(entries) < worthRadixSort || depth == maxSortDepth {
		slices.SortFunc(entries, func(x, y entry) int {
			if order := b.compare(x, y); order != 0 {
				return order
			}
			return cmp.Compare(y.at, x.at)
		})
		return
	}
	sortByHead(entries, spare[:len(entries)])
	for first, end := 0, 1; first < len(entries); first, end = end, end+1 {
		for end < len(entries) && entries[end].head == entries[first].head {
			end++
		}
		if end > first+1 {
			b.sortSome(entries[first:end], spare, depth+1)
		}
	}
}

func (b *batch) compare(x, y entry) int {
	if x.head != y.head {
		return cmp.Compare(x.head, y.head)
	}
	return bytes.Compare(b.sortKey(x), b.sortKey(y))
}

// sortByHead is a stable radix sort, which skips the bytes that all heads share.
func sortByHead(all, spare []entry) {
	entries, sorted := all, spare
	var differing uint64
	for _, e := range entries {
		differing |= e.head ^ entries[0].head
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var starts [256]int
		for _, e := range entries {
			starts[byte(e.head>>shift)]++
		}
		total := 0
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, e := range entries {
			start := &starts[byte(e.head>>shift)]
			sorted[*start] = e
			*start++
		}
		entries, sorted = sorted, entries
	}
	if &entries[0] != &all[0] {
		copy(all, entries)
	}
}

// headOf orders as the first eight bytes of a sort key do.
func headOf(sortKey []byte) uint64 {
	if len(sortKey) >= 8 {
		return binary.BigEndian.Uint64(sortKey)
	}
	var head [8]byte
	copy(head[:], sortKey)
	return binary.BigEndian.Uint64(head[:])
}

func (b *batch) sharedPrefix(entries []entry) int {
	prefix := b.sortKey(entries[0])
	for _, e := range entries {
		for !bytes.HasPrefix(b.sortKey(e), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}

// search returns the position of the first edit at or after sortKey, in a sorted batch.
func (b *batch) search(sortKey []byte) int {
	return sort.Search(len(b.entries), func(i int) bool { return bytes.Compare(b.sortKey(b.entries[i]), sortKey) >= 0 })
}

// find looks in a sorted batch for the edit that decides whether a key with this prefix exists: a put, if there is one.
func (b *batch) find(prefix []byte) (edit tree.Edit, found bool) {
	if b.endsBefore(prefix) {
		return tree.Edit{}, false
	}
	for _, e := range b.entries[b.search(prefix):] {
		if !bytes.HasPrefix(b.sortKey(e), prefix) {
			break
		}
		if edit, found = b.edit(e), true; !edit.Delete {
			break
		}
	}
	return edit, found
}

// merge joins two sorted batches into a new one.
func merge(older, newer *batch) batch {
	merged := batch{
		data:      make([]byte, 0, len(older.data)+len(newer.data)),
		entries:   make([]entry, 0, len(older.entries)+len(newer.entries)),
		scattered: older.scattered || newer.scattered || !older.endsBefore(newer.sortKey(newer.entries[0])),
	}
	rest := older.entries
	for _, e := range newer.entries {
		for ; len(rest) > 0; rest = rest[1:] {
			order := bytes.Compare(older.sortKey(rest[0]), newer.sortKey(e))
			if order > 0 {
				break
			} else if order < 0 {
				merged.addLast(older.sortKey(rest[0]), older.edit(rest[0]))
			}
		}
		merged.addLast(newer.sortKey(e), newer.edit(e))
	}
	for _, e := range rest {
		merged.addLast(older.sortKey(e), older.edit(e))
	}
	return merged
}

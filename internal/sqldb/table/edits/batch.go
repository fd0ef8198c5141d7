package edits

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"
	"sort"
	"unsafe"

	"github.com/relaychain/relaychain/internal/dolt/tree"
)

// batch is a list of edits in two flat slices, which cost the garbage collector nothing to keep.
type batch struct {
	// data has each edit's sort key, key and value, back to back.
	data    []byte
	entries []entry
	// unsorted is false while the sort keys rise strictly.
	unsorted bool
}

type entry struct {
	// head is eight bytes of the sort key, which decide most comparisons of a sort without a look at data.
	head               uint64
	at, sortSize       uint32
	keySize, valueSize uint16
	deleted            bool
}

func (b *batch) size() int { return len(b.data) + len(b.entries)*int(unsafe.Sizeof(entry{})) }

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
	b.data = withRoom(b.data, len(sortKey)+len(edit.Key)+len(edit.Value))
	b.entries = append(withRoom(b.entries, 1), entry{
		at: uint32(len(b.data)), sortSize: uint32(len(sortKey)),
		keySize: uint16(len(edit.Key)), valueSize: uint16(len(edit.Value)), deleted: edit.Delete,
	})
	b.data = append(append(append(b.data, sortKey...), edit.Key...), edit.Value...)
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
	shared := b.sharedPrefix()
	for i, e := range b.entries {
		var head [8]byte
		copy(head[:], b.sortKey(e)[shared:])
		b.entries[i].head = binary.BigEndian.Uint64(head[:])
	}
	byKey := func(x, y entry) int {
		if x.head != y.head {
			return cmp.Compare(x.head, y.head)
		}
		return bytes.Compare(b.sortKey(x), b.sortKey(y))
	}
	slices.SortFunc(b.entries, func(x, y entry) int { return cmp.Or(byKey(x, y), cmp.Compare(y.at, x.at)) })
	b.entries = slices.CompactFunc(b.entries, func(x, y entry) bool { return byKey(x, y) == 0 })
	b.unsorted = false
}

func (b *batch) sharedPrefix() int {
	prefix := b.sortKey(b.entries[0])
	for _, e := range b.entries {
		for !bytes.HasPrefix(b.sortKey(e), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}

// find looks in a sorted batch for the edit that decides whether a key with this prefix exists: a put, if there is one.
func (b *batch) find(prefix []byte) (edit tree.Edit, found bool) {
	first := sort.Search(len(b.entries), func(i int) bool { return bytes.Compare(b.sortKey(b.entries[i]), prefix) >= 0 })
	for _, e := range b.entries[first:] {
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
func merge(older, newer *batch) *batch {
	merged := &batch{
		data:    make([]byte, 0, len(older.data)+len(newer.data)),
		entries: make([]entry, 0, len(older.entries)+len(newer.entries)),
	}
	rest := older.entries
	for _, e := range newer.entries {
		for ; len(rest) > 0; rest = rest[1:] {
			order := bytes.Compare(older.sortKey(rest[0]), newer.sortKey(e))
			if order > 0 {
				break
			} else if order < 0 {
				merged.add(older.sortKey(rest[0]), older.edit(rest[0]))
			}
		}
		merged.add(newer.sortKey(e), newer.edit(e))
	}
	for _, e := range rest {
		merged.add(older.sortKey(e), older.edit(e))
	}
	return merged
}

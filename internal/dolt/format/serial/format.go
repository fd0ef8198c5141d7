package serial

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/base/sha512x8"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Format is Dolt's format as a chunk.Format.
type Format struct{}

// Hash is the first 20 bytes of SHA-512.
func (Format) Hash(data []byte) chunk.Addr {
	sum := sha512.Sum512(data)
	return chunk.Addr(sum[:chunk.AddrSize])
}

// HashAll implements chunk.Format.
func (Format) HashAll(chunks []chunk.Chunk) { sha512x8.Sum(messages(chunks)) }

// messages implements sha512x8.Messages.
type messages []chunk.Chunk

func (m messages) Len() int                            { return len(m) }
func (m messages) Message(i int) []byte                { return m[i].Data }
func (m messages) SetSum(i int, sum [sha512.Size]byte) { m[i].Addr = chunk.Addr(sum[:]) }

// Children lists exactly the addresses that Dolt's own walker follows. It allocates only to grow dst.
func (Format) Children(dst []chunk.Addr, data []byte) ([]chunk.Addr, error) {
	w := walker{found: dst}
	w.walk(w.open(data))
	if w.err != nil {
		return dst, w.err
	}
	return w.found, nil
}

// Parents implements chunk.Format. A tag's commit counts as its parent.
func (Format) Parents(data []byte) []chunk.Addr {
	var w walker
	root := w.open(data)
	if w.kind == KindCommit {
		w.list(root, 2)
	} else if w.kind == KindTag {
		w.single(root, 0)
	}
	return w.found
}

// Keys implements chunk.Format. A tree's node is listed under the last key in it, and a table or an index by its name.
func (Format) Keys(dst [][]byte, data []byte) [][]byte {
	w := walker{wantsKeys: true, keys: dst[len(dst):]}
	w.walk(w.open(data))
	return append(dst, w.keys...)
}

type walker struct {
	reader
	found []chunk.Addr
	// If wantsKeys is set, the walker only counts the addresses, and keys[i] is the key of the one numbered i.
	wantsKeys bool
	count     int
	keys      [][]byte
}

func (w *walker) walk(root object) {
	switch w.kind {
	case KindTupleMap:
		w.positions(root, 6, 3)
		w.keyedList(root, 7)
		w.positions(root, 11, 0)
	case KindAddressMap:
		w.keyedList(root, 2)
	case KindClosure:
		w.list(root, 1)
		if w.uint8(root, 4) == 0 {
			w.closureKeys(w.bytes(root, 0))
		}
	case KindBlob:
		w.list(root, 1)
	case KindCommit:
		w.single(root, 0, 3)
		w.list(root, 2)
	case KindRootValue:
		w.featureVersion(root)
		w.embedded(root, 1, KindAddressMap)
		w.single(root, 2)
	case KindTable:
		w.single(root, 0, 5, 6)
		w.embedded(root, 1, KindTupleMap)
		w.markEnd()
		w.embedded(root, 2, KindAddressMap)
		w.single(w.object(root, 4, conflictsSlots), 0, 1, 2, 3)
	case KindStoreRoot, KindStashList:
		w.embedded(root, 0, KindAddressMap)
	case KindTag, KindStatistics:
		w.single(root, 0)
	case KindStash:
		w.single(root, 0, 1)
	case KindWorkingSet:
		const stateSlots = 8
		w.single(root, 0, 1)
		w.single(w.object(root, 6, stateSlots), 0, 1)
		w.object(root, 7, stateSlots) // a rebase has no addresses that Dolt follows, unless it gained a field
	case KindArtifacts:
		w.positions(root, 2, 0)
		w.positions(root, 9, 3)
		w.list(root, 5)
	case KindVectorIndex:
		w.list(root, 4)
	case KindTuple, KindSchema, KindForeignKeys:
	}
}

func (w *walker) add(addr chunk.Addr) {
	switch {
	case addr.IsZero():
	case w.wantsKeys:
		w.count++
	default:
		w.found = append(w.found, addr)
	}
}

func (w *walker) single(o object, slots ...int) {
	for _, slot := range slots {
		w.add(w.addr(o, slot))
	}
}

func (w *walker) list(o object, slot int) {
	b := w.addrs(o, slot)
	if !w.wantsKeys {
		w.found = chunk.AppendAddrs(w.found, b)
		return
	}
	for ; len(b) > 0; b = b[chunk.AddrSize:] {
		w.add(chunk.Addr(b))
	}
}

// keyedList is list for a node whose first two slots have the keys of the addresses, and their offsets.
func (w *walker) keyedList(o object, slot int) {
	first := w.count
	w.list(o, slot)
	if w.count == first {
		return
	}
	w.keys = append(w.keys, make([][]byte, w.count-len(w.keys))...)
	keys, offsets := w.bytes(o, 0), w.vector(o, 1, 2)
	for i := first; i < w.count && len(offsets) >= 4; i, offsets = i+1, offsets[2:] {
		start, end := int(binary.LittleEndian.Uint16(offsets)), int(binary.LittleEndian.Uint16(offsets[2:]))
		if start <= end && end <= len(keys) {
			w.keys[i] = keys[start:end]
		}
	}
}

var endKey = []byte("\x00end")

// markEnd gives the last child so far a key that does not change. So the rows of a table that grows at its end are not
// confused with its indexes, which follow.
func (w *walker) markEnd() {
	if len(w.keys) > 0 {
		w.keys[len(w.keys)-1] = endKey
	}
}

// positions follows a list of offsets into the bytes of another slot.
func (w *walker) positions(o object, slot, within int) {
	items := w.bytes(o, within)
	for b := w.vector(o, slot, 2); len(b) > 0; b = b[2:] {
		at := int(binary.LittleEndian.Uint16(b))
		if at+chunk.AddrSize > len(items) {
			w.fail("an address lies outside the items")
			return
		}
		w.add(chunk.Addr(items[at:]))
	}
}

func (w *walker) closureKeys(keys []byte) {
	for ; len(keys) >= ClosureKeySize; keys = keys[ClosureKeySize:] {
		w.add(chunk.Addr(keys[ClosureKeySize-chunk.AddrSize:]))
	}
	if len(keys) != 0 {
		w.fail("a key is cut short")
	}
}

// embedded walks a message inside this one. Its kind is fixed and embeds no others, which bounds the recursion.
func (w *walker) embedded(o object, slot int, kind Kind) {
	data := w.bytes(o, slot)
	if len(data) == 0 || w.err != nil {
		return
	}
	outer := w.reader
	w.reader = reader{}
	if root := w.openAs(kind, data); w.err == nil {
		w.walk(root)
	}
	outer.err = w.err
	w.reader = outer
}

package serial

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Format is Dolt's format as a chunk.Format.
type Format struct{}

// Hash is the first 20 bytes of SHA-512.
func (Format) Hash(data []byte) chunk.Addr {
	sum := sha512.Sum512(data)
	return chunk.Addr(sum[:chunk.AddrSize])
}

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

type walker struct {
	reader
	found []chunk.Addr
}

func (w *walker) walk(root object) {
	switch w.kind {
	case KindTupleMap:
		w.positions(root, 6, 3)
		w.list(root, 7)
		w.positions(root, 11, 0)
	case KindAddressMap:
		w.list(root, 2)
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
	if !addr.IsZero() {
		w.found = append(w.found, addr)
	}
}

func (w *walker) single(o object, slots ...int) {
	for _, slot := range slots {
		w.add(w.addr(o, slot))
	}
}

func (w *walker) list(o object, slot int) {
	for b := w.addrs(o, slot); len(b) > 0; b = b[chunk.AddrSize:] {
		w.add(chunk.Addr(b))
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
	inner := walker{found: w.found}
	root := inner.openAs(kind, data)
	if inner.err == nil {
		inner.walk(root)
	}
	w.found, w.err = inner.found, inner.err
}

package serial

import (
	"bytes"
	"encoding/binary"
)

// Nodes of tables are most of what is ever written, so they do without the FlatBuffers builder, which clears its buffer
// and places each byte by itself. The layout is the builder's, which works from the end of the message:
//
//	frame, root offset, file id | vtable | table | value addresses | extents | values | key offsets | keys
//
// A vector is its count, its bytes, and padding to a multiple of four.

const (
	mostVectors = 5
	// mostHeadBytes is more than all that precedes the first vector.
	mostHeadBytes = 96
)

// encodeTupleMap writes the message at the end of buf's capacity if it fits there, and otherwise in new memory.
func (n *Node) encodeTupleMap(buf []byte) []byte {
	vectors := [mostVectors]vector{{0, n.Keys, 1}, {1, n.KeyOffsets, 2}, {3, n.Values, 1}, {4, n.ValueOffsets, 2}, {6, n.ValueAddrs, 2}}
	count := mostVectors
	if n.Level > 0 {
		vectors[2].slot, vectors[3] = 7, vector{8, n.Counts, 1}
	}
	if n.Level > 0 || len(n.ValueAddrs) == 0 {
		count--
	}

	var padding [3]byte
	var counts [mostVectors][4]byte
	var starts [mostVectors]int
	var all [1 + 3*mostVectors][]byte
	var h head
	for i, v := range vectors[:count] {
		binary.LittleEndian.PutUint32(counts[i][:], uint32(len(v.data)/v.width))
		at := 1 + 3*(count-1-i)
		all[at], all[at+1], all[at+2] = counts[i][:], v.data, padding[:-len(v.data)&3]
		h.vectorBytes += 4 + len(v.data) + len(all[at+2])
		starts[i] = h.vectorBytes
	}
	for i, v := range vectors[:mostVectors-1] {
		h.offset(v.slot, starts[i])
	}
	alignment := 4
	if n.Total != 0 {
		alignment = 8
		binary.LittleEndian.PutUint64(h.field(9, 8), n.Total)
	}
	if count == mostVectors {
		h.offset(vectors[count-1].slot, starts[count-1])
	}
	const tupleItems = 1
	h.field(2, 1)[0] = tupleItems
	h.field(5, 1)[0] = tupleItems
	if n.Level > 0 {
		h.field(10, 1)[0] = n.Level
	}
	all[0] = h.finish(KindTupleMap, alignment)
	pieces := all[:1+3*count]

	var data []byte
	if start := cap(buf) - h.size(); start < 0 {
		data = bytes.Join(pieces, nil) // which does not clear the memory first
	} else {
		data = buf[start:start]
		for _, piece := range pieces {
			data = append(data, piece...)
		}
	}
	frame(data)
	return data
}

type vector struct {
	slot  int
	data  []byte
	width int
}

// head builds what precedes the vectors, backwards. Places count from the end of the message.
type head struct {
	vectorBytes int
	// The last used bytes of room are filled.
	room [mostHeadBytes]byte
	used int
	// places has those of the table's fields, and slots counts up to the last that is present.
	places [12]int
	slots  int
}

func (h *head) size() int { return h.vectorBytes + h.used }

// prepend returns room for size bytes, which begin at a multiple of the alignment.
func (h *head) prepend(size, alignment int) []byte {
	h.used += size + -(h.size()+size)&(alignment-1)
	return h.room[mostHeadBytes-h.used:][:size]
}

func (h *head) field(slot, size int) []byte {
	room := h.prepend(size, size)
	h.places[slot], h.slots = h.size(), max(h.slots, slot+1)
	return room
}

func (h *head) offset(slot, target int) {
	room := h.field(slot, 4)
	binary.LittleEndian.PutUint32(room, uint32(h.size()-target))
}

// finish ends the table, and leaves room for the frame.
func (h *head) finish(kind Kind, alignment int) []byte {
	vtableSize := 2 * (2 + h.slots)
	binary.LittleEndian.PutUint32(h.prepend(4, 4), uint32(vtableSize))
	table := h.size()
	vtable := h.prepend(vtableSize, 2)
	binary.LittleEndian.PutUint16(vtable, uint16(vtableSize))
	binary.LittleEndian.PutUint16(vtable[2:], uint16(table-h.vectorBytes))
	for slot, place := range h.places[:h.slots] {
		if place > 0 {
			binary.LittleEndian.PutUint16(vtable[4+2*slot:], uint16(table-place))
		}
	}
	start := h.prepend(8, alignment)
	binary.LittleEndian.PutUint32(start, uint32(h.size()-table))
	binary.BigEndian.PutUint32(start[4:], uint32(kind))
	h.prepend(frameSize, 1)
	return h.room[mostHeadBytes-h.used:]
}

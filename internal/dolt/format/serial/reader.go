package serial

import (
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// reader gives checked access to a FlatBuffer, which the library's accessors do not. After the first fault
// it goes on returning zero values, so a decoder looks at err once, at its end.
type reader struct {
	kind Kind
	buf  []byte
	err  error
	// copied counts what was copied out. Offsets may alias, so a small message could otherwise decode to a huge value.
	copied int
}

// object is a FlatBuffers table. The zero object has no fields.
type object struct {
	pos   int
	slots []byte // the vtable without its two sizes
}

// open finds the root table of a message of any known kind.
func (r *reader) open(data []byte) object {
	r.kind = KindOf(data)
	switch {
	case r.kind == 0:
		r.err = fmt.Errorf("%w: %d bytes are not framed as a message", ErrMalformed, len(data))
	case r.kind.slots() == 0:
		r.err = fmt.Errorf("%w: unknown kind of message %q", ErrUnsupported, r.kind)
	default:
		r.buf = data[frameSize:]
		return r.objectAt(r.follow(0), r.kind.slots())
	}
	return object{}
}

func (r *reader) openAs(want Kind, data []byte) object {
	root := r.open(data)
	if r.err == nil && r.kind != want {
		r.err = fmt.Errorf("%w: found a %s message in place of a %s", ErrMalformed, r.kind, want)
		return object{}
	}
	return root
}

func (r *reader) fail(problem string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s in a %s message", ErrMalformed, problem, r.kind)
	}
}

// span returns nil unless all n bytes are there.
func (r *reader) span(pos, n int) []byte {
	if pos < 0 || n < 0 || n > len(r.buf)-pos {
		r.fail("an offset is out of bounds")
		return nil
	}
	return r.buf[pos : pos+n : pos+n]
}

func (r *reader) int32At(pos int) int {
	if b := r.span(pos, 4); b != nil {
		return int(int32(binary.LittleEndian.Uint32(b)))
	}
	return 0
}

func (r *reader) follow(pos int) int { return pos + r.int32At(pos) }

func (r *reader) objectAt(pos, known int) object {
	vtable := pos - r.int32At(pos)
	sizes := r.span(vtable, 4)
	if r.err != nil {
		return object{}
	}
	slots := r.span(vtable+4, int(binary.LittleEndian.Uint16(sizes))-4)
	if len(slots) > 2*known {
		r.err = fmt.Errorf("%w: a %s message has %d fields where this release knows %d, so a newer Dolt wrote it",
			ErrUnsupported, r.kind, (len(slots)+1)/2, known)
		return object{}
	}
	return object{pos: pos, slots: slots}
}

// field returns the position of a slot's value.
func (o object) field(slot int) (pos int, present bool) {
	if 2*slot+2 > len(o.slots) {
		return 0, false
	}
	at := int(binary.LittleEndian.Uint16(o.slots[2*slot:]))
	return o.pos + at, at != 0
}

func (o object) has(slot int) bool {
	_, present := o.field(slot)
	return present
}

func (r *reader) scalar(o object, slot, size int) uint64 {
	var value [8]byte
	if pos, present := o.field(slot); present {
		copy(value[:], r.span(pos, size))
	}
	return binary.LittleEndian.Uint64(value[:])
}

func (r *reader) uint64(o object, slot int) uint64 { return r.scalar(o, slot, 8) }
func (r *reader) uint16(o object, slot int) uint16 { return uint16(r.scalar(o, slot, 2)) }
func (r *reader) uint8(o object, slot int) uint8   { return uint8(r.scalar(o, slot, 1)) }
func (r *reader) flag(o object, slot int) bool     { return r.scalar(o, slot, 1) != 0 }

func (r *reader) vectorAt(pos, width int) []byte { return r.span(pos+4, width*r.int32At(pos)) }

// vector returns the elements, each of width bytes, or nil for an absent slot.
func (r *reader) vector(o object, slot, width int) []byte {
	pos, present := o.field(slot)
	if !present {
		return nil
	}
	return r.vectorAt(r.follow(pos), width)
}

func (r *reader) bytes(o object, slot int) []byte { return r.vector(o, slot, 1) }

// charge returns b, or nothing once far more has been copied than the message holds.
func (r *reader) charge(b []byte) []byte {
	r.copied += len(b)
	if r.copied > 4*len(r.buf) {
		r.fail("fields overlap")
		return nil
	}
	return b
}

func (r *reader) string(o object, slot int) string { return string(r.charge(r.bytes(o, slot))) }

func (r *reader) uint16s(o object, slot int) []uint16 {
	var values []uint16
	for b := r.charge(r.vector(o, slot, 2)); len(b) > 0; b = b[2:] {
		values = append(values, binary.LittleEndian.Uint16(b))
	}
	return values
}

func (r *reader) uint64s(o object, slot int) []uint64 {
	var values []uint64
	for b := r.charge(r.vector(o, slot, 8)); len(b) > 0; b = b[8:] {
		values = append(values, binary.LittleEndian.Uint64(b))
	}
	return values
}

// addr reads an absent slot as the zero address.
func (r *reader) addr(o object, slot int) chunk.Addr {
	b := r.bytes(o, slot)
	if len(b) == chunk.AddrSize {
		return chunk.Addr(b)
	}
	if len(b) != 0 {
		r.fail("an address has the wrong length")
	}
	return chunk.Addr{}
}

// addrs returns whole addresses, back to back.
func (r *reader) addrs(o object, slot int) []byte {
	b := r.bytes(o, slot)
	if len(b)%chunk.AddrSize != 0 {
		r.fail("a list of addresses has the wrong length")
		return nil
	}
	return b
}

func (r *reader) object(o object, slot, known int) object {
	pos, present := o.field(slot)
	if !present {
		return object{}
	}
	return r.objectAt(r.follow(pos), known)
}

// each calls visit with the position of each table or string in a vector.
func (r *reader) each(o object, slot int, visit func(pos int)) {
	pos, present := o.field(slot)
	if !present {
		return
	}
	pos = r.follow(pos)
	size := len(r.charge(r.vectorAt(pos, 4)))
	for at := 0; at < size && r.err == nil; at += 4 {
		visit(r.follow(pos + 4 + at))
	}
}

func (r *reader) strings(o object, slot int) []string {
	var values []string
	r.each(o, slot, func(pos int) { values = append(values, string(r.charge(r.vectorAt(pos, 1)))) })
	return values
}

func readList[T any](r *reader, o object, slot, known int, read func(*reader, object) T) []T {
	var items []T
	r.each(o, slot, func(pos int) { items = append(items, read(r, r.objectAt(pos, known))) })
	return items
}

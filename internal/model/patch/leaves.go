package patch

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// Most of a patch's chunks are leaves that nobody is about to read. A node that is told their addresses can make their
// parents without them, and keep their scripts until they are read:
//
//	leaves  (count-of-items-passed-over address(20))...
//
// Such a leaf has no children, and is made from old chunks alone. journal/leaves-when-they-are-read.md has the reasons.

// Script makes one leaf, without the rest of its patch:
//
//	script  count source(20)... length steps length bytes
type Script []byte

// Leaf is a chunk that has not been made. Nothing has checked that the script gives that address.
type Leaf struct {
	Addr   chunk.Addr
	Script Script
}

const (
	// A leaf is named only if its script is leastSaving times shorter. Compression alone halves a chunk.
	leastSaving = 3
	// Fewer than leastLeaves spare less than their opening costs.
	leastLeaves = 4
)

// NameLeaves returns the signposts and the list of leaves for a patch that gives made, or nil if it has too few leaves.
func NameLeaves(patch []byte, made Result) (signposts, leaves []byte, _ error) {
	var p plan
	if err := p.parse(patch); err != nil {
		return nil, nil, err
	} else if len(p.items) != len(made.Chunks) {
		return nil, nil, errMisread
	}
	named, count := make([]bool, len(p.items)), 0
	for i := range p.items {
		it := &p.items[i]
		size := int(it.endSource-it.firstSource)*chunk.AddrSize + len(it.steps) + len(it.bytes)
		if made.Edits[i].IsLeaf && it.canWait() && leastSaving*size <= len(made.Chunks[i].Data) {
			it.isNamedLeaf, named[i] = true, true
			count++
		}
	}
	if count < leastLeaves {
		return nil, nil, nil
	}
	return p.signpostsWithSize(made.Chunks, wideSpacing), appendAddrs(nil, named, made.Chunks), nil
}

func (it *plannedItem) canWait() bool { return len(it.links) == 0 && it.endSource > it.firstSource }

// readLeaves sets the addresses of the leaves in a list.
func (a *applier) readLeaves(list []byte) error {
	r, sound := codec.NewReader(list), true
	err := readAddrs(r, a.Chunks, func(i int) {
		a.items[i].isNamedLeaf, sound = true, sound && a.items[i].canWait() && !a.Chunks[i].Addr.IsZero()
	})
	if err == nil && !sound {
		return codec.ErrMalformed
	}
	return err
}

func newScript(sources []source, s script) Script {
	out := make([]byte, 0, 1+len(sources)*chunk.AddrSize+2*binary.MaxVarintLen32+len(s.steps)+len(s.bytes))
	out = binary.AppendUvarint(out, uint64(len(sources)))
	for i := range sources {
		out = append(out, sources[i].addr[:]...)
	}
	return codec.AppendBytes(codec.AppendBytes(out, s.steps), s.bytes)
}

// split returns no sources if s does not begin with a script.
func (s Script) split() (sources []byte, own script, length int) {
	r := codec.NewReader(s)
	count := r.Uvarint()
	if count == 0 || count > MaxSources {
		return nil, script{}, 0
	}
	sources, own.steps, own.bytes = r.Take(count*chunk.AddrSize), r.Bytes(), r.Bytes()
	length = len(s) - r.Len()
	if r.Take(uint64(r.Len())); r.Close() != nil {
		return nil, script{}, 0
	}
	return sources, own, length
}

// ScriptAt returns the script with which some bytes begin, or nil.
func ScriptAt(data []byte) Script {
	if _, _, length := Script(data).split(); length > 0 {
		return data[:length]
	}
	return nil
}

// AppendSources appends the chunks that the leaf is made from.
func (s Script) AppendSources(dst []chunk.Addr) []chunk.Addr {
	for sources, _, _ := s.split(); len(sources) > 0; sources = sources[chunk.AddrSize:] {
		dst = append(dst, chunk.Addr(sources))
	}
	return dst
}

// Run follows a script, which may be any bytes. It does not hash the result, which begins buf if it fits. read may use the
// capacity of the buffer that it is given.
func (s Script) Run(format chunk.Format, read func(chunk.Addr, []byte) ([]byte, error), buf []byte) ([]byte, error) {
	sources, own, length := s.split()
	if length == 0 || length != len(s) {
		return nil, codec.ErrMalformed
	}
	w := newWorkshop(format)
	defer workshops.Put(w)
	for w.sources = w.sources[:0]; len(sources) > 0; sources = sources[chunk.AddrSize:] {
		data, err := read(chunk.Addr(sources), w.nextBuffer())
		if err != nil {
			return nil, err
		}
		w.sources = append(w.sources, data)
	}
	data, ok := w.run(buf, own, nil)
	if !ok {
		return nil, codec.ErrMalformed
	} else if len(data) <= cap(buf) { // a node is encoded from the end of its buffer
		data = append(buf[:0], data...)
	}
	return data, nil
}

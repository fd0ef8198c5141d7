package patch

import (
	"encoding/binary"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// A chunk cannot be made without the addresses of its new children, so to read one row of a commit a node would have to
// make all of it. A signpost gives the address of an item, so that its parent can be made without it:
//
//	signposts  nothing  |  bytes-of-all-chunks (count-of-items-passed-over address(20))...

// spacing says which items get a signpost, by how many are made for their sake.
type spacing struct {
	// An item that needs over mostNeeded others gets signposts for its heaviest children, if they stand for leastSpared.
	// One that stands for half as many gets one in any case.
	mostNeeded, leastSpared int
}

// A signpost takes as long on a link of 100 Mbit/s as a tenth of a chunk takes to make, so the first reader gains by a close
// spacing. But it has the bytes of four edits. So a patch gets the closest that adds at most a signpostsPart of its length,
// or else the wide one. journal/the-first-reader-makes-less.md has the measurements.
var (
	closeSpacings = []spacing{{8, 1}, {12, 1}, {16, 1}, {24, 1}}
	wideSpacing   = spacing{32, 2}
)

const (
	signpostsPart = 24
	// A few chunks of up to mostUndeclared need no word of their size.
	mostUndeclared = 256 << 10
)

// signposts returns those for the plan's chunks, whose patch has a length. A patch of few and small ones has none.
func (p *plan) signposts(chunks []chunk.Chunk, length int) []byte {
	if len(chunks) <= wideSpacing.mostNeeded && sizeOf(chunks) <= mostUndeclared {
		return nil
	}
	wide := p.signpostsWithSize(chunks, wideSpacing)
	for _, spacing := range closeSpacings {
		if list := p.signpostsWithSize(chunks, spacing); len(list) <= len(wide)+length/signpostsPart {
			return list
		}
	}
	return wide
}

func (p *plan) signpostsWithSize(chunks []chunk.Chunk, s spacing) []byte {
	return appendAddrs(binary.AppendUvarint(nil, uint64(sizeOf(chunks))), p.chooseSignposts(s), chunks)
}

func sizeOf(chunks []chunk.Chunk) (size int) {
	for _, c := range chunks {
		size += len(c.Data)
	}
	return size
}

func appendAddrs(list []byte, chosen []bool, chunks []chunk.Chunk) []byte {
	next := 0
	for i := range chosen {
		if chosen[i] {
			list = append(binary.AppendUvarint(list, uint64(i-next)), chunks[i].Addr[:]...)
			next = i + 1
		}
	}
	return list
}

// DeclaredSize is what signposts say that the chunks of their patch take.
func DeclaredSize(signposts []byte) int {
	return int(min(codec.NewReader(signposts).Uvarint(), MaxSize))
}

func (p *plan) chooseSignposts(s spacing) []bool {
	// An item with two parents always has one, so that each item is made for one parent at most.
	chosen, parents := make([]bool, len(p.items)), make([]int32, len(p.items))
	for i := range p.items {
		for _, link := range p.items[i].links {
			if !p.items[link].isNamedLeaf {
				chosen[link] = chosen[link] || parents[link] != 0 && parents[link] != int32(i+1)
				parents[link] = int32(i + 1)
			}
		}
	}
	// weights[i] counts the items that are made for the sake of item i, with itself.
	weights := make([]int, len(p.items))
	var children []int32
	for i := len(p.items) - 1; i >= 0; i-- {
		children, weights[i] = children[:0], 1
		for _, link := range p.items[i].links {
			if chosen[link] = chosen[link] || weights[link] >= s.mostNeeded/2; !chosen[link] && !p.items[link].isNamedLeaf {
				children, weights[i] = append(children, link), weights[i]+weights[link]
			}
		}
		if weights[i] > s.mostNeeded {
			slices.SortStableFunc(children, func(a, b int32) int { return weights[b] - weights[a] })
		}
		for n := 0; n < len(children) && weights[i] > s.mostNeeded && weights[children[n]] >= s.leastSpared; n++ {
			chosen[children[n]], weights[i] = true, weights[i]-weights[children[n]]
		}
	}
	return chosen
}

// readSignposts sets the addresses of the chunks that have one.
func readSignposts(signposts []byte, chunks []chunk.Chunk) error {
	r := codec.NewReader(signposts)
	if r.More() {
		r.Uvarint()
	}
	return readAddrs(r, chunks, func(int) {})
}

// readAddrs undoes appendAddrs, and calls found with each item whose address it has set.
func readAddrs(r *codec.Reader, chunks []chunk.Chunk, found func(item int)) error {
	for i := 0; r.More(); i++ {
		passed := r.Uvarint()
		if passed >= uint64(len(chunks)-i) {
			return codec.ErrMalformed
		}
		i += int(passed)
		r.Fill(chunks[i].Addr[:])
		found(i)
	}
	return r.Close()
}

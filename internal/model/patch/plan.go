package patch

import (
	"cmp"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// plan is a patch that has been read. A source's parent comes before it and an item's links after it, so nothing
// depends on itself.
type plan struct {
	items   []plannedItem
	sources []source
	// lastParent is the last source in which a place was named.
	lastParent int
}

type plannedItem struct {
	script
	firstSource, endSource int32
}

type source struct {
	// addr is known from the start at depth 0. Any other source is the child at place of the source numbered parent.
	addr                 chunk.Addr
	depth, parent, place int32
	// lastPlace is the last place that was named in this source, if it isParent.
	lastPlace int32
	isParent  bool
	// opened is set once a parent has been read.
	opened *parent
}

type parent struct {
	data     []byte
	children []chunk.Addr
}

func (s *source) open(format chunk.Format, data []byte) (err error) {
	s.opened = &parent{data: data}
	s.opened.children, err = format.Children(nil, data)
	return err
}

// find sets the address of a source, unless its parent has not been opened.
func (p *plan) find(s *source) (found bool, _ error) {
	if s.depth == 0 {
		return true, nil
	}
	above := p.sources[s.parent].opened
	if above == nil {
		return false, nil
	} else if s.place < 0 || int(s.place) >= len(above.children) {
		return false, codec.ErrMalformed
	}
	s.addr = above.children[s.place]
	return true, nil
}

func (p *plan) parse(patch []byte) error {
	stepsHalf, bytesHalf, err := unseal(patch)
	if err != nil {
		return err
	}
	const usualSteps, mostExpected = 16, 4096
	expected := min(len(stepsHalf)/usualSteps, mostExpected)
	p.items, p.sources = make([]plannedItem, 0, expected), make([]source, 0, expected)
	steps, bytes := codec.NewReader(stepsHalf), codec.NewReader(bytesHalf)
	links, lastLinked := make([]int32, 0, expected), -1
	for own := 0; steps.More(); own++ {
		it := plannedItem{firstSource: int32(len(p.sources))}
		if own == MaxSize/LeastSize || !p.parseSources(steps, bytes) {
			return codec.ErrMalformed
		}
		first, link := len(links), own
		for range steps.Count(1) {
			if link += unzigzag(steps.Uvarint()); link <= own || len(links) == MaxSize/chunk.AddrSize {
				return codec.ErrMalformed
			}
			links, lastLinked = append(links, int32(link)), max(lastLinked, link)
		}
		it.endSource, it.links = int32(len(p.sources)), links[first:]
		stepsSize, bytesSize := steps.Uvarint(), steps.Uvarint()
		it.steps, it.bytes = steps.Take(stepsSize), bytes.Take(bytesSize)
		p.items = append(p.items, it)
	}
	if lastLinked >= len(p.items) {
		return codec.ErrMalformed
	}
	return cmp.Or(steps.Close(), bytes.Close())
}

func (p *plan) parseSources(steps, bytes *codec.Reader) bool {
	count := steps.Count(1)
	if count > MaxSources || len(p.sources)+count > MaxRead/LeastSize {
		return false
	}
	for range count {
		var s source
		if code := steps.Uvarint(); code == 0 {
			bytes.Fill(s.addr[:])
		} else {
			if p.lastParent += unzigzag(code - 1); p.lastParent < 0 || p.lastParent >= len(p.sources) {
				return false
			}
			above := &p.sources[p.lastParent]
			above.isParent, above.lastPlace = true, above.lastPlace+int32(unzigzag(steps.Uvarint()))
			s = source{depth: above.depth + 1, parent: int32(p.lastParent), place: above.lastPlace}
		}
		p.sources = append(p.sources, s)
	}
	return true
}

// parentsByDepth lists the sources that others are found in. Those of one round need only those of earlier rounds.
func (p *plan) parentsByDepth() (rounds [][]int32) {
	for i := range p.sources {
		if p.sources[i].isParent {
			rounds = addToRound(rounds, p.sources[i].depth, i)
		}
	}
	return rounds
}

// itemsByHeight lists the items. Those of one round link only to those of earlier rounds.
func (p *plan) itemsByHeight() (rounds [][]int32) {
	heights := make([]int32, len(p.items))
	for i := len(p.items) - 1; i >= 0; i-- {
		for _, link := range p.items[i].links {
			heights[i] = max(heights[i], heights[link]+1)
		}
		rounds = addToRound(rounds, heights[i], i)
	}
	return rounds
}

func addToRound(rounds [][]int32, round int32, member int) [][]int32 {
	if int(round) == len(rounds) {
		rounds = append(rounds, nil)
	}
	rounds[round] = append(rounds[round], int32(member))
	return rounds
}

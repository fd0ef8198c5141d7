package patch

import (
	"cmp"
	"math"
	"slices"
	"sync"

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
	// height is above that of each item to which this one links.
	height int32
	// isNamedLeaf says that the list of leaves has the item.
	isNamedLeaf bool
}

type source struct {
	// addr is known from the start at depth 0. Any other source is the child at place of the source numbered parent.
	addr                 chunk.Addr
	depth, parent, place int32
	// asParent is nil unless other sources are found in this one.
	asParent *parent
}

type parent struct {
	// lastPlace is the last place that was named in it. All lie from lowest to highest.
	lastPlace, lowest, highest int32
	// data and children are set once it has been read. children has those in that range.
	once     sync.Once
	data     []byte
	children []chunk.Addr
	err      error
}

func (p *parent) name(place int32) {
	p.lastPlace, p.lowest, p.highest = place, min(p.lowest, place), max(p.highest, place)
}

var childLists = sync.Pool{New: func() any { return new([]chunk.Addr) }}

func (s *source) open(format chunk.Format, data []byte) (err error) {
	p, all := s.asParent, childLists.Get().(*[]chunk.Addr)
	defer childLists.Put(all)
	p.data = data
	if *all, err = format.Children((*all)[:0], data); err != nil {
		return err
	} else if p.lowest < 0 || int(p.highest) >= len(*all) {
		return codec.ErrMalformed
	}
	p.children = slices.Clone((*all)[p.lowest : p.highest+1])
	return nil
}

// find sets the address of a source, unless its parent has not been opened.
func (p *plan) find(s *source) (found bool, _ error) {
	if s.depth == 0 {
		return true, nil
	}
	above := p.sources[s.parent].asParent
	if above.data == nil {
		return false, nil
	} else if above.children == nil {
		return false, codec.ErrMalformed
	}
	s.addr = above.children[s.place-above.lowest]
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
			if above.asParent == nil {
				above.asParent = &parent{lowest: math.MaxInt32}
			}
			above.asParent.name(above.asParent.lastPlace + int32(unzigzag(steps.Uvarint())))
			s = source{depth: above.depth + 1, parent: int32(p.lastParent), place: above.asParent.lastPlace}
		}
		p.sources = append(p.sources, s)
	}
	return true
}

func (p *plan) measureHeights() {
	for i := len(p.items) - 1; i >= 0; i-- {
		it := &p.items[i]
		for _, link := range it.links {
			it.height = max(it.height, p.items[link].height+1)
		}
	}
}

// byHeight sorts items, and cuts them into rounds. Those of one round link only to those of earlier rounds.
func (p *plan) byHeight(items []int32) (rounds [][]int32) {
	slices.SortFunc(items, func(a, b int32) int { return int(cmp.Or(p.items[a].height-p.items[b].height, a-b)) })
	for first, end := 0, 1; first < len(items); end++ {
		if end == len(items) || p.items[items[end]].height != p.items[items[first]].height {
			rounds, first = append(rounds, items[first:end]), end
		}
	}
	return rounds
}

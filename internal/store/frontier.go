package store

import (
	"container/list"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// frontier is the chunks that a crawl has yet to ask for, depth first. That keeps it to the depth of the graph times the
// fan-out of the batches. It may have repeats.
//
// A batch keeps its place while it is under way, and its children go there. So the order hardly depends on which answer
// comes first, and nodes that copy through each other want the same chunks at about the same time.
type frontier struct {
	places list.List
	count  int
}

// place is a run of the frontier. It is open while more may be added to it.
type place struct {
	element *list.Element
	addrs   []chunk.Addr
	open    bool
}

// openFirst returns a new place before the first chunk.
func (f *frontier) openFirst() *place {
	p := &place{open: true}
	for e := f.places.Front(); e != nil; e = e.Next() {
		if len(e.Value.(*place).addrs) > 0 {
			p.element = f.places.InsertBefore(p, e)
			return p
		}
	}
	p.element = f.places.PushBack(p)
	return p
}

// take fills batch up to size with what follows p. It passes no other open place, whose chunks come first.
func (f *frontier) take(p *place, batch []chunk.Addr, size int) []chunk.Addr {
	for e := p.element.Next(); e != nil && len(batch) < size; e = p.element.Next() {
		next := e.Value.(*place)
		count := min(len(next.addrs), size-len(batch))
		batch, next.addrs, f.count = append(batch, next.addrs[:count]...), next.addrs[count:], f.count-count
		if next.open {
			break
		}
		f.dropIfSpent(next)
	}
	return batch
}

func (f *frontier) add(p *place, addrs []chunk.Addr) {
	p.addrs, f.count = append(p.addrs, addrs...), f.count+len(addrs)
}

// addFirst puts addrs before all other chunks.
func (f *frontier) addFirst(addrs []chunk.Addr) {
	p := f.openFirst()
	f.add(p, addrs)
	f.close(p)
}

func (f *frontier) close(p *place) {
	p.open = false
	f.dropIfSpent(p)
}

func (f *frontier) dropIfSpent(p *place) {
	if len(p.addrs) == 0 {
		f.places.Remove(p.element)
	}
}

package transfer

import (
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// flights has the chunks that are on their way here, so that each crosses a link once however many want it.
//
// Loads share a request only if they would send it to the same node. A relay that passes a request on asks its parent,
// so it never waits for a request of its own to another node, which may be the one that is waiting for this answer.
type flights struct {
	mu sync.Mutex
	// Each channel is closed when its request has ended.
	underWay map[passenger]chan struct{}
}

// route is the node that is asked. Copies have a route of their own, so that a query never waits for one.
type route struct {
	address string
	forCopy bool
}

type passenger struct {
	route
	addr chunk.Addr
}

// flight is one load's part in the requests to one node.
type flight struct {
	// own has the indexes that the load must request itself, and others the requests that are bringing the rest.
	own    []int
	others []chan struct{}
	// land says that the load's own request has ended.
	land func()
}

// join registers the chunks of addrs at the wanted indexes.
func (f *flights) join(to route, addrs []chunk.Addr, wanted []int) *flight {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.underWay == nil {
		f.underWay = map[passenger]chan struct{}{}
	}
	joined, ended := &flight{}, make(chan struct{})
	for _, i := range wanted {
		switch other := f.underWay[passenger{to, addrs[i]}]; {
		case other == nil:
			joined.own = append(joined.own, i)
			f.underWay[passenger{to, addrs[i]}] = ended
		case !slices.Contains(joined.others, other):
			joined.others = append(joined.others, other)
		}
	}
	registered := slices.Clone(joined.own)
	joined.land = func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, i := range registered {
			delete(f.underWay, passenger{to, addrs[i]})
		}
		close(ended)
	}
	return joined
}

// carries reports whether a chunk is on its way from a node, for a query.
func (f *flights) carries(address string, addr chunk.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.underWay[passenger{route{address: address}, addr}] != nil
}

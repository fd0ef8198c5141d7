package transfer

import (
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// flights has the chunks that are on their way here, so that each crosses a link once however many want it.
type flights struct {
	mu sync.Mutex
	// underWay has a channel for each, which is closed when its source has answered or was given up.
	underWay map[flight]chan struct{}
}

type flight struct {
	lane
	addr chunk.Addr
}

// lane is what two loads must have in common for one to wait for the other.
type lane struct {
	// source is part of it, since a relay may ask a node that passes the request back up. The relay then asks its
	// parent, and must not wait for the load that caused this.
	source string
	// inBulk keeps a query from waiting for a copy.
	inBulk bool
	// noFurther is set if the source gives only what it has itself.
	noFurther bool
}

func (l *load) laneTo(source string) lane {
	return lane{source: source, inBulk: l.urgency == background, noFurther: l.hops >= maxHops}
}

// join registers the chunks of addrs at the wanted indexes. It returns the indexes that the caller must fetch itself,
// and the channels of the other loads that are fetching the rest. The caller calls unregister when its own fetch has
// ended.
func (f *flights) join(
	on lane, addrs []chunk.Addr, wanted []int,
) (own []int, others []chan struct{}, unregister func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.underWay == nil {
		f.underWay = map[flight]chan struct{}{}
	}
	ended := make(chan struct{})
	for _, i := range wanted {
		switch other := f.underWay[flight{on, addrs[i]}]; {
		case other == nil:
			own, f.underWay[flight{on, addrs[i]}] = append(own, i), ended
		case !slices.Contains(others, other):
			others = append(others, other)
		}
	}
	taken := slices.Clone(own)
	return own, others, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, i := range taken {
			delete(f.underWay, flight{on, addrs[i]})
		}
		close(ended)
	}
}

func (f *flights) carries(on lane, addr chunk.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.underWay[flight{on, addr}] != nil
}

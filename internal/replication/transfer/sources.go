package transfer

import (
	"slices"
	"time"
)

// Ways is what a follower knows of the ways that data takes, besides its sources.
type Ways struct {
	Courier Courier
	// Entrance is the source by which data enters this node's region, if there is just one. See stalls.go.
	Entrance string
	// ShortCut is the node that pushes short shipments in the place of the best source, if any. See watch.go.
	ShortCut string
	// Aloof keeps a replica from using its siblings, and from offering itself to them.
	Aloof bool
	// RoundTrip is roughly the shortest to the best source.
	RoundTrip time.Duration
}

// sources are the nodes that this one takes from, the best first.
type sources struct {
	addresses []string
	Ways
	// replaced is closed when there is a newer list, and redirected only when that has another best source or courier.
	replaced, redirected chan struct{}
}

func newSources(addresses []string, ways Ways) *sources {
	return &sources{addresses: addresses, Ways: ways, replaced: make(chan struct{}), redirected: make(chan struct{})}
}

// best is empty if there is no source.
func (s *sources) best() string {
	if len(s.addresses) == 0 {
		return ""
	}
	return s.addresses[0]
}

// replaceSources is called under the lock steering.
func (x *Exchange) replaceSources(next *sources) {
	old := x.sources.Load()
	if next.best() == old.best() && next.Courier == old.Courier {
		next.redirected = old.redirected
	} else {
		defer close(old.redirected)
	}
	x.sources.Store(next)
	close(old.replaced)
}

// SetSources says where chunks come from, the best first. A follower is sent the first one's shipments unasked.
func (x *Exchange) SetSources(addresses []string) { x.SetWays(addresses, Ways{}) }

// SetWays is SetSources for a follower. It changes both in one step, or else all siblings would for a moment take from a
// far source. That goes for the shipments that are under way too. It returns the former ways.
func (x *Exchange) SetWays(addresses []string, ways Ways) (former Ways) {
	x.steering.Lock()
	defer x.steering.Unlock()
	old := x.sources.Load()
	if ways.Entrance != old.Entrance {
		x.stalls.forgive(ways.Entrance) // or each sibling would go on asking afar, although its relay is back
	}
	if ways != old.Ways || !slices.Equal(addresses, old.addresses) {
		x.replaceSources(newSources(addresses, ways))
	}
	return old.Ways
}

// Sources returns what SetSources was last given.
func (x *Exchange) Sources() []string { return x.sources.Load().addresses }

// SetNearest names the node that this node's own queries ask first, before the sources. Empty means none.
func (x *Exchange) SetNearest(address string) {
	if old := x.nearest.Swap(&address); address != "" && (old == nil || *old != address) {
		x.session(address, urgentService) // so that the first cold read need not wait for a handshake
	}
}

// querySources lists whom a query asks, in order.
func (x *Exchange) querySources() []string {
	sources, nearest := x.sources.Load(), x.nearest.Load()
	addresses := withFirst(sources.Courier.Address, sources.addresses)
	if nearest == nil {
		return addresses
	}
	return withFirst(*nearest, addresses)
}

// withFirst returns a list that begins with an address, unless that is empty.
func withFirst(first string, addresses []string) []string {
	if first == "" {
		return addresses
	}
	others := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == first })
	return append([]string{first}, others...)
}

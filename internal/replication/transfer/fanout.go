package transfer

import (
	"cmp"
	"net"
	"slices"
	"time"
)

const (
	// nodeRate is the bytes a second that a machine is assumed to send. A wrong guess costs a shipment a few hops, or
	// a few copies' time, and only where the two are about equal.
	nodeRate = 125e6
	// hopWork is what a replica adds to a link's delay, by checking a part and passing it on.
	hopWork = 500 * time.Microsecond
	// leastPatience is the shortest time for which a sibling may fall short. A busy machine stalls for less.
	leastPatience = 100 * time.Millisecond
	// maxSources bounds the siblings that a replica is referred to.
	maxSources = 3
)

// widths are the shapes of a fanOut. They are few, so that most shipments reuse the connections of earlier ones.
var widths = []int{1, 2, 6}

// fanOut is the tree along which the replicas of one upstream pass one shipment. The hosts form a tree, and so do the
// replicas of each host, so the shipment enters a host once. A replica keeps its place. It has no I/O or clock.
type fanOut struct {
	// width is how many take from each. A width of one makes a cascade.
	width int
	// patience is how long a replica bears with a sibling that falls short.
	patience time.Duration
	// hosts has the replicas' addresses, in the order in which they came.
	hosts [][]string
}

// newFanOut picks the quickest shape for so many replicas on so many hosts, which are a round trip from their
// upstream. It returns nil if that is for the upstream to send to all.
func newFanOut(size int64, replicas, hosts int, roundTrip time.Duration) *fanOut {
	// Two siblings are at most twice as far from each other as from their upstream.
	hop := roundTrip + hopWork
	sending := func(copies int, size int64) time.Duration {
		return time.Duration(float64(copies) * float64(size) / nodeRate * float64(time.Second))
	}
	cost := func(width int) time.Duration {
		copies := min(width, hosts)
		level := hop + sending(copies, min(size, frameSize))
		return sending(copies, size) + time.Duration(depth(hosts-1, width))*level
	}
	width := slices.MinFunc(widths, func(a, b int) int { return cmp.Compare(cost(a), cost(b)) })
	if cost(width) >= sending(replicas, size) {
		return nil
	}
	return &fanOut{width: width, patience: leastPatience + 8*hop + min(sending(width, size), 3*leastPatience)}
}

// above returns the place from which another takes, or -1 for the top of the tree.
func above(place, width int) int { return place/width - 1 }

func depth(place, width int) (links int) {
	for ; place >= 0; place = above(place, width) {
		links++
	}
	return links
}

// seat gives a replica a place, unless it has one. It returns the siblings on the way from there to the upstream, the
// nearest first.
func (f *fanOut) seat(address string) (sources []string) {
	host := slices.IndexFunc(f.hosts, func(on []string) bool { return hostOf(on[0]) == hostOf(address) })
	if host < 0 {
		host, f.hosts = len(f.hosts), append(f.hosts, nil)
	}
	if !slices.Contains(f.hosts[host], address) {
		f.hosts[host] = append(f.hosts[host], address)
	}
	// The first replica of a host is the top of that host's tree.
	first, others := f.hosts[host][0], f.hosts[host][1:]
	if place := slices.Index(others, address); place >= 0 {
		for place = above(place, f.width); place >= 0; place = above(place, f.width) {
			sources = append(sources, others[place])
		}
		sources = append(sources, first)
	}
	for host = above(host, f.width); host >= 0; host = above(host, f.width) {
		sources = append(sources, f.hosts[host][0])
	}
	return sources[:min(len(sources), maxSources)]
}

func hostOf(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

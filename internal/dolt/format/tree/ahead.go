package tree

import (
	"context"
	"math"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A scan on a node that lacks data prefetches a window of leaves. The window grows as the scan goes on, so short scans
// waste little. It never exceeds what the scan reads in aheadTime, so it does not clog a slow link.
const (
	firstWindow = 4
	// LongWindow is where a scan that is sure to go on may begin.
	LongWindow = 512
	// maxWindow is about twice what a link of 1 Gbit/s and 80 ms holds.
	maxWindow    = 8192
	windowGrowth = 4
	aheadTime    = 600 * time.Millisecond
	paceTime     = 100 * time.Millisecond
	// The whole window is requested again this often, in case some of it was lost, or dropped while the scan paused.
	recheckTime = time.Second
	// Inner nodes are requested this many times as far ahead as the level below, so they are here when that needs them.
	// Their lead is at most half of maxWindow, or the leaves that come meanwhile would push them out of memory.
	innerLead = 6
)

// Ahead prefetches the nodes that a scan is coming to. It is for one goroutine. A nil Ahead does nothing.
type Ahead struct {
	// Outside, if not nil, is true for the keys that lie past the scan's end.
	Outside func(key []byte) bool
	// Least is the smallest window, in leaves.
	Least uint64

	source  Source
	root    *Node
	reverse bool
	// Places count entries in the scan's direction. asked[level] is the place up to which that level was requested.
	start   uint64
	asked   []uint64
	perLeaf uint64
	// The pace is measured from the earlier of two marks, which are at least paceTime apart.
	earlier, later mark
	checked        time.Time
}

type mark struct {
	place uint64
	at    time.Time
}

// ReadAhead returns the prefetcher for a scan from c, which c then uses too. It is nil if this node has all the data.
func (c *Cursor) ReadAhead(reverse bool) *Ahead {
	if _, remote := c.source.Chunks.(chunk.Remote); !remote || len(c.path) == 1 {
		return nil
	}
	if c.ahead == nil || c.ahead.reverse != reverse {
		parent := c.path[len(c.path)-2].node
		c.ahead = &Ahead{
			Least: firstWindow, source: c.source.Lasting(), root: c.path[0].node, reverse: reverse,
			perLeaf: parent.before(parent.count) / uint64(parent.count),
		}
	}
	return c.ahead
}

// Unaided keeps c from reading ahead, for a caller that does so itself.
func (c *Cursor) Unaided() { c.unaided = true }

// Reach says that the scan is about to read the entry at ordinal. It waits only for inner nodes.
func (a *Ahead) Reach(ctx context.Context, ordinal uint64) error {
	if a == nil {
		return nil
	}
	remote := chunk.Cold(a.source.Chunks)
	if remote == nil {
		return nil
	}
	place, total := ordinal, a.root.before(a.root.count)
	if a.reverse {
		place = total - 1 - ordinal
	}
	if a.asked == nil {
		a.start, a.asked = place, make([]uint64, a.root.level)
		a.earlier = mark{place, time.Now()}
		a.later = a.earlier
	}
	if time.Since(a.checked) >= recheckTime {
		clear(a.asked)
		a.checked = time.Now()
	}
	window := a.window(place)
	if a.asked[0] >= min(total, place+window-window/8) {
		return nil
	}
	for level := len(a.asked) - 1; level >= 0; level-- {
		lead := window
		for range level {
			lead = min(lead*innerLead, lead+maxWindow*a.perLeaf/2)
		}
		if from, to := max(a.asked[level], place), min(place+lead, total); from < to {
			addrs, err := a.list(ctx, nil, a.root, 0, uint8(level), from, to)
			if err != nil {
				return err
			}
			remote.Prefetch(addrs)
			a.asked[level] = to
		}
	}
	return nil
}

// window is how many entries past place should be on their way.
func (a *Ahead) window(place uint64) uint64 {
	now := time.Now()
	if now.Sub(a.later.at) >= paceTime {
		a.earlier, a.later = a.later, mark{place, now}
	}
	paced := (place - min(a.earlier.place, place)) * uint64(aheadTime) / uint64(max(now.Sub(a.earlier.at), paceTime))
	grown := (place - min(a.start, place)) * windowGrowth
	return min(max(min(paced, grown), a.Least*a.perLeaf), maxWindow*a.perLeaf)
}

// Stride is how many entries a forward scan may read from ordinal on before it calls Reach again. If it read all that
// was requested, the link would then stand idle for a round trip.
func (a *Ahead) Stride(ordinal uint64) uint64 {
	if a == nil || a.asked == nil {
		return math.MaxUint64
	}
	return (a.asked[0] - min(ordinal, a.asked[0])) / 8
}

// list appends the addresses of the nodes under n, at a level, that hold the places in [from, to). n begins at base.
func (a *Ahead) list(
	ctx context.Context, addrs []chunk.Addr, n *Node, base uint64, level uint8, from, to uint64,
) (_ []chunk.Addr, err error) {
	for step := 0; step < n.count && base < to; step++ {
		i := step
		if a.reverse {
			i = n.count - 1 - step
		}
		first := base
		base += n.under(i)
		if base <= from {
			continue
		}
		// A child has the keys after that of the entry before it, up to its own.
		edge := i - 1
		if a.reverse {
			edge = i
		}
		if a.Outside != nil && edge >= 0 && a.Outside(n.keys.at(edge)) {
			break
		}
		if n.level == level+1 {
			addrs = a.source.appendUncached(addrs, n, i)
			continue
		}
		child, err := a.source.child(ctx, n, i)
		if err == nil {
			addrs, err = a.list(ctx, addrs, child, first, level, from, to)
		}
		if err != nil {
			return nil, err
		}
	}
	return addrs, nil
}

func (s Source) appendUncached(addrs []chunk.Addr, parent *Node, i int) []chunk.Addr {
	if addr := chunk.Addr(parent.values.at(i)); !s.Cache.Holds(addr) {
		return append(addrs, addr)
	}
	return addrs
}

// Clone returns a cursor that moves on its own, and shares c's read-ahead.
func (c *Cursor) Clone() *Cursor {
	clone := &Cursor{source: c.source, ahead: c.ahead, unaided: c.unaided}
	clone.path = append(clone.inline[:0], c.path...)
	clone.leaf = &clone.path[len(clone.path)-1]
	return clone
}

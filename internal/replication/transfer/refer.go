package transfer

import (
	"cmp"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
)

const (
	// nearTrip divides the replicas that share into those of their upstream's region and the others. Each kind has a
	// fanOut of its own, so that a far replica holds up no near one.
	nearTrip = 10 * time.Millisecond
	// unknownSize stands for the size of a shipment whose notice gives none. Such a one is long.
	unknownSize = 1 << 30
	// copyPatience is longer than for a commit, as the parts of a copy are.
	copyPatience = 16 * leastPatience
)

// sibling is what a replica that shares shipments says of itself.
type sibling struct {
	// Address is where the replica serves its siblings, and empty if it does not.
	Address   string
	RoundTrip time.Duration
	// OnSameHost says that its copy crosses no link. It then shares only long shipments.
	OnSameHost bool `cbor:",omitempty"`
}

func (s sibling) shares(notice bundle.Notice) bool {
	return s.Address != "" && (!s.OnSameHost || expectedSize(notice) > maxShort)
}

func expectedSize(notice bundle.Notice) int64 {
	if IsDetached(notice.Reference) {
		return MaxSpan / 2
	}
	return cmp.Or(notice.Size, unknownSize)
}

// isNear allows for a queue in a copy. Replicas ask for that as they start, when they have measured their round trips only
// once, and the first of them have filled the upstream's link.
func (s sibling) isNear(forCopy bool) bool {
	return s.RoundTrip < nearTrip || forCopy && s.RoundTrip < nearTrip+siblingQueue
}

// inOrder is the order in which callers are pushed a shipment, and so get their places. Every shipment has the same.
func inOrder(a, b *shipper) int { return cmp.Compare(a.sibling.Address, b.sibling.Address) }

// refer says from whom a replica should take the shipment. The caller holds the depot's lock.
func (s *Shipment) refer(to sibling) referral {
	if !to.shares(s.Notice) {
		return referral{}
	}
	near := to.isNear(s.IsCopy)
	tree, planned := s.fanOuts[near]
	if !planned {
		tree = s.planFanOut(near)
		s.fanOuts[near] = tree
	}
	if tree == nil {
		return referral{}
	}
	return referral{Sources: tree.seat(to.Address), Patience: tree.patience}
}

func (s *Shipment) planFanOut(near bool) *fanOut {
	var replicas int
	var longest time.Duration
	hosts := map[string]bool{}
	for _, sh := range s.x.depot.watchers {
		if r := sh.sibling; r.shares(s.Notice) && r.isNear(s.IsCopy) == near {
			replicas, longest, hosts[hostOf(r.Address)] = replicas+1, max(longest, r.RoundTrip), true
		}
	}
	if s.IsCopy { // It is a cascade however few there are, since others may yet start and ask for it.
		return &fanOut{width: 1, patience: copyPatience + 8*longest}
	}
	return newFanOut(expectedSize(s.Notice), replicas, len(hosts), longest)
}

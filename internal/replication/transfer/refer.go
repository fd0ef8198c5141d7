package transfer

import (
	"cmp"
	"time"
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

// sibling is what an upstream knows of a replica that shares shipments. The depot's lock guards it.
type sibling struct {
	// address is where the replica serves its siblings, and empty if it does not.
	address   string
	roundTrip time.Duration
}

func (s sibling) isNear() bool { return s.roundTrip < nearTrip }

// inOrder is the order in which callers are pushed a shipment, and so get their places. Every shipment has the same.
func inOrder(a, b *shipper) int { return cmp.Compare(a.sibling.address, b.sibling.address) }

// refer says from whom a replica should take the shipment. The caller holds the depot's lock.
func (s *Shipment) refer(to sibling) referral {
	if to.address == "" {
		return referral{}
	}
	tree, planned := s.fanOuts[to.isNear()]
	if !planned {
		tree = s.planFanOut(to.isNear())
		s.fanOuts[to.isNear()] = tree
	}
	if tree == nil {
		return referral{}
	}
	return referral{Sources: tree.seat(to.address), Patience: tree.patience}
}

func (s *Shipment) planFanOut(near bool) *fanOut {
	var replicas int
	var longest time.Duration
	hosts := map[string]bool{}
	for _, sh := range s.x.depot.watchers {
		if r := sh.sibling; r.address != "" && r.isNear() == near {
			replicas, longest, hosts[hostOf(r.address)] = replicas+1, max(longest, r.roundTrip), true
		}
	}
	if s.IsCopy { // It is a cascade however few there are, since others may yet start and ask for it.
		return &fanOut{width: 1, patience: copyPatience + 8*longest}
	}
	return newFanOut(cmp.Or(s.Size, unknownSize), replicas, len(hosts), longest)
}

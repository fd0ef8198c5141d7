package protocol

import (
	"cmp"
	"hash/fnv"
	"time"
)

// locality is what a follower knows of where the others are. It tells near from far, and puts the distributors in an order
// on which siblings agree. near.go says why.
type locality struct {
	self    string
	isRelay bool
	// home is the first listed upstream, or nil.
	home *upstream
	// distributors is the latest list from the leader.
	distributors []Distributor
}

// homeName is the same for all siblings, even if some have never reached their home.
func (l *locality) homeName() string {
	if l.home == nil {
		return ""
	}
	for _, distributor := range l.distributors {
		if distributor.Address == l.home.address {
			return cmp.Or(l.home.name, distributor.Name)
		}
	}
	return cmp.Or(l.home.name, l.home.address)
}

// isFar reports whether u may be in another region. A link that has not been measured counts as far.
func (l *locality) isFar(u *upstream) bool { return u != l.home && l.isBeyondHome(u.shortestTrip) }

func (l *locality) isBeyondHome(roundTrip time.Duration) bool {
	return !l.isRelay && l.home != nil && !closeTo(cmp.Or(roundTrip, unmeasured), l.home.shortestTrip)
}

func (l *locality) isBorrowedFromAfar(parent *upstream) bool {
	return parent != nil && !parent.listed() && l.isFar(parent)
}

// isMeetingPlace reports whether the siblings prefer u to the far parent that this node has borrowed. It keeps in touch
// with those, or else siblings that a fault had scattered would each keep their own parent, and their own copy.
func (l *locality) isMeetingPlace(u, parent *upstream) bool {
	return l.isBorrowedFromAfar(parent) && l.compareDiscovered(u, parent, parent) < 0
}

// compareDiscovered orders two distributors that the node does not list. Chunks and proofs come from the parent, so
// nearness counts most. Of the near ones, those that get changes first are better.
func (l *locality) compareDiscovered(a, b, parent *upstream) int {
	if a.listed() || b.listed() {
		return 0
	}
	if l.isFar(a) && l.isFar(b) {
		return l.compareFar(a, b)
	}
	return cmp.Or(
		l.compareRoles(a, b),
		falseFirst(l.isFar(a), l.isFar(b)),
		falseFirst(!closeTo(a.roundTrip(), b.roundTrip()), !closeTo(b.roundTrip(), a.roundTrip())),
		falseFirst(!closeTo(a.delay(), b.delay()), !closeTo(b.delay(), a.delay())),
		falseFirst(a != parent, b != parent),
		compareLots(l.self, a, b),
	)
}

// compareFar gives all siblings the same order, so it heeds only a difference that no queue on the link would cause.
func (l *locality) compareFar(a, b *upstream) int {
	isFurther := func(u, than *upstream) bool { return than.shortestTrip > 0 && u.shortestTrip > 2*than.shortestTrip }
	return cmp.Or(l.compareRoles(a, b), falseFirst(isFurther(a, b), isFurther(b, a)), compareLots(l.homeName(), a, b))
}

// compareRoles has a replica prefer any relay to a voter, so that the voters' load does not grow with the replicas.
func (l *locality) compareRoles(a, b *upstream) int {
	return falseFirst(!l.isRelay && a.found.isVoter, !l.isRelay && b.found.isVoter)
}

// compareLots orders equally good distributors differently for each drawer, so that the followers spread out.
func compareLots(drawer string, a, b *upstream) int {
	return cmp.Compare(lot(drawer, a.name), lot(drawer, b.name))
}

func lot(drawer, distributor string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(drawer + "\x00" + distributor))
	// FNV leaves the last byte in the low bits, so they are mixed upwards.
	const golden = 0x9e3779b97f4a7c15
	sum := hash.Sum64() * golden
	return (sum ^ sum>>32) * golden
}

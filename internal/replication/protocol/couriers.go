package protocol

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A courier is a replica that takes a far upstream's records for its siblings too. The upstream chooses it, signs each
// record that it sends there, and refers the siblings to it. They keep their own links to the upstream for all else. So a
// courier is only another path for the upstream's bytes, and can pass on the true ones or none.
//
// This file has the upstream's side, and referral.go the sibling's.

const (
	// courierSilence is how long a courier may say nothing before no sibling is referred to it. Its probes come sooner.
	courierSilence = 2 * probeInterval
	// leastTerm is how long a courier stays one, so that the siblings which were referred to it get somewhere.
	leastTerm = time.Second
	// refusalLasts is how long a replica is not referred to a courier that has failed it, and maxRefusals bounds those.
	refusalLasts = time.Minute
	maxRefusals  = 16
	// A courier that is over levelWithin entries behind the head is catching up.
	levelWithin = 16
	// maxNameSize has room for any name or address.
	maxNameSize = 300
)

// Sharing goes with a subscription, and lets the upstream send the entries by way of a sibling.
type Sharing struct {
	// Home is the same for all siblings.
	Home string
	// Near says that the upstream is in the replica's own region. See nearcouriers.go.
	Near bool `cbor:",omitempty"`
	// Address is where they can reach this replica. Without one it cannot be their courier.
	Address string  `cbor:",omitempty"`
	Refuses Refusal `cbor:",omitzero"`
	// Lacking says that it is empty, or keeps only a part. It is then no courier for those that have the data.
	Lacking bool `cbor:",omitempty"`
}

// Refusal names a courier that has just failed a replica.
type Refusal struct {
	Address string
	// ForDelay says that it was only late. The region's link may be the cause, so the refusal ends with the courier's term.
	ForDelay bool `cbor:",omitempty"`
}

// Referral tells a replica from which sibling to take the records that it has subscribed to.
type Referral struct {
	Address string
	// Key verifies the upstream's signatures.
	Key [32]byte
	// Lacking is that of the courier's Sharing.
	Lacking bool `cbor:",omitempty"`
}

// Couriers are those of one upstream. All its Downstreams share them, and may do so concurrently.
type Couriers struct {
	key [32]byte

	mu sync.Mutex
	// families has the couriers of each family of siblings, in order of precedence. There is one for each kind of
	// subscription, and more only while some siblings refuse it, or are too far behind it.
	families map[family][]*courier
	// refusedAt says when a sibling last refused each courier, by address.
	refusedAt map[string]time.Duration
}

// family is the siblings of one home behind a far link, or else all that are near.
type family struct {
	home string
	near bool
}

// NewCouriers takes the public key for the signatures of the upstream's records.
func NewCouriers(key [32]byte) *Couriers {
	return &Couriers{key: key, families: map[family][]*courier{}, refusedAt: map[string]time.Duration{}}
}

type courier struct {
	address string
	wants   Entries
	lacking bool
	// suspect says that it was refused shortly before this term.
	suspect bool
	// carries says that its records are signed. They need not be while it is near, and has too few siblings to share.
	carries bool
	// It has been sent the signed records in (from, sent], and has reported those up to has.
	from, sent, has reflog.Position
	since, heardAt  time.Duration
	retired         bool
	// takers counts the siblings that are referred to it, and critics those of them that would do better in its place.
	takers, critics int
	// ownDelay is the one that it has last reported.
	ownDelay  time.Duration
	suspicion suspicion
	probation probation
}

// byPrecedence puts first the courier that most siblings are content with. One that they have all left then takes from
// its successor, so refusals replace a courier and do not add to them.
func byPrecedence(a, b *courier) int {
	return cmp.Or(falseFirst(a.lacking, b.lacking), falseFirst(a.suspect, b.suspect), cmp.Compare(b.takers, a.takers))
}

// refusal is a Refusal as its upstream remembers it.
type refusal struct {
	until time.Duration
	// during is the term with which it ends, or nil.
	during *courier
}

func (r refusal) isOver(now time.Duration) bool {
	return now >= r.until || r.during != nil && r.during.retired
}

// seat is the place of one subscription among its siblings. The lock of the Couriers guards the couriers in it.
type seat struct {
	*Couriers
	sharing Sharing
	// At most one is set: own while the replica is a courier, and referredTo while it takes from one.
	own, referredTo *courier
	refused         map[string]refusal
	// ownDelay is the one that the replica has last reported. isCritic says that it counts among those of referredTo.
	ownDelay time.Duration
	isCritic bool
}

// take begins a new subscription, which is not shared if sharing is nil.
func (s *seat) take(now time.Duration, sharing *Sharing) {
	last := s.referredTo
	s.leave()
	if sharing == nil {
		return
	}
	s.sharing = *sharing
	if s.refused == nil {
		s.refused = map[string]refusal{}
	}
	if last != nil && last.address == sharing.Refuses.Address {
		s.mu.Lock()
		s.noteRefused(now, last.address)
		s.mu.Unlock()
	}
	lasts := refusalLasts
	if !sharing.Refuses.ForDelay {
		last = nil
	} else if sharing.Near {
		lasts = nearRefusalLasts
	}
	if sharing.Refuses.Address != "" && len(s.refused) < maxRefusals {
		s.refused[sharing.Refuses.Address] = refusal{until: now + lasts, during: last}
	}
}

// noteRefused is called under the lock.
func (c *Couriers) noteRefused(now time.Duration, address string) {
	maps.DeleteFunc(c.refusedAt, func(_ string, at time.Duration) bool { return now-at >= refusalLasts })
	c.refusedAt[address] = now
}

func (s *seat) isSuspect(now time.Duration) bool {
	at, refused := s.refusedAt[s.sharing.Address]
	return refused && now-at < refusalLasts
}

// supplants reports whether the replica should be the courier in the place of a suspect one that has just begun.
func (s *seat) supplants(now time.Duration, c *courier) bool {
	return c.suspect && now-c.since < leastTerm && s.sharing.Address != "" && !s.sharing.Lacking && !s.isSuspect(now)
}

func (s *seat) isShared() bool { return s.sharing.Home != "" }

func (s *seat) isFar() bool { return s.isShared() && !s.sharing.Near }

func (s *seat) family() family {
	if s.sharing.Near {
		return family{near: true}
	}
	return family{home: s.sharing.Home}
}

func (s *seat) leave() {
	if s.isShared() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.retire()
		if s.referredTo != nil {
			s.criticise(false)
			s.referredTo.takers--
		}
		s.sharing, s.referredTo = Sharing{}, nil
	}
}

func (s *seat) retire() {
	if s.own == nil {
		return
	}
	family := s.family()
	s.families[family] = slices.DeleteFunc(s.families[family], func(c *courier) bool { return c == s.own })
	if len(s.families[family]) == 0 {
		delete(s.families, family)
	}
	s.own.retired, s.own = true, nil
}

// update may refer the replica to a courier, or make it one. It reports whether the replica's records need signatures.
func (s *seat) update(now, heardAt time.Duration, wants Entries, cursor reflog.Position) (carries bool) {
	if !s.isShared() || wants == NoEntries {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.referredTo != nil {
		s.judgeCourier(now)
		return false
	}
	if s.own != nil {
		s.own.sent, s.own.heardAt = cursor, heardAt
	}
	maps.DeleteFunc(s.refused, func(_ string, r refusal) bool { return r.isOver(now) })
	var next *courier
	switch {
	case s.own != nil && now-s.own.since < leastTerm:
	case s.sharing.Near:
		next = s.nearCourier(now, cursor)
	default:
		next = s.farCourier(now, wants, cursor)
	}
	if next != nil {
		s.retire()
		s.referredTo = next
		next.takers++
	} else if s.own == nil && s.sharing.Address != "" {
		s.own = &courier{
			address: s.sharing.Address, wants: wants, lacking: s.sharing.Lacking, suspect: s.isSuspect(now),
			from: cursor, sent: cursor, since: now, heardAt: heardAt, ownDelay: s.ownDelay,
		}
		s.families[s.family()] = append(s.families[s.family()], s.own)
	}
	if s.own == nil {
		return false
	}
	if !s.own.carries {
		s.own.from = cursor
	}
	s.own.carries = !s.sharing.Near || s.own.takers > 0 || members(s.families[s.family()]) > leastCouriers
	return s.own.carries
}

// farCourier returns the first courier that has what follows the cursor, and that the replica should prefer to being one.
func (s *seat) farCourier(now time.Duration, wants Entries, cursor reflog.Position) *courier {
	family, precedes := s.families[s.family()], true
	slices.SortStableFunc(family, byPrecedence)
	for _, c := range family {
		precedes = precedes && c != s.own
		suits := c.wants == wants && s.mayUse(now, c) && (!c.lacking || s.sharing.Lacking) && !s.supplants(now, c)
		if suits && c.from <= cursor && (precedes && cursor <= c.sent+MaxEarly || cursor+MaxEarly < c.sent) {
			return c
		}
	}
	return nil
}

func (s *seat) mayUse(now time.Duration, c *courier) bool {
	_, refused := s.refused[c.address]
	// One replica alone does not pass over a far courier that has takers, since that would add a copy.
	isSlow := c.probation.lasts(now) || s.outdoes(c) && (s.sharing.Near || c.takers == 0)
	return !refused && now-c.heardAt < courierSilence && !isSlow
}

// outdoes reports whether the replica would be a clearly quicker courier than c.
func (s *seat) outdoes(c *courier) bool {
	return s.sharing.Address != "" && (c.lacking || !s.sharing.Lacking) && owndelay.IsWorthADetour(c.ownDelay, s.ownDelay, 0)
}

// judgeCourier puts the replica's courier on probation if a quarter of its takers outdo it. They then all move together, and
// it takes from its successor, so no copy is added.
func (s *seat) judgeCourier(now time.Duration) {
	c := s.referredTo
	s.criticise(s.outdoes(c))
	if c.suspicion.note(now, 4*c.critics >= c.takers) {
		c.probation.begin(now, true)
		c.suspect = true
		s.noteRefused(now, c.address)
	}
}

func (s *seat) criticise(isCritic bool) {
	if s.isCritic {
		s.referredTo.critics--
	}
	if s.isCritic = isCritic; isCritic {
		s.referredTo.critics++
	}
}

// noteReported takes the report of a replica, which may be a courier.
func (s *seat) noteReported(report *Report) {
	if s.ownDelay = report.Status.OwnDelay; s.own != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.own.has, s.own.ownDelay = report.Shown.Position, s.ownDelay
	}
}

// courierHas is the position of the replica's courier, or zero.
func (s *seat) courierHas() reflog.Position {
	if s.referredTo == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.referredTo.has
}

// referral returns the replica's courier, if any, and whether that has retired or is on probation.
func (s *seat) referral(now time.Duration) (to Referral, retired bool) {
	if s.referredTo == nil {
		return to, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.referredTo
	return Referral{Address: c.address, Key: s.key, Lacking: c.lacking}, c.retired || c.probation.lasts(now)
}

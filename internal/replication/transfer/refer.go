package transfer

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	referInterval = 20 * time.Millisecond
	// A replica with maxStrikes takes no part in chains, until it has had none for strikeMemory.
	maxStrikes   = 3
	strikeMemory = time.Minute
)

// sibling is what an upstream knows of a replica that shares shipments with other replicas. The depot's lock guards it.
type sibling struct {
	// address is where the replica listens, and empty if it does not share.
	address string
	// since gives the replica its place in new chains. The order is stable, so they reuse the connections of earlier
	// ones.
	since time.Time
	// strikes counts the times that the replica was at either end of a slow link.
	strikes  int
	struckAt time.Time
}

func (s *sibling) goLast() { s.since = time.Now() }

func (s *sibling) strike() {
	if time.Since(s.struckAt) >= strikeMemory {
		s.strikes = 0
	}
	s.strikes, s.struckAt = s.strikes+1, time.Now()
	s.goLast()
}

func (s *sibling) isOut() bool {
	return s.strikes >= maxStrikes && time.Since(s.struckAt) < strikeMemory
}

// referrer keeps the chain of one shipment, and tells its members from whom to take.
type referrer struct {
	*Shipment
	chain chain
	// seats has the members by their connections.
	seats map[*shipper]seat
}

type seat struct {
	*member
	delivery *delivery
}

// startReferring starts the shipment's referrer, unless that is running. It is called under the depot's lock, whenever
// the shipment is to go to a replica that shares.
func (s *Shipment) startReferring() {
	if s.referring {
		return
	}
	s.referring = true
	r := &referrer{Shipment: s, seats: map[*shipper]seat{}}
	s.x.spawn(func() {
		_, _ = s.spool.await(s.life, 0) // it may wait behind hundreds of others. The first step sees if it has ended.
		for began := time.Now(); r.step(time.Since(began)) && parallel.Sleep(s.life, referInterval); {
		}
	})
}

// step updates the chain and sends the referrals. It returns false once the chain is of no more use, and has then
// referred all members back to this node.
func (r *referrer) step(now time.Duration) bool {
	r.x.depot.mu.Lock()
	defer r.x.depot.mu.Unlock()
	r.seatNewcomers()
	extent := r.spool.extent()
	for _, sh := range inOrder(r.seats) {
		s := r.seats[sh]
		if _, connected := r.x.depot.watchers[sh]; !connected || !sh.observe(s, extent) {
			r.chain.remove(s.member)
			delete(r.seats, sh)
		}
	}
	r.referring = r.chain.update(now, extent)
	for _, sh := range inOrder(r.seats) {
		s := r.seats[sh]
		var to referral
		if s.source != nil && r.referring {
			to = referral{Address: s.source.address, Hops: len(r.seats)}
		}
		sh.refer(s.delivery, to)
	}
	return r.referring
}

func (r *referrer) seatNewcomers() {
	newcomers := map[*shipper]*delivery{}
	for sh := range r.x.depot.watchers {
		if _, seated := r.seats[sh]; !seated && sh.sibling.address != "" {
			sh.mu.Lock()
			if d := sh.sending[r.ID]; d != nil {
				newcomers[sh] = d
			}
			sh.mu.Unlock()
		}
	}
	earlier := func(a, b *shipper) int { return a.sibling.since.Compare(b.sibling.since) }
	for _, sh := range slices.SortedStableFunc(slices.Values(inOrder(newcomers)), earlier) {
		sh.mu.Lock()
		r.seats[sh] = seat{r.chain.add(&sh.sibling, headway{moved: sh.moved}), newcomers[sh]}
		sh.mu.Unlock()
	}
}

// observe brings a member up to date. It returns false if the replica neither has nor wants the shipment.
func (sh *shipper) observe(s seat, now extent) bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	d := s.delivery
	s.headway = headway{
		offset: d.offset, moved: sh.moved, detoured: d.detoured, complete: now.ended && d.offset >= now.size,
	}
	s.refused, d.refused = d.refused, false
	return s.address != "" && (s.complete || sh.sending[d.ID] == d)
}

// refer queues a referral, unless the caller already has it. No referral goes before the first part, which has the
// origin's key.
func (sh *shipper) refer(d *delivery, to referral) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if d.referral.Address != to.Address && d.offset > 0 {
		d.referral, d.referralDue = to, true
	}
	if d.referralDue || d.referral.Address != "" && !d.detoured {
		parallel.Wake(sh.more) // the time that the caller gets to switch may also have run out
	}
}

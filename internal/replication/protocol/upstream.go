package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// quietAfter is two missed heartbeats, after which an upstream is no longer sound.
	quietAfter = 2*HeartbeatInterval + TickInterval
	// silentAfter is how long an upstream may say nothing before its route is not believed.
	silentAfter = 4 * HeartbeatInterval
	// lateAfter is the lateness at which a link, or a relay, counts as lagging.
	lateAfter = time.Second
	// Two clocks may drift apart by one part in clockDrift without that being taken for lateness.
	clockDrift = 1000
	// The round trip of a link is measured with each of its first offers, and then once in probeInterval.
	firstProbes   = 4
	probeInterval = 5 * time.Second
	// A relay also probes in between, so that it soon sees a queue gone.
	relayProbeInterval = time.Second
	// unmeasured stands for the round trip of a link that has not answered a probe, so that it ranks last.
	unmeasured = time.Second
)

// upstream is what a follower knows of one link.
type upstream struct {
	address, name string
	// tenure is zero until Tenure is asked.
	tenure uint64
	// failure is why the link was last down, and downAt when it last worked.
	failure status.Problem
	downAt  time.Duration
	// avoided keeps the node from going straight back to a parent that let it down.
	avoided backoff.Backoff
	// found is nil for an upstream that the settings list.
	found *discovered
	// shortestTrip is the least round trip that was ever measured, or zero.
	shortestTrip time.Duration
	connection
	// turnAt is when the node may go back to it, after they were in a loop.
	turnAt    time.Duration
	probation probation
	// noWayRound is the time for which the node bears with its slowness, since the link had no room for a detour.
	noWayRound backoff.Backoff
}

// connection is the part of an upstream that is forgotten when its link goes down.
type connection struct {
	connected bool
	// onOwnHost says that the connection crosses no link.
	onOwnHost bool
	offer     Offer
	heardAt   time.Duration
	// unsoundAt is when the upstream was last seen not to be sound.
	unsoundAt time.Duration
	suspicion suspicion
	// fork, if not empty, says how the upstream's history differs from this node's.
	fork string
	// cycle is the last path that the upstream offered, if that ran through this node. listedCycle says that no link in
	// that path was borrowed, so the cycle is in the operator's settings.
	cycle       []string
	listedCycle bool

	// ahead has heads that the upstream offered while this node lacked them, in rising order.
	ahead []sighting
	// advancedAt is when it was last seen to have a later head than before.
	advancedAt time.Duration
	// trailedAt is when it last offered an earlier head than the parent already had.
	trailedAt time.Duration
	// lostAt is when the Lost of its route last changed.
	lostAt time.Duration

	// clockGap is the smallest difference seen between this node's clock and an offer's At. lateness is by how much the
	// last offer's difference exceeded it, and so how long that offer was delayed.
	clockGap, lateness time.Duration
	// measured is the smoothed round trip, or zero.
	measured time.Duration
	// probedAt is the time of the last probe, and fullProbeAt that of the last whose answer may raise measured.
	probedAt, fullProbeAt time.Duration

	subscription subscription
	pickup       pickup
	// carries says that the upstream has answered a subscription to all entries without a referral.
	carries bool
	// receipted says that it has opened its window, and so counts on receipts.
	receipted bool
	// refused is the last courier that failed.
	refused Refusal
}

type sighting struct {
	head reflog.Position
	at   time.Duration
}

// maxSightings bounds those of one upstream. Beyond it every second one is dropped.
const maxSightings = 64

func (u *upstream) listed() bool { return u.found == nil }

func (u *upstream) heard() bool { return u.offer.Sequence != 0 }

func (u *upstream) roundTrip() time.Duration {
	if u.measured == 0 {
		return unmeasured
	}
	return u.measured
}

// delay estimates how long a small entry takes from a voter to this node, by way of u.
func (u *upstream) delay() time.Duration { return u.offer.Route.Delay + u.roundTrip()/2 }

// overdue is how late the next offer is at least. u may be nil.
func (u *upstream) overdue(now time.Duration) time.Duration {
	if u == nil || !u.heard() {
		return 0
	}
	return now - u.offer.At - u.clockGap - HeartbeatInterval
}

// routed reports whether the leader can be reached through u. A path through this node does not count,
// so no request goes round a cycle, and a ring that is cut off has no route at all.
func (u *upstream) routed(now time.Duration) bool {
	return len(u.offer.Route.Path) > 0 && u.cycle == nil && now-u.heardAt < silentAfter
}

// hear records an offer that arrived while this node was at position.
func (u *upstream) hear(now time.Duration, offer Offer, self string, position reflog.Position) {
	u.measure(now, offer)
	if offer.Route.Distributors == nil {
		offer.Route.Distributors = u.offer.Route.Distributors
	}
	if offer.Route.Lost != u.offer.Route.Lost {
		u.lostAt = now
	}
	if offer.Head.Position > u.offer.Head.Position {
		u.advancedAt = now
		u.sight(sighting{offer.Head.Position, now}, position)
	}
	// An empty path leaves the cycle on record: a ring that is cut off is still a ring.
	if at := slices.Index(offer.Route.Path, self); at >= 0 {
		u.cycle, u.listedCycle = offer.Route.Path[at:], !offer.Route.Borrowed
	} else if len(offer.Route.Path) > 0 {
		u.cycle, u.listedCycle = nil, false
	}
	u.offer, u.heardAt = offer, now
}

// sight notes a new head, and forgets those that the node has reached.
func (u *upstream) sight(latest sighting, position reflog.Position) {
	thins, kept := len(u.ahead) >= maxSightings, u.ahead[:0]
	for i, s := range append(u.ahead, latest) {
		if s.head > position && (!thins || i%2 == 0) {
			kept = append(kept, s)
		}
	}
	u.ahead = kept
}

// measure takes the link's round trip and lateness from an offer.
func (u *upstream) measure(now time.Duration, offer Offer) {
	gap := now - offer.At
	if !u.heard() || offer.At == 0 {
		u.clockGap = gap
	}
	u.clockGap = min(u.clockGap+(offer.At-u.offer.At)/clockDrift, gap)
	if offer.Echo > u.offer.Echo {
		// Queues and lost packets only add to a sample, so a lower one is believed at once and a higher one slowly.
		sample := max(now-offer.Echo-offer.EchoHeld, 1)
		if u.measured == 0 {
			u.measured = sample
		}
		if offer.Echo <= u.fullProbeAt {
			u.measured += u.measured/16 + 100*time.Microsecond
		}
		u.measured = min(sample, u.measured)
		u.shortestTrip = min(cmp.Or(u.shortestTrip, sample), sample)
		// The offer cannot have been delayed by more than the probe's round trip was. Any further gap comes from a
		// clock that stood still or jumped.
		u.clockGap = max(u.clockGap, gap-(sample-u.measured))
	}
	u.lateness = gap - u.clockGap
}

// beginProbe reports whether the offer that was just heard should be answered with a probe, and notes that it is.
func (u *upstream) beginProbe(now time.Duration, isRelay bool) bool {
	switch {
	case u.offer.Sequence <= firstProbes || u.lateness >= lateAfter || now-u.fullProbeAt >= probeInterval:
		u.fullProbeAt = now
	case !isRelay || now-u.probedAt < relayProbeInterval:
		return false
	}
	u.probedAt = now
	return true
}

// waited is how long u has had an entry that this node, at position, still lacks.
func (u *upstream) waited(now time.Duration, position reflog.Position) time.Duration {
	first := slices.IndexFunc(u.ahead, func(s sighting) bool { return s.head > position })
	if first < 0 || u.fork != "" || now-u.heardAt >= silentAfter {
		return 0
	}
	return now - u.ahead[first].at
}

// closeTo reports whether a delay exceeds the best one by too little to matter, or to be measured reliably.
func closeTo(delay, best time.Duration) bool { return delay <= best+best/4+10*time.Millisecond }

// shortestPause is the first for which a follower does without an upstream. It is over soon after the trouble that caused it.
const shortestPause = 4 * time.Second

// pausesUpTo are those for which a follower keeps away from an upstream.
func pausesUpTo(longest time.Duration) backoff.Range {
	return backoff.Range{Shortest: shortestPause, Longest: longest}
}

// falseFirst orders two flags.
func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

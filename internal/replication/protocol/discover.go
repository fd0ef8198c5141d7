package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/status"
)

// With the setting discover, a follower dials distributors that it does not list, a few at a time, and measures them.
// It keeps one for either of two reasons. It takes a short cut, which is an extra feed, if that is quicker than the
// listed upstreams or if it lists too few. And it borrows an upstream as its parent while no listed one is sound.
const (
	// unlinkedAfter is how long a node without a link waits before it borrows. That is time enough to connect after a
	// reset or a start.
	unlinkedAfter = 3 * TickInterval
	// troubledAfter is how long a node waits before it borrows, if its upstream still talks but has no way to the
	// leader. Without this wait, every election would set all followers dialling.
	troubledAfter = 7 * TickInterval
	// votersAfter is how long a replica tries to borrow a relay before it also tries the voters.
	votersAfter = 500 * time.Millisecond
	// maxOnTrial bounds the distributors that are tried at once. Each has trialFor to become a feed or the parent.
	maxOnTrial = 6
	trialFor   = 4 * time.Second
	// answerWithin is how long a replica waits for its first choice among the far distributors.
	answerWithin = 500 * time.Millisecond
	// restFor is the least time before a distributor that was dropped is dialled again, unless as a standby.
	restFor = 4 * time.Second
	// surveyInterval is how often each distributor is measured again. One that was not sound is tried sooner. A relay
	// also repeats its first trials, from secondLookAfter on, since the other end may have been under load.
	surveyInterval  = 20 * time.Minute
	secondLookAfter = time.Minute
)

// Distributor is a voter or a relay, which any follower may use.
type Distributor struct {
	Name, Address string
	Role          status.Role
}

// appraiser says what a node's upstreams are worth to it.
type appraiser interface {
	useOf(u *upstream) use
	isSound(u *upstream) bool
	nearOneServes() bool
	quickestDelay() time.Duration
}

// needs is the state of a node by which discovery goes.
type needs struct {
	now    time.Duration
	parent *parent
	feeds  *feeds
	// wantedFeeds includes the parent.
	wantedFeeds int
	rules       *Rules
	// mayDial is false without the setting, for a node that has stopped for good, and for one that sits out a slow time.
	mayDial            bool
	isEmpty, hasProofs bool
}

// discovery decides to which distributors a node keeps links, besides those that it lists.
type discovery struct {
	*locality
	appraiser appraiser
	// listedSoundAt is when a listed upstream was last sound, and anySoundAt when any was.
	listedSoundAt, anySoundAt time.Duration
	// ledAt is when an upstream last had a way to a leader. returnedAt is when one did after a longOutage, or the node began.
	ledAt, returnedAt time.Duration
	// borrowing says that the listed upstreams have been unsound for too long.
	borrowing bool
	// known has the distributors that were ever dialled, by address.
	known    map[string]*discovered
	standbys standbys
}

// discovered is what a follower knows of a distributor that it does not list. It is kept after the link is closed.
type discovered struct {
	isVoter bool
	// usedAt is when the distributor was last dialled, or last served as a feed, a standby or the parent.
	usedAt time.Duration
	// shortestTrip is that of all its trials, and wasSound describes the last.
	shortestTrip time.Duration
	wasSound     bool
	// leastDelay is the least delay that it has had while it was sound, or zero.
	leastDelay time.Duration
	// strain is that of the parent at the end of the trial that counts.
	strain time.Duration
	// retry ends when the next trial is due.
	retry backoff.Backoff
}

// strain is how long entries take by way of a parent just now. Load on the node or on its line raises it, so it tells under
// what load another link was measured.
func (p *parent) strain(now time.Duration) time.Duration {
	if p.upstream == nil || p.unsoundAt == now {
		return surveyInterval // more than any that is measured
	}
	return p.delay() + p.lateness
}

// wasTriedUnderLoad reports whether the strain has clearly fallen since the trial, which then says nothing.
func (d *discovered) wasTriedUnderLoad(strain time.Duration) bool { return !closeTo(d.strain, strain) }

// endTrial notes the result, and when to try again. Of sound trials in a row the calmest counts, so noise repeats only a few.
func (d *discovered) endTrial(now, strain time.Duration, isSound, byRelay bool) {
	if d.wasTriedUnderLoad(strain) || isSound != d.wasSound {
		d.retry = backoff.Backoff{}
	}
	if !d.wasSound || !isSound || strain < d.strain {
		d.strain = strain
	}
	pauses := pausesUpTo(surveyInterval)
	if d.wasSound = isSound; isSound && byRelay {
		pauses.Shortest = secondLookAfter
	} else if isSound {
		pauses.Shortest = surveyInterval
	}
	d.retry.Begin(now, pauses)
}

func newDiscovery(now time.Duration, where *locality, by appraiser) discovery {
	return discovery{
		locality: where, appraiser: by, listedSoundAt: now, anySoundAt: now, ledAt: now, returnedAt: now, known: map[string]*discovered{},
	}
}

// noteSoundness records which upstreams are sound, and whether the node must borrow.
func (d *discovery) noteSoundness(now time.Duration, upstreams []*upstream) {
	for _, u := range upstreams {
		if u.routed(now) {
			if now-d.ledAt >= longOutage {
				d.returnedAt = now
			}
			d.ledAt = now
		}
		switch {
		case !d.appraiser.isSound(u):
			u.unsoundAt = now
		case u.listed():
			d.listedSoundAt, d.anySoundAt = now, now
		default:
			d.anySoundAt = now
			u.found.leastDelay = min(cmp.Or(u.found.leastDelay, u.delay()), u.delay())
		}
	}
	d.borrowing = d.listedSoundAt < now && now-d.listedSoundAt >= borrowsAfter(now, upstreams)
}

// borrowsAfter is how long the node goes without a sound listed upstream before it borrows. It is zero for an upstream that
// has fallen silent or is on probation, since noticing that has already taken time.
func borrowsAfter(now time.Duration, upstreams []*upstream) time.Duration {
	patience := unlinkedAfter
	for _, u := range upstreams {
		switch {
		case !u.listed() || !u.heard():
		case now-u.heardAt < quietAfter && !u.probation.lasts(now):
			return troubledAfter
		default:
			patience = 0
		}
	}
	return patience
}

// review returns the upstreams without the unlisted ones whose trial has ended unused, and with those that are to be dialled.
func (d *discovery) review(n needs, upstreams []*upstream) []*upstream {
	if !d.isRelay || !n.mayDial || n.wantedFeeds == 1 {
		d.standbys.addresses = nil
	} else if n.now-d.standbys.chosenAt >= TickInterval && n.parent.upstream != nil && !n.isEmpty && n.hasProofs {
		d.standbys.choose(n.now, d, d.appraiser.quickestDelay())
		upstreams = d.dial(n, upstreams, len(d.standbys.addresses), true, d.standbys.has)
	}
	upstreams, onTrial := d.endTrials(n, upstreams)
	if !n.mayDial {
		return upstreams
	}
	before := len(upstreams)
	upstreams = d.scout(n, upstreams, onTrial)
	onTrial += len(upstreams) - before
	room, unsoundFor := maxOnTrial-onTrial, n.now-d.anySoundAt
	switch {
	case d.borrowing && unsoundFor > 0:
		votersToo := d.isRelay || unsoundFor >= borrowsAfter(n.now, upstreams)+votersAfter
		staysNear := d.appraiser.nearOneServes()
		upstreams = d.dial(n, upstreams, room, votersToo, func(u *upstream) bool {
			return !staysNear || u.shortestTrip == 0 || !d.isBeyondHome(u.shortestTrip)
		})
	case n.isEmpty: // it takes no feeds
	case n.wantedFeeds > 1 && n.hasProofs && unsoundFor == 0 && (d.isRelay || d.soundAndListed(upstreams) < n.wantedFeeds):
		tooFew, strain := 1+len(n.feeds.extra) < n.wantedFeeds && onTrial == 0, n.parent.strain(n.now)
		upstreams = d.dial(n, upstreams, room, d.isRelay, func(u *upstream) bool {
			was := u.found
			return n.now >= was.retry.Until() || was.wasTriedUnderLoad(strain) ||
				was.wasSound && tooFew && !d.isBeyondHome(was.shortestTrip)
		})
	}
	if parent := n.parent.upstream; d.isBorrowedFromAfar(parent) {
		upstreams = d.dial(n, upstreams, room, true, func(u *upstream) bool { return d.isMeetingPlace(u, parent) })
	}
	return upstreams
}

func (d *discovery) soundAndListed(upstreams []*upstream) (count int) {
	for _, u := range upstreams {
		if u.listed() && d.appraiser.isSound(u) {
			count++
		}
	}
	return count
}

// endTrials leaves the upstreams of the appraiser as they are, since that looks at them meanwhile.
func (d *discovery) endTrials(n needs, upstreams []*upstream) (kept []*upstream, onTrial int) {
	kept, parent := upstreams, n.parent.upstream
	for _, u := range upstreams {
		switch {
		case u.listed():
		case u == parent || n.feeds.has(u) || d.standbys.has(u) || u.heard() && d.isMeetingPlace(u, parent):
			u.found.usedAt, u.found.wasSound, u.found.retry = n.now, false, backoff.Backoff{} // earlier trials no longer count
		case n.now-u.found.usedAt < trialFor:
			onTrial++
		default:
			// A trial says nothing of an upstream that could not have been a feed, as while this node takes a snapshot.
			isSound := d.appraiser.isSound(u) && d.appraiser.useOf(u) == forEverything
			u.found.endTrial(n.now, n.parent.strain(n.now), isSound, d.isRelay)
			u.found.shortestTrip = u.shortestTrip
			kept = slices.DeleteFunc(slices.Clone(kept), func(other *upstream) bool { return other == u })
		}
	}
	return kept, onTrial
}

// dial adds to the upstreams up to count of the distributors that are due for a trial. Those known to be near come
// first.
func (d *discovery) dial(n needs, upstreams []*upstream, count int, votersToo bool, due func(*upstream) bool) []*upstream {
	var candidates []*upstream
	for _, distributor := range d.distributors {
		found, isVoter := d.known[distributor.Address], distributor.Role == status.Primary
		linked := func(u *upstream) bool { return u.name == distributor.Name || u.address == distributor.Address }
		rests := found != nil && n.now-found.usedAt < trialFor+restFor && !slices.Contains(d.standbys.addresses, distributor.Address)
		if count <= 0 || isVoter && !votersToo || rests ||
			distributor.Name == d.self || n.rules.Forgets(distributor.Name) || slices.ContainsFunc(upstreams, linked) {
			continue
		}
		if found == nil {
			found = &discovered{isVoter: isVoter}
		}
		u := &upstream{
			address: distributor.Address, name: distributor.Name, downAt: n.now, found: found, shortestTrip: found.shortestTrip,
		}
		if due(u) {
			candidates = append(candidates, u)
		}
	}
	slices.SortFunc(candidates, func(a, b *upstream) int {
		if d.isFar(a) && d.isFar(b) {
			return d.compareFar(a, b)
		}
		return cmp.Or(
			d.compareRoles(a, b),
			cmp.Compare(cmp.Or(a.shortestTrip, unmeasured), cmp.Or(b.shortestTrip, unmeasured)),
			compareLots(d.self, a, b),
		)
	})
	for _, u := range candidates[:min(len(candidates), max(count, 0))] {
		u.found.usedAt, d.known[u.address] = n.now, u.found
		upstreams = append(upstreams, u)
	}
	return upstreams
}

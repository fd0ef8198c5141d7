package protocol

import (
	"cmp"
	"hash/fnv"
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

type discovery struct {
	// distributors is the latest list from the leader.
	distributors []Distributor
	// listedSoundAt is when a listed upstream was last sound, and anySoundAt when any was.
	listedSoundAt, anySoundAt time.Duration
	// ledAt is when an upstream last had a way to a leader.
	ledAt time.Duration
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

// Addresses lists the upstreams that the host should keep links to.
func (f *Follower) Addresses() []string {
	addresses := make([]string, len(f.upstreams))
	for i, u := range f.upstreams {
		addresses[i] = u.address
	}
	return addresses
}

func (f *Follower) mayBeParent(u *upstream) bool {
	switch {
	case !u.listed() && !f.discovery.borrowing:
		return false
	case !f.isFar(u):
		return true
	}
	// Siblings must come to the same upstream, and not each to the one that answers it first.
	isAwaited := func(other *upstream) bool {
		return !u.listed() && !other.listed() && !other.heard() && other.failure.Kind == "" &&
			f.now-other.found.usedAt < answerWithin && f.compareDiscovered(other, u) < 0
	}
	return !f.nearOneServes() && !slices.ContainsFunc(f.upstreams, isAwaited)
}

// noteSoundness records which upstreams are sound, and whether the node must borrow.
func (f *Follower) noteSoundness() {
	state := &f.discovery
	for _, u := range f.upstreams {
		if u.routed(f.now) {
			state.ledAt = f.now
		}
		switch {
		case !f.isSound(u):
			u.unsoundAt = f.now
		case u.listed():
			state.listedSoundAt, state.anySoundAt = f.now, f.now
		default:
			state.anySoundAt = f.now
			u.found.leastDelay = min(cmp.Or(u.found.leastDelay, u.delay()), u.delay())
		}
	}
	state.borrowing = state.listedSoundAt < f.now && f.now-state.listedSoundAt >= f.patience()
}

// patience is how long the node goes without a sound listed upstream before it borrows. It is zero for an upstream that
// has fallen silent, since noticing the silence has already taken time.
func (f *Follower) patience() time.Duration {
	patience := unlinkedAfter
	for _, u := range f.upstreams {
		switch {
		case !u.listed() || !u.heard():
		case f.now-u.heardAt < quietAfter:
			return troubledAfter
		default:
			patience = 0
		}
	}
	return patience
}

// discover drops the unlisted upstreams whose trial has ended without their being used, and dials others.
func (f *Follower) discover() {
	standbys, wanted := &f.discovery.standbys, f.wantedFeeds()
	if !f.isRelay() || !f.config.Settings.Discover || wanted == 1 || f.outlived != nil {
		standbys.addresses = nil
	} else if f.now-standbys.chosenAt >= TickInterval && f.parent.upstream != nil && f.position() != 0 && f.freshness.Settled != 0 {
		standbys.choose(f.now, &f.discovery, f.quickestDelay())
		f.dial(len(standbys.addresses), true, standbys.has)
	}
	onTrial, listedSound, strain := 0, 0, f.parent.strain(f.now)
	f.upstreams = slices.DeleteFunc(f.upstreams, func(u *upstream) bool {
		switch {
		case u.listed():
			if f.isSound(u) {
				listedSound++
			}
		case u == f.parent.upstream || f.feeds.has(u) || standbys.has(u) || u.heard() && f.isMeetingPlace(u):
			u.found.usedAt, u.found.wasSound, u.found.retry = f.now, false, backoff.Backoff{} // earlier trials no longer count
		case f.now-u.found.usedAt < trialFor:
			onTrial++
		default:
			// A trial says nothing of an upstream that could not have been a feed, as while this node takes a snapshot.
			u.found.endTrial(f.now, strain, f.isSound(u) && f.useOf(u) == forEverything, f.isRelay())
			u.found.shortestTrip = u.shortestTrip
			return true
		}
		return false
	})
	if !f.config.Settings.Discover || f.outlived != nil {
		return
	}
	unsoundFor := f.now - f.discovery.anySoundAt
	switch {
	case f.discovery.borrowing && unsoundFor > 0:
		votersToo := f.isRelay() || unsoundFor >= f.patience()+votersAfter
		staysNear := f.nearOneServes()
		f.dial(maxOnTrial-onTrial, votersToo, func(u *upstream) bool {
			return !staysNear || u.shortestTrip == 0 || !f.isBeyondHome(u.shortestTrip)
		})
	case f.position() == 0: // an empty node takes no feeds
	case wanted > 1 && f.freshness.Settled != 0 && unsoundFor == 0 && (f.isRelay() || listedSound < wanted):
		tooFew := 1+len(f.feeds.extra) < wanted && onTrial == 0
		f.dial(maxOnTrial-onTrial, f.isRelay(), func(u *upstream) bool {
			d := u.found
			return f.now >= d.retry.Until() || d.wasTriedUnderLoad(strain) || d.wasSound && tooFew && !f.isBeyondHome(d.shortestTrip)
		})
	}
	if f.borrowsFromAfar() {
		f.dial(maxOnTrial-onTrial, true, f.isMeetingPlace)
	}
}

func (f *Follower) borrowsFromAfar() bool {
	p := f.parent.upstream
	return p != nil && !p.listed() && f.isFar(p)
}

// isMeetingPlace reports whether the siblings prefer u to the far parent that this node has borrowed. It keeps in touch
// with those, or else siblings that a fault had scattered would each keep their own parent, and their own copy.
func (f *Follower) isMeetingPlace(u *upstream) bool {
	return f.borrowsFromAfar() && f.compareDiscovered(u, f.parent.upstream) < 0
}

// dial adds to the upstreams up to count of the distributors that are due for a trial. Those known to be near come
// first.
func (f *Follower) dial(count int, votersToo bool, due func(*upstream) bool) {
	self := f.config.Self.Name
	var candidates []*upstream
	for _, distributor := range f.discovery.distributors {
		d, isVoter := f.discovery.known[distributor.Address], distributor.Role == status.Primary
		linked := func(u *upstream) bool { return u.name == distributor.Name || u.address == distributor.Address }
		rests := d != nil && f.now-d.usedAt < trialFor+restFor && !slices.Contains(f.discovery.standbys.addresses, distributor.Address)
		if count <= 0 || isVoter && !votersToo || rests ||
			distributor.Name == self || f.rules.Forgets(distributor.Name) || slices.ContainsFunc(f.upstreams, linked) {
			continue
		}
		if d == nil {
			d = &discovered{isVoter: isVoter}
		}
		u := &upstream{
			address: distributor.Address, name: distributor.Name, downAt: f.now, found: d, shortestTrip: d.shortestTrip,
		}
		if due(u) {
			candidates = append(candidates, u)
		}
	}
	slices.SortFunc(candidates, func(a, b *upstream) int {
		if f.isFar(a) && f.isFar(b) {
			return f.compareFar(a, b)
		}
		return cmp.Or(
			f.compareRoles(a, b),
			cmp.Compare(cmp.Or(a.shortestTrip, unmeasured), cmp.Or(b.shortestTrip, unmeasured)),
			compareLots(f.config.Self.Name, a, b),
		)
	})
	for _, u := range candidates[:min(len(candidates), max(count, 0))] {
		u.found.usedAt, f.discovery.known[u.address] = f.now, u.found
		f.upstreams = append(f.upstreams, u)
	}
}

// compareDiscovered orders two distributors that the node does not list. Chunks and proofs come from the parent, so
// nearness counts most. Of the near ones, those that get changes first are better.
func (f *Follower) compareDiscovered(a, b *upstream) int {
	if a.listed() || b.listed() {
		return 0
	}
	if f.isFar(a) && f.isFar(b) {
		return f.compareFar(a, b)
	}
	return cmp.Or(
		f.compareRoles(a, b),
		falseFirst(f.isFar(a), f.isFar(b)),
		falseFirst(!closeTo(a.roundTrip(), b.roundTrip()), !closeTo(b.roundTrip(), a.roundTrip())),
		falseFirst(!closeTo(a.delay(), b.delay()), !closeTo(b.delay(), a.delay())),
		falseFirst(a != f.parent.upstream, b != f.parent.upstream),
		compareLots(f.config.Self.Name, a, b),
	)
}

// compareFar gives all siblings the same order, so it heeds only a difference that no queue on the link would cause.
func (f *Follower) compareFar(a, b *upstream) int {
	isFurther := func(u, than *upstream) bool { return than.shortestTrip > 0 && u.shortestTrip > 2*than.shortestTrip }
	return cmp.Or(f.compareRoles(a, b), falseFirst(isFurther(a, b), isFurther(b, a)), compareLots(f.homeName(), a, b))
}

// compareRoles has a replica prefer any relay to a voter, so that the voters' load does not grow with the replicas.
func (f *Follower) compareRoles(a, b *upstream) int {
	return falseFirst(!f.isRelay() && a.found.isVoter, !f.isRelay() && b.found.isVoter)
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

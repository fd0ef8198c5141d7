package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Entries apply in order, so on a link that records have filled, every later change would wait for all of them. A
// link therefore carries only a window of each kind of bundle. Beyond that the upstream detaches them: the entry goes
// at once, and the bundle follows as a shipment, which gives way to the log.
const (
	// The window is leastWindow bytes, and as many more as the link has lately delivered within windowTime.
	leastWindow = 256 << 10
	windowTime  = 150 * time.Millisecond
	peakLasts   = 10 * time.Second
	// lateWindow takes the place of leastWindow while entries are late. Beside much bulk, the log may have a tenth of its
	// link, and a full window then takes many seconds.
	lateWindow = 16 << 10
	// maxTiny is the longest bundle that is likely to be of one row.
	maxTiny = 2 << 10
	// A ref floods a link if it has had floodBytes of the small bundles lately.
	floodBytes = leastWindow / 8
	// FloodPause is how long a link rests after it has detached small bundles, so that many make one shipment.
	FloodPause = 100 * time.Millisecond
	// maxDetached bounds the detached bundles that are counted one by one.
	maxDetached = 1024
	// receiptAfter is how many bytes of bundles a follower takes before it sends a Receipt.
	receiptAfter = leastWindow / 4
	// A replica with a round trip under localTrip has no window. If it falls behind the cause is hardly its link, and
	// shipments would give it more work.
	localTrip = 5 * time.Millisecond
	// A node that catches up gets its bundles with their entries, which costs the least. But if after slowCatchUp it needs
	// as long again, the last maxHurried entries go first. It has room to keep so many until their bundles come.
	slowCatchUp = 2 * time.Second
	maxHurried  = 56_000
	// One that subscribes longAbsence entries behind would spend seconds on their chunks, whatever its link. So it gets
	// no bundle until it has been sent the head.
	longAbsence = 8192
)

// Receipt tells an upstream how far its records have come. Each repeats the earlier ones, so any may be lost.
type Receipt struct {
	Received reflog.Position
	// Stored is the position up to which no bundle is awaited.
	Stored reflog.Position
	// Local closes the window that earlier receipts have opened: the link has turned out to be shorter than localTrip.
	Local bool `cbor:",omitempty"`
	// Near says that the link is that short, whether or not it has a window.
	Near bool `cbor:",omitempty"`
	// Late says that entries take over lateAfter to reach the follower.
	Late bool `cbor:",omitempty"`
}

// window is the upstream's account of one link.
type window struct {
	// open says that the follower sends receipts, and entriesFirst that the window applies.
	open, entriesFirst bool
	// shut says that no long bundle goes with its entry. Siblings that catch up would each fill a window on one link.
	shut bool
	// narrow is that of the subscription, until the head has been sent. late begins with that, or with a receipt that says
	// so, and lasts until entries and detached bundles are both on time.
	narrow, late bool
	lateAt       time.Duration
	// returning says that the follower has had a long absence, and has yet to be sent the head.
	returning bool
	// near is that of the latest receipt. rate may be nil.
	near bool
	rate func() float64
	// least is the part of the window that does not depend on the link's rate.
	least int
	// freeAt is when the link last had no backlog, or zero if only receipts tell of one.
	freeAt time.Duration
	// waiting is a head that has yet to be sent, and since when. Its head is zero if all are sent.
	waiting sighting
	// The follower subscribed, or was last sent the head, at since, and its cursor was then at from.
	since  time.Duration
	from   reflog.Position
	flows  [bundleKinds]flow
	lately shares
}

// Each kind of bundle has a window of its own, so that a writer which fills one leaves the others' commits whole.
const (
	longBundles = iota
	// floodingBundles are the small ones of the refs that flood the link.
	floodingBundles
	smallBundles
	tinyBundles
	bundleKinds
)

func (w *window) flowFor(entry *reflog.Entry, size int) *flow {
	switch {
	case size > MaxSmallRecord:
		return &w.flows[longBundles]
	case w.lately.add(entry.Changes[0].Ref, size) >= floodBytes:
		return &w.flows[floodingBundles]
	case size > maxTiny:
		return &w.flows[smallBundles]
	}
	return &w.flows[tinyBundles]
}

// flow counts the bundles of one kind.
type flow struct {
	// attached and detached are those that have no receipt yet, and owed is the sum of their sizes.
	attached, detached []sentBundle
	owed               int
	// delivered has those whose receipts came in the last windowTime, apart from detached ones that were slow.
	// Their sizes have lately had a peak at peakAt.
	delivered []sentBundle
	peak      int
	peakAt    time.Duration
}

type sentBundle struct {
	position            reflog.Position
	size                int
	sentAt, deliveredAt time.Duration
}

// shares has the bytes that each ref has had of about the last window.
type shares struct {
	byRef map[reflog.Ref]int
	added int
}

func (s *shares) add(ref reflog.Ref, size int) (share int) {
	if s.added += size; s.byRef == nil || s.added > leastWindow {
		halved := map[reflog.Ref]int{}
		for ref, share := range s.byRef {
			if share >= floodBytes {
				halved[ref] = share / 2
			}
		}
		s.byRef, s.added = halved, 0
	}
	s.byRef[ref] += size
	return s.byRef[ref]
}

// restart begins a subscription. What an earlier one sent beyond the follower's position is still on the link, and counts.
func (w *window) restart(now time.Duration, after reflog.Position, isSibling, narrow bool) {
	w.settle(now, Receipt{Received: after, Stored: after})
	w.open, w.narrow, w.late = w.open || isSibling || narrow, narrow, narrow
	w.since, w.lateAt, w.from, w.waiting = now, now, after, sighting{}
	w.entriesFirst = w.entriesFirst && slices.ContainsFunc(w.flows[:], func(f flow) bool { return f.owed > 0 })
}

// review decides whether entries go first. They do at once on a narrow line, and for a sibling, whose courier may have the
// bundles already.
func (w *window) review(now time.Duration, sent, head reflog.Position, isSibling bool) {
	if sent >= head {
		w.waiting = sighting{}
	} else if sent >= w.waiting.head {
		w.waiting = sighting{head, now}
	}
	w.shut, w.least = (isSibling || w.narrow) && head > sent+levelWithin, leastWindow
	if w.late || w.narrow && w.shut {
		w.least = lateWindow
	}
	w.returning = sent < head && (w.returning || sent == w.from && head-sent >= longAbsence)
	switch {
	case sent >= head:
		w.entriesFirst, w.narrow, w.since, w.from = true, false, now, sent
	case head-sent > maxHurried:
		w.entriesFirst = false
	case isSibling, w.narrow, w.returning, now-w.since >= slowCatchUp && float64(head-sent)/slowCatchUp.Seconds() > w.pace(now, sent):
		w.entriesFirst = true
	}
}

// pace is the entries a second at which the follower has been catching up.
func (w *window) pace(now time.Duration, sent reflog.Position) float64 {
	return float64(sent-w.from) / (now - w.since).Seconds()
}

func (w *window) take(now time.Duration, r Receipt) {
	w.settle(now, r)
	isOverdue := func(f flow) bool { return len(f.detached) > 0 && now-f.detached[0].sentAt >= lateAfter }
	staysLate := w.late && (now-w.lateAt < slowCatchUp || slices.ContainsFunc(w.flows[:], isOverdue))
	if w.open, w.near, w.late = !r.Local, r.Near, r.Late || staysLate; r.Late {
		w.lateAt = now
	}
}

func (w *window) settle(now time.Duration, r Receipt) {
	for i := range w.flows {
		w.flows[i].take(now, r)
	}
}

func (f *flow) take(now time.Duration, r Receipt) {
	for len(f.attached) > 0 && f.attached[0].position <= r.Received {
		sent := f.attached[0]
		sent.deliveredAt = now
		f.attached, f.delivered, f.owed = f.attached[1:], append(f.delivered, sent), f.owed-sent.size
	}
	for len(f.detached) > 0 && f.detached[0].position <= r.Stored {
		sent := f.detached[0]
		f.detached, f.owed = f.detached[1:], f.owed-sent.size
		// Otherwise a link that is free again would go on detaching, since those bundles are owed for longer.
		if sent.deliveredAt = now; now-sent.sentAt < busyFor {
			f.delivered = append(f.delivered, sent)
		}
	}
}

// hasBacklog reports whether entries wait in the log. A link that buffers little holds too few bytes to fill the window.
func (w *window) hasBacklog(now time.Duration) bool {
	return w.waiting.head != 0 && now-w.waiting.at >= crowdedAfter
}

// keepsUp reports whether the link has lately been free. One that has begun to detach keeps up only because it does.
func (w *window) keepsUp(now time.Duration) bool {
	return w.freeAt != 0 && now-w.freeAt < windowTime && !w.late &&
		!slices.ContainsFunc(w.flows[:], func(f flow) bool { return len(f.detached) > 0 })
}

func (f *flow) isFull(now time.Duration, least int) bool {
	f.delivered = slices.DeleteFunc(f.delivered, func(b sentBundle) bool { return now-b.deliveredAt > windowTime })
	var delivered int
	for _, b := range f.delivered {
		delivered += b.size
	}
	if delivered >= f.peak || now-f.peakAt >= peakLasts {
		f.peak, f.peakAt = delivered, now
	}
	return f.owed >= least+f.peak
}

func (f *flow) count(sent sentBundle, detached bool) {
	f.owed += sent.size
	switch n := len(f.detached); {
	case !detached:
		f.attached = append(f.attached, sent)
	case n < maxDetached:
		f.detached = append(f.detached, sent)
	default:
		f.detached[n-1] = sentBundle{position: sent.position, size: f.detached[n-1].size + sent.size}
	}
}

// NoteFree says that no backlog waits for the link. A receipt that is late, or a burst that is longer than any before, then
// detaches nothing. Only a link that buffers little can tell.
func (d *Downstream) NoteFree(now time.Duration) { d.window.freeAt = now }

// Detaches must be called for each record that is sent with size bytes of chunks inline. It reports whether they are to
// follow as a shipment.
func (d *Downstream) Detaches(now time.Duration, entry *reflog.Entry, size int) bool {
	w := &d.window
	if !w.entriesFirst || d.wants != AllEntries {
		return false
	} else if w.returning || !w.open {
		return w.returning // no window counts these, or the link would go on detaching until they are all in
	}
	kind := w.flowFor(entry, size)
	full := kind.isFull(now, w.least) && !w.keepsUp(now) || w.hasBacklog(now) || w.isTooLong(size) ||
		w.shut && size > MaxSmallRecord
	kind.count(sentBundle{position: entry.Position, size: size, sentAt: now}, full)
	return full
}

// MetDetached says that an entry has come without its bundle. So a link is full, and the extra feeds would bring such
// bundles a second time.
func (f *Follower) MetDetached() {
	f.feeds.behindUntil, f.feeds.detached = f.now+behindAfter, f.position()+1
	f.unreceipted += receiptAfter / 4
}

// Took says that the node has applied an entry with a bundle of size bytes.
func (f *Follower) Took(size int) {
	if f.unreceipted += size; f.unreceipted >= receiptAfter {
		f.sendReceipt()
	}
}

func (f *Follower) sendReceipt() {
	f.unreceipted, f.receiptAt = 0, f.now
	u := f.supplier()
	if u == nil {
		return
	}
	near := u.shortestTrip < localTrip
	local := near && !f.isRelay()
	if local && u.receipted || !local && !u.hasCourier() {
		u.receipted = true
		receipt := Receipt{Received: f.Received(), Stored: f.host.Stored(), Local: local, Near: near, Late: f.isLate()}
		f.host.Send(u.address, Up{Receipt: &receipt})
	}
}

package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Entries apply in order, so on a link that long records have filled, every later change would wait for all of them. A
// link therefore carries only a window of such records. Beyond that the upstream detaches their bundles: the entry goes
// at once, and the bundle follows as a shipment, which gives way to the log.
const (
	// The window is leastWindow bytes, and as many more as the link has delivered in the last windowTime.
	leastWindow = 256 << 10
	windowTime  = 150 * time.Millisecond
	// maxDetached bounds the detached bundles that are counted one by one.
	maxDetached = 1024
	// receiptAfter is how many bytes of long records a follower takes before it sends a Receipt.
	receiptAfter = leastWindow / 4
	// A replica with a round trip under localTrip sends no receipts. If it falls behind the cause is hardly its link, and
	// shipments would give it more work.
	localTrip = 5 * time.Millisecond
	// A node that catches up gets its bundles with their entries, which costs the least. But if after slowCatchUp it needs
	// as long again, the last maxHurried entries go first. It has room to keep so many until their bundles come.
	slowCatchUp = 2 * time.Second
	maxHurried  = 8192
)

// Receipt tells the parent how far its records have come. Each repeats the earlier ones, so any may be lost.
type Receipt struct {
	Shown reflog.Position
	// Stored is the position up to which no bundle is awaited.
	Stored reflog.Position
}

// window is the upstream's account of one link.
type window struct {
	// open says that the follower sends receipts, and entriesFirst that the window applies.
	open, entriesFirst bool
	// The follower subscribed, or was last sent the head, at since, and its cursor was then at from.
	since time.Duration
	from  reflog.Position
	// attached and detached are the long records that have no receipt yet, and owed is the sum of their sizes.
	attached, detached []longRecord
	owed               int
	// delivered has the attached ones whose receipts came in the last windowTime.
	delivered []longRecord
}

type longRecord struct {
	position    reflog.Position
	size        int
	deliveredAt time.Duration
}

// review decides whether entries go first. They do at once for a sibling, whose courier may have the bundles already.
func (w *window) review(now time.Duration, sent, head reflog.Position, isSibling bool) {
	switch {
	case sent >= head:
		w.entriesFirst, w.since, w.from = true, now, sent
	case head-sent > maxHurried:
		w.entriesFirst = false
	case isSibling, now-w.since >= slowCatchUp && float64(head-sent)/slowCatchUp.Seconds() > w.pace(now, sent):
		w.entriesFirst = true
	}
}

// pace is the entries a second at which the follower has been catching up.
func (w *window) pace(now time.Duration, sent reflog.Position) float64 {
	return float64(sent-w.from) / (now - w.since).Seconds()
}

func (w *window) take(now time.Duration, r Receipt) {
	w.open = true
	for len(w.attached) > 0 && w.attached[0].position <= r.Shown {
		record := w.attached[0]
		record.deliveredAt = now
		w.attached, w.delivered, w.owed = w.attached[1:], append(w.delivered, record), w.owed-record.size
	}
	for len(w.detached) > 0 && w.detached[0].position <= r.Stored {
		w.detached, w.owed = w.detached[1:], w.owed-w.detached[0].size
	}
}

// detaches counts a long record as sent, and reports whether it must go without its bundle.
func (w *window) detaches(now time.Duration, record longRecord) bool {
	if !w.open || !w.entriesFirst {
		return false
	}
	w.delivered = slices.DeleteFunc(w.delivered, func(r longRecord) bool { return now-r.deliveredAt > windowTime })
	room := leastWindow - w.owed
	for _, r := range w.delivered {
		room += r.size
	}
	w.owed += record.size
	switch n := len(w.detached); {
	case room > 0:
		w.attached = append(w.attached, record)
	case n < maxDetached:
		w.detached = append(w.detached, record)
	default:
		w.detached[n-1] = longRecord{position: record.position, size: w.detached[n-1].size + record.size}
	}
	return room <= 0
}

// Detaches must be called for each record that is sent, if it has over MaxSmallRecord bytes of chunks inline. It reports
// whether they are to follow as a shipment.
func (d *Downstream) Detaches(now time.Duration, position reflog.Position, size int) bool {
	return d.window.detaches(now, longRecord{position: position, size: size})
}

// Took says that the node has applied an entry with a bundle of size bytes, which may refer to a shipment.
func (f *Follower) Took(size int, refers bool) {
	if size > MaxSmallRecord {
		f.unreceipted += size
	}
	if f.unreceipted < receiptAfter && !refers {
		return
	}
	if receipt := f.receipt(); receipt != nil {
		f.host.Send(f.parent.address, Up{Receipt: receipt})
	}
}

// receipt returns nil if the node sends none.
func (f *Follower) receipt() *Receipt {
	f.unreceipted = 0
	if u := f.parent.upstream; u == nil || !f.isRelay() && u.shortestTrip < localTrip || u.hasCourier() {
		return nil
	}
	return &Receipt{Shown: f.position(), Stored: f.host.Stored()}
}

package bulk

import "time"

const (
	// Bulk may keep a queue of leastTarget at the link's bottleneck, and entries wait that long at each busy hop.
	// A long link varies more by itself, and gets a part of its round trip on top.
	leastTarget    = 5 * time.Millisecond
	tripsPerTarget = 16

	// A window is never below minWindow. It starts at firstRate, or at firstWindow on a short link.
	minWindow   = 4 << 10
	maxWindow   = 256 << 20
	firstWindow = 64 << 10
	firstRate   = 8 << 20

	// A segment takes about segmentTime on the link, so that it is no queue by itself.
	segmentTime = time.Millisecond
	minSegment  = 1 << 10
	maxSegment  = 64 << 10

	// paceSlack lets a sender that has overslept make up for it.
	paceSlack = 2 * time.Millisecond
	// starvedFor is how long the smallest window may fail to end a delay, before that is taken for the link's own.
	starvedFor = time.Second
	// fullBoost lets the window of any link double in a round trip.
	fullBoost = 1 << 10
)

// window decides when a sender may send. It keeps as much in flight as the link holds plus a short queue, which it finds
// from the time that segments take beyond the shortest seen. It has no I/O or clock, and is not safe for concurrent use.
type window struct {
	size float64
	// allowed is the queue that it may keep on the shortest link.
	allowed time.Duration
	// kernelQueue bounds the delay, which would otherwise include the time that TCP takes to repair a loss.
	kernelQueue time.Duration
	// baseTrip is the round trip of the empty link, and zero until it is known. lastTrip is the latest.
	baseTrip, lastTrip time.Duration
	// baseWay is the way to the receiver over the empty link, plus the unknown difference between the two clocks.
	baseWay time.Duration

	sent, acknowledged uint64
	inFlight           []segment
	nextSend           time.Duration
	// heldAt is when the sender last had to wait. A window that holds nobody back learns nothing.
	heldAt time.Duration

	// A round ends when all that was sent at its start is acknowledged.
	roundEnd  uint64
	roundSize float64
	roundCalm bool
	// boost multiplies the growth. It doubles with each round that finds no queue.
	boost float64
	// lateSince and starvedSince are zero unless the delay is over the target, and the window at its smallest too.
	lateSince, starvedSince time.Duration
}

type segment struct {
	end      uint64
	sentAt   time.Duration
	inFlight uint64
	held     bool
}

func newWindow() *window {
	return &window{size: firstWindow, allowed: leastTarget, kernelQueue: time.Hour, roundSize: firstWindow, boost: fullBoost, roundCalm: true}
}

// target is the delay that the window aims at.
func (w *window) target() time.Duration { return w.allowed + w.baseTrip/tripsPerTarget }

// room returns the most that may be sent now. If that is nothing, the sender must wait so long, or if that is zero too,
// for an acknowledgement.
func (w *window) room(now time.Duration) (size int, wait time.Duration) {
	if float64(w.sent-w.acknowledged) >= w.size {
		w.heldAt = now
		return 0, 0
	}
	if now < w.nextSend {
		w.heldAt = now
		return 0, w.nextSend - now
	}
	perSegment := w.size * float64(segmentTime) / float64(max(w.lastTrip, segmentTime))
	return min(max(int(perSegment), minSegment), maxSegment), 0
}

// send spreads the window over a round trip, since a burst of it would be a queue as long as the trip.
func (w *window) send(now time.Duration, size int) {
	w.sent += uint64(size)
	held := w.heldAt != 0 && now-w.heldAt <= max(w.lastTrip, w.target())
	w.inFlight = append(w.inFlight, segment{w.sent, now, w.sent - w.acknowledged, held})
	w.nextSend = max(w.nextSend, now-paceSlack) + time.Duration(float64(w.baseTrip)*float64(size)/w.size)
}

// acknowledge says that the receiver had read total bytes at readAt, by its own clock.
func (w *window) acknowledge(now time.Duration, total uint64, readAt time.Duration) {
	var latest segment
	for len(w.inFlight) > 0 && w.inFlight[0].end <= total {
		latest, w.inFlight = w.inFlight[0], w.inFlight[1:]
	}
	if latest.end == 0 {
		return
	}
	arrived := latest.end - w.acknowledged
	w.acknowledged, w.lastTrip = latest.end, max(now-latest.sentAt, time.Microsecond)
	if w.baseTrip == 0 {
		w.size = max(w.size, firstRate*w.lastTrip.Seconds())
	}
	if w.baseTrip == 0 || w.lastTrip < w.baseTrip {
		w.baseTrip = w.lastTrip
	}
	// Only the queue on the way out is this sender's. The one on the way back is often full, since a node that passes
	// bulk on sends and receives at once. The round trip bounds the result, so clocks that drift do no harm.
	way := readAt - latest.sentAt
	delay := min(max(way-w.baseWay, 0), w.lastTrip-w.baseTrip)
	w.baseWay = way - delay
	delay = min(delay, w.kernelQueue)
	if delay <= w.target() {
		w.lateSince, w.starvedSince = 0, 0
	}
	switch {
	case !latest.held:
	case delay <= w.target():
		growth := w.boost * float64(w.target()-delay) / float64(w.lastTrip)
		w.size = min(w.size+float64(arrived)*min(growth, 1), maxWindow)
	default:
		w.shrink(now, latest, delay)
	}
	w.roundCalm = w.roundCalm && delay <= w.target()/2
	if w.acknowledged >= w.roundEnd {
		if w.roundCalm && latest.held {
			w.boost = min(2*w.boost, fullBoost)
		}
		w.roundEnd, w.roundSize, w.roundCalm = w.sent, w.size, true
	}
}

// shrink sets the window to what would have met the target when a late segment was sent. A delay that is over in a
// moment is more likely a busy processor than a queue.
func (w *window) shrink(now time.Duration, late segment, delay time.Duration) {
	if w.lateSince == 0 {
		w.lateSince = now
	}
	if now-w.lateSince < w.target() {
		return
	}
	fitting := float64(late.inFlight) * float64(w.lastTrip-delay+w.target()) / float64(w.lastTrip)
	w.size, w.boost = max(min(w.size, fitting), w.roundSize/4, minWindow), 1
	switch {
	case late.inFlight > 2*minWindow:
		w.starvedSince = 0
	case w.starvedSince == 0:
		w.starvedSince = now
	case now-w.starvedSince >= starvedFor:
		// The route has grown longer, or the queue is somebody else's.
		w.baseTrip, w.starvedSince = w.lastTrip, 0
	}
}

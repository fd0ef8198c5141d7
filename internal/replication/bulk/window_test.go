package bulk

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// bottleneck is one queue and then a delay, in simulated time, that any number of windows send through.
type bottleneck struct {
	bytesPerSecond float64
	trip           time.Duration
	// queueBack is what the acknowledgements wait behind somebody else's data.
	queueBack      time.Duration
	now, busyUntil time.Duration
	windows        []*window
	acks           []dueAck
}

// clockOffset is how far the receivers' clocks are ahead.
const clockOffset = time.Hour

type dueAck struct {
	at     time.Duration
	window *window
	total  uint64
}

func newBottleneck(megabits float64, trip time.Duration, senders int) *bottleneck {
	b := &bottleneck{bytesPerSecond: megabits * 1e6 / 8, trip: trip, now: time.Millisecond}
	for range senders {
		w := newWindow()
		w.send(b.now, segmentOverhead)
		w.acknowledge(b.now+trip, w.sent, b.now+trip+clockOffset)
		b.windows = append(b.windows, w)
	}
	b.now += trip
	return b
}

// run lets every window send all that it may, and returns the share of the link that was used, and the p99 of its queue.
func (b *bottleneck) run(duration time.Duration) (used float64, queue time.Duration) {
	const step = 100 * time.Microsecond
	var queues []time.Duration
	var busy int
	for end := b.now + duration; b.now < end; b.now += step {
		for ; len(b.acks) > 0 && b.acks[0].at <= b.now; b.acks = b.acks[1:] {
			b.acks[0].window.acknowledge(b.now, b.acks[0].total, b.now-b.queueBack+clockOffset)
		}
		for _, w := range b.windows {
			for size, _ := w.room(b.now); size > 0; size, _ = w.room(b.now) {
				w.send(b.now, size)
				b.busyUntil = max(b.busyUntil, b.now) + time.Duration(float64(size)/b.bytesPerSecond*1e9)
				b.acks = append(b.acks, dueAck{b.busyUntil + b.trip + b.queueBack, w, w.sent})
			}
		}
		if b.busyUntil > b.now {
			busy++
		}
		queues = append(queues, max(0, b.busyUntil-b.now))
	}
	slices.Sort(queues)
	return float64(busy) / float64(len(queues)), queues[len(queues)*99/100]
}

func TestAWindowFillsTheLinkAndNotItsQueue(t *testing.T) {
	for _, megabits := range []float64{10, 100, 1000} {
		for _, trip := range []time.Duration{200 * time.Microsecond, 10 * time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond} {
			for _, senders := range []int{1, 3} {
				name, link := fmt.Sprint(megabits, " Mbit/s, ", trip, ", ", senders), newBottleneck(megabits, trip, senders)
				link.run(time.Second + 40*trip)
				used, queue := link.run(10 * time.Second)
				assert.Greater(t, used, 0.95, name)
				smallest := time.Duration(float64(senders*3*minWindow) / link.bytesPerSecond * 1e9)
				assert.Less(t, queue, 3*link.windows[0].target()+smallest, name)
			}
		}
	}
}

func TestAWindowFollowsALinkThatChanges(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"slower":             func(b *bottleneck) { b.bytesPerSecond /= 10 },
		"faster":             func(b *bottleneck) { b.bytesPerSecond *= 10 },
		"longer":             func(b *bottleneck) { b.trip *= 3 },
		"busy the other way": func(b *bottleneck) { b.queueBack = 50 * time.Millisecond },
		"shorter":            func(b *bottleneck) { b.trip /= 4 },
	} {
		link := newBottleneck(100, 40*time.Millisecond, 1)
		link.run(3 * time.Second)
		change(link)
		link.run(5 * time.Second)
		used, queue := link.run(5 * time.Second)
		assert.Greater(t, used, 0.95, name)
		assert.Less(t, queue, 25*time.Millisecond, name)
	}
}

package bulk

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// bottleneck is one queue and then a delay, in simulated time. Its senders' TCP sends whatever the governors allow.
type bottleneck struct {
	bytesPerSecond float64
	trip           time.Duration
	// foreign is a delay that no sender causes.
	foreign func(elapsed time.Duration) time.Duration

	began, now, busyUntil time.Time
	senders               []*sender
	acks                  []ack
}

type sender struct {
	governor
	trip      time.Duration
	delivered uint64
}

type ack struct {
	sent, due time.Time
	sender    *sender
	bytes     uint64
}

func newBottleneck(megabits float64, trip time.Duration, senders int) *bottleneck {
	b := &bottleneck{bytesPerSecond: megabits * 1e6 / 8, trip: trip, began: time.Unix(1, 0)}
	b.now, b.foreign = b.began, func(time.Duration) time.Duration { return 0 }
	for range senders {
		b.senders = append(b.senders, &sender{governor: governor{queue: leastQueue}, trip: trip})
	}
	return b
}

// run returns the share of the link that was used, and the 99th percentile of the queue.
func (b *bottleneck) run(duration time.Duration) (used float64, queue time.Duration) {
	const capacity = 100 * time.Millisecond
	var queues []time.Duration
	var sent float64
	for end := b.now.Add(duration); b.now.Before(end); b.now = b.now.Add(step) {
		for ; len(b.acks) > 0 && !b.acks[0].due.After(b.now); b.acks = b.acks[1:] {
			a := b.acks[0]
			a.sender.delivered += a.bytes
			a.sender.trip += (a.due.Sub(a.sent) - a.sender.trip) / 4
		}
		queues = append(queues, max(0, b.busyUntil.Sub(b.now)))
		b.busyUntil = b.now.Add(queues[len(queues)-1])
		for _, s := range b.senders {
			limit := s.limit(reading{at: b.now, trip: s.trip, delivered: s.delivered, backlog: true})
			room := b.now.Add(capacity).Sub(b.busyUntil).Seconds() * b.bytesPerSecond / float64(len(b.senders))
			// TCP's own pacing keeps a burst from being much faster than the link.
			bytes := min(limit*step.Seconds(), room, 3*b.bytesPerSecond*step.Seconds())
			due := b.busyUntil.Add(b.trip + b.foreign(b.now.Sub(b.began)))
			b.acks, sent = append(b.acks, ack{b.now, due, s, uint64(bytes)}), sent+bytes
			b.busyUntil = b.busyUntil.Add(time.Duration(bytes / b.bytesPerSecond * 1e9))
		}
	}
	slices.Sort(queues)
	return sent / b.bytesPerSecond / duration.Seconds(), queues[len(queues)*99/100]
}

func TestBulkFillsTheLinkAndNotItsQueue(t *testing.T) {
	for _, megabits := range []float64{10, 100, 1000} {
		for _, milliseconds := range []float64{0.2, 2, 10, 80, 250} {
			for _, senders := range []int{1, 3} {
				trip := time.Duration(milliseconds * float64(time.Millisecond))
				name := fmt.Sprint(megabits, " Mbit/s, ", trip, ", ", senders)
				link := newBottleneck(megabits, trip, senders)
				link.run(time.Second + 40*trip)
				used, queue := link.run(4 * memory)
				assert.Greater(t, used, 0.95, name)
				assert.Less(t, queue, 15*time.Millisecond+3*trip/16, name)
			}
		}
	}
}

func TestBulkFollowsALinkThatChanges(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"slower": func(b *bottleneck) { b.bytesPerSecond /= 10 },
		"faster": func(b *bottleneck) { b.bytesPerSecond *= 10 },
		"longer": func(b *bottleneck) { b.trip *= 3 },
		"busy the other way": func(b *bottleneck) {
			b.foreign = func(time.Duration) time.Duration { return 50 * time.Millisecond }
		},
		"shorter": func(b *bottleneck) { b.trip /= 4 },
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

func TestADelayThatIsNotItsOwnNeverStarvesBulk(t *testing.T) {
	for _, megabits := range []float64{10, 100, 1000} {
		for delay := 5 * time.Millisecond; delay < 200*time.Millisecond; delay += delay / 3 {
			for _, period := range []time.Duration{700 * time.Millisecond, 7 * time.Second, time.Hour} {
				link := newBottleneck(megabits, 80*time.Millisecond, 1)
				link.foreign = func(elapsed time.Duration) time.Duration {
					swing := math.Abs(math.Cos(math.Pi * elapsed.Seconds() / period.Seconds()))
					return time.Duration(float64(delay) * swing)
				}
				link.run(2 * memory)
				used, _ := link.run(4 * memory)
				assert.Greater(t, used, 0.6, "%v Mbit/s, up to %v every %v", megabits, delay, period)
			}
		}
	}
}

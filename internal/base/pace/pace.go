// Package pace makes long background work pause often, so that requests need not queue behind it.
//
// The schedulers step in too late. Go lets a goroutine keep its processor for 10 ms, and does not look at the network
// after runtime.Gosched; Linux lets a thread keep its core for some 3 ms. Only a sleep gives way under both.
package pace

import (
	"iter"
	"time"
)

const (
	// rest is the shortest pause. An idle process sleeps about twice as long.
	rest = 500 * time.Microsecond
	// restPerWork is how much longer a pause is than the work after it. Since a pause that overruns earns more work,
	// the work gets its share of the time on a busy node too.
	restPerWork = 4
	// stepsPerLook spreads the cost of reading the clock.
	stepsPerLook = 8
)

// Pacer lets one goroutine work for a fifth of the time. The zero value starts with a pause, and nil never pauses.
type Pacer struct {
	steps    uint
	resumed  time.Time
	workTime time.Duration
	urgent   func() bool
}

// Unless makes p skip its pauses while urgent returns true, and returns p.
func (p *Pacer) Unless(urgent func() bool) *Pacer {
	if p != nil {
		p.urgent = urgent
	}
	return p
}

// Step may pause. Call it after every few microseconds of work, holding no lock that a request needs.
func (p *Pacer) Step() {
	if p == nil {
		return
	}
	p.steps++
	if p.steps%stepsPerLook != 0 || p.urgent != nil && p.urgent() || time.Since(p.resumed) < p.workTime {
		return
	}
	paused := time.Now()
	time.Sleep(rest)
	p.resumed = time.Now()
	p.workTime = p.resumed.Sub(paused) / restPerWork
}

// Each passes on a sequence, with a Step for each item.
func Each[T any](p *Pacer, sequence iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for item, err := range sequence {
			p.Step()
			if !yield(item, err) {
				return
			}
		}
	}
}

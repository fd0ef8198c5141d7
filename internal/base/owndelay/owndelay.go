// Package owndelay measures how long work waits inside a node. From outside, a slow node looks like a slow link, and the
// two call for opposite cures. journal/one-rule-for-slow-nodes.md has the reasons.
package owndelay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// span is the least time of which only the longest wait counts.
	span = 100 * time.Millisecond
	// spans is how many of those a Meter keeps.
	spans = 5
)

// LeastDetour is the cost of any change of source or of leader.
const LeastDetour = 40 * time.Millisecond

// IsWorthADetour is the one rule for leaving a slow node. usual is the own delay of the others that are concerned, so nobody moves
// if all are starved.
func IsWorthADetour(delay, usual, detour time.Duration) bool {
	return delay-2*usual > max(detour, LeastDetour)
}

// Meter has a node's lasting delay: the median of the longest waits of its latest spans. A stall falls into one span however
// long it is, so it takes three to raise the delay, and three calm spans to lower it again.
//
// It is safe for concurrent use, and its zero value has seen no delay.
type Meter struct {
	delay atomic.Int64

	mu sync.Mutex
	// The present span ends with the first note from endsAt on.
	endsAt, longest time.Duration
	latest          [spans]time.Duration
}

// Delay takes no lock.
func (m *Meter) Delay() time.Duration { return time.Duration(m.delay.Load()) }

// Note counts a wait that has ended at now, and that no other node or link has caused. All notes must read one clock.
func (m *Meter) Note(now, waited time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.longest = max(m.longest, waited); now < m.endsAt {
		return
	}
	copy(m.latest[1:], m.latest[:])
	m.latest[0], m.longest, m.endsAt = m.longest, 0, now+span
	sorted := m.latest
	slices.Sort(sorted[:])
	m.delay.Store(int64(sorted[spans/2]))
}

// Watch notes how late a goroutine wakes, until ctx ends. That covers a process that is stopped, throttled or short of
// cores, and a full run queue. Each wait is understated by up to the interval.
//
// A simulator starves a node by holding its clock still, and letting it leap afterwards.
func (m *Meter) Watch(ctx context.Context, clock func() time.Duration, interval time.Duration) {
	alarm := time.NewTimer(interval)
	defer alarm.Stop()
	for slept := clock(); ; alarm.Reset(interval) {
		select {
		case <-alarm.C:
		case <-ctx.Done():
			return
		}
		now := clock()
		m.Note(now, now-slept-interval)
		slept = now
	}
}

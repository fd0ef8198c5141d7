package faultnet

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	segmentSize = 32 << 10
	// segmentsInFlight bounds what one connection holds in one direction; past it the sender is held back.
	segmentsInFlight = 2048
)

// way is one direction of a link, shared by all its connections.
type way struct {
	flip      atomic.Bool
	delivered atomic.Int64

	mu         sync.Mutex
	conditions Conditions
	// changed is closed, and replaced, when the conditions change.
	changed chan struct{}
	// busyUntil is when a capped link will have sent all that it has been given.
	busyUntil time.Time
}

// segment is one read from a sender. Without data it stands for the sender's close.
type segment struct {
	data []byte
	sent time.Time
}

func (w *way) set(c Conditions) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed != nil {
		close(w.changed)
	}
	w.conditions, w.changed, w.busyUntil = c, make(chan struct{}), time.Time{}
}

// carry copies from one end to the other, and calls hangUp once a close has crossed.
func (w *way) carry(ctx context.Context, hangUp func(), from io.Reader, to io.Writer) {
	inFlight := make(chan segment, segmentsInFlight)
	var reading sync.WaitGroup
	reading.Go(func() { w.read(ctx, from, inFlight) })
	defer reading.Wait()
	defer hangUp()

	for s := range inFlight {
		if !w.await(ctx, s.sent) || s.data == nil {
			return
		}
		if w.flip.CompareAndSwap(true, false) {
			s.data[len(s.data)/2] ^= 0xff
		}
		// A failed write means that this end has gone. The other end learns it from the opposite direction, whose
		// conditions apply to that news.
		n, _ := to.Write(s.data)
		w.delivered.Add(int64(n))
	}
}

func (w *way) read(ctx context.Context, from io.Reader, inFlight chan<- segment) {
	defer close(inFlight)
	buffer := make([]byte, segmentSize)
	for {
		var s segment
		n, _ := io.ReadAtLeast(from, buffer, 1)
		if n > 0 {
			s.data = bytes.Clone(buffer[:n])
			w.pace(ctx, n)
		}
		s.sent = time.Now()
		select {
		case inFlight <- s:
		case <-ctx.Done():
			return
		}
		if n == 0 {
			return
		}
	}
}

// pace takes as long as the link needs to send n bytes.
func (w *way) pace(ctx context.Context, n int) {
	// A sender that oversleeps a little may make up for it, or the link would fall short of its rate.
	const slack = 5 * time.Millisecond
	w.mu.Lock()
	rate, changed := w.conditions.BytesPerSecond, w.changed
	if rate == 0 {
		w.mu.Unlock()
		return
	}
	if earliest := time.Now().Add(-slack); w.busyUntil.Before(earliest) {
		w.busyUntil = earliest
	}
	w.busyUntil = w.busyUntil.Add(time.Duration(n) * time.Second / time.Duration(rate))
	until := w.busyUntil
	w.mu.Unlock()

	select {
	case <-time.After(time.Until(until)):
	case <-changed:
	case <-ctx.Done():
	}
}

// await returns true when something sent at the given time is due to arrive, and false if ctx ends first.
func (w *way) await(ctx context.Context, sent time.Time) bool {
	for ctx.Err() == nil {
		w.mu.Lock()
		conditions, changed := w.conditions, w.changed
		w.mu.Unlock()

		var due <-chan time.Time
		if !conditions.Blackhole {
			wait := time.Until(sent.Add(conditions.Delay))
			if wait <= 0 {
				return true
			}
			due = time.After(wait)
		}
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

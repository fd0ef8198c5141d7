package faultnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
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
	changed    parallel.Signal
	own        *Bottleneck
}

// segment is one read from a sender. Without data it stands for the sender's close.
type segment struct {
	data []byte
	sent time.Time
}

func (w *way) set(c Conditions) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conditions, w.own = c, NewBottleneck(c.BytesPerSecond)
	w.changed.Raise()
}

// carry copies from one end to the other, and calls hangUp once a close has crossed.
func (w *way) carry(ctx context.Context, hangUp func(), from, to net.Conn) {
	w.shrinkBuffer(from)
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
		w.delivered.Add(int64(len(s.data))) // before the receiver can ask
		n, _ := to.Write(s.data)
		w.delivered.Add(int64(n - len(s.data)))
	}
}

func (w *way) read(ctx context.Context, from io.Reader, inFlight chan<- segment) {
	defer close(inFlight)
	buffer := make([]byte, segmentSize)
	for {
		n, _ := io.ReadAtLeast(from, buffer, 1)
		s := segment{sent: time.Now()}
		if n > 0 {
			s.data, s.sent = bytes.Clone(buffer[:n]), w.enqueue(ctx, n)
		}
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

// shrinkBuffer keeps the kernel from adding megabytes of its own to a link's queue.
func (w *way) shrinkBuffer(from net.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if socket, ok := from.(*net.TCPConn); ok && w.conditions.Queue > 0 {
		_ = socket.SetReadBuffer(4 * segmentSize) // fails only if the connection has ended
	}
}

// enqueue waits until the queue has room for n bytes, and returns when they will have passed the slowest cap.
func (w *way) enqueue(ctx context.Context, n int) time.Time {
	w.mu.Lock()
	conditions, changed, own := w.conditions, w.changed.Next(), w.own
	w.mu.Unlock()
	now := time.Now()
	earliest := now
	if conditions.Queue == 0 {
		// A sender that oversleeps a little may make up for it, or the link would fall short of its rate.
		earliest = now.Add(-5 * time.Millisecond)
	}
	sent := now
	for _, bottleneck := range [...]*Bottleneck{own, conditions.Shared[0], conditions.Shared[1]} {
		sent = later(sent, bottleneck.enqueue(earliest, n))
	}
	if wait := sent.Sub(now) - conditions.Queue; wait > 0 {
		select {
		case <-time.After(wait):
		case <-changed:
			return time.Now()
		case <-ctx.Done():
		}
	}
	return later(sent, time.Now())
}

// await returns true when something sent at the given time is due to arrive, and false if ctx ends first.
func (w *way) await(ctx context.Context, sent time.Time) bool {
	for ctx.Err() == nil {
		w.mu.Lock()
		conditions, changed := w.conditions, w.changed.Next()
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

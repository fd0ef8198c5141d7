package parallel

import (
	"context"
	"sync/atomic"
	"time"
)

// Signal wakes all who wait for a change. The zero Signal is ready, and it is safe for concurrent use.
// A waiter takes Next before it looks at the state, or under the state's lock, so that it misses no change.
type Signal struct{ waiting atomic.Pointer[chan struct{}] }

// Next returns a channel that the next Raise closes. Until then, every call returns the same channel.
func (s *Signal) Next() <-chan struct{} {
	for {
		if waiting := s.waiting.Load(); waiting != nil {
			return *waiting
		}
		s.waiting.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Raise announces a change.
func (s *Signal) Raise() {
	if waiting := s.waiting.Swap(nil); waiting != nil {
		close(*waiting)
	}
}

// IsClosed reports, without waiting, whether a channel that only signals has been closed.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Wake puts a token in a channel that has room for one, unless one is there already. It never blocks.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Await waits until a channel that only signals is closed or has a token, or fails with ctx's error.
func Await(ctx context.Context, c <-chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Sleep waits for d, and returns false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// AwaitFor is Await for at most d, and reports whether the signal came.
func AwaitFor(ctx context.Context, c <-chan struct{}, d time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	return Await(ctx, c) == nil
}

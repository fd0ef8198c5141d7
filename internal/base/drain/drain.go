// Package drain tells work that its node is stopping. Work that makes progress may finish, but a wait for another
// machine is cut short: that machine may be lost, and the client is better off asking another node.
package drain

import (
	"context"
	"time"
)

// Grace is how long any one wait may last while the node drains.
const Grace = 2 * time.Second

type key struct{}

// Announce returns a context for a server's work, and a function that says that the drain has begun.
func Announce(ctx context.Context) (work context.Context, begin func()) {
	draining, begin := context.WithCancel(context.Background())
	return context.WithValue(ctx, key{}, draining), begin
}

// WithTimeout is context.WithTimeout for a wait, which also ends once it has lasted for Grace during a drain.
func WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	wait, cancel := context.WithTimeout(ctx, timeout)
	draining, announced := ctx.Value(key{}).(context.Context)
	if !announced {
		return wait, cancel
	}
	unwatch := context.AfterFunc(draining, func() { time.AfterFunc(Grace, cancel) })
	return wait, func() {
		unwatch()
		cancel()
	}
}

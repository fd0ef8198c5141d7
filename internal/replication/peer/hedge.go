package peer

import (
	"context"
	"net"
	"time"
)

// hedgeInterval spaces the attempts to connect to a machine that does not answer. The kernel repeats its own ever more
// rarely, and primaries that come back wait only briefly for their followers.
const hedgeInterval = time.Second

// knockTimeout ends a dial before a second attempt begins, and before the kernel repeats the first.
const knockTimeout = hedgeInterval * 9 / 10

// dialHedged begins another attempt at each tick, and returns the outcome of the first that ends. The earlier ones go on
// meanwhile, since the link may only be late.
func dialHedged(
	ctx context.Context, ticks <-chan time.Time, dial func(context.Context) (net.Conn, error),
) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	for {
		go func() {
			conn, err := dial(ctx)
			select {
			case first <- outcome{conn, err}:
			case <-decided:
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ticks:
		}
	}
}

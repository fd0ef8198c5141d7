package transfer

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// A part is worth handing to another core from leastQueued bytes on. At most queuedParts wait, of longestQueued.
	leastQueued, longestQueued = frameSize / 2, 2 * frameSize
	queuedParts                = 16
)

var partBuffers = sync.Pool{New: func() any { return new([]byte) }}

// partQueue lets a session receive the next parts while another goroutine checks and writes the last. The two take about
// equally long. Only the session's reader calls add and settle, so frames still take effect in order.
type partQueue struct {
	take    func(body []byte) error
	waiting chan *[]byte
	// untaken counts those that wait, and the one that is being taken. emptied is woken when it reaches zero.
	untaken atomic.Int64
	emptied chan struct{}
}

func newPartQueue(take func(body []byte) error) *partQueue {
	return &partQueue{take: take, waiting: make(chan *[]byte, queuedParts), emptied: make(chan struct{}, 1)}
}

// run takes parts until one fails.
func (q *partQueue) run(ctx context.Context) error {
	for {
		select {
		case body := <-q.waiting:
			if err := q.take(*body); err != nil {
				return err
			}
			partBuffers.Put(body)
			if q.untaken.Add(-1) == 0 {
				parallel.Wake(q.emptied)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// add may keep body, and returns a buffer for the next frame.
func (q *partQueue) add(ctx context.Context, body []byte) (spare []byte, _ error) {
	if len(body) > longestQueued || len(body) < leastQueued && q.untaken.Load() == 0 {
		if err := q.settle(ctx); err != nil {
			return nil, err
		}
		return body, q.take(body)
	}
	held := partBuffers.Get().(*[]byte)
	spare, *held = *held, body
	q.untaken.Add(1)
	select {
	case q.waiting <- held:
		return spare, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// settle returns once all parts so far are taken.
func (q *partQueue) settle(ctx context.Context) (err error) {
	for err == nil && q.untaken.Load() > 0 {
		err = parallel.Await(ctx, q.emptied)
	}
	return err
}

package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// maxJoins bounds the joins in one command, which then has under 256 KiB.
const maxJoins = 256

// joinQueue commits the joins that the leader has admitted. Every voter writes the whole roster for such a command, and
// applies no write meanwhile. So the joins that come during one command share the next.
type joinQueue struct {
	seat    *seat
	waiting chan waitingJoin
}

type waitingJoin struct {
	command.Join
	abandoned <-chan struct{}
	answer    chan machine.Joined
}

func newJoinQueue(seat *seat) joinQueue {
	return joinQueue{seat: seat, waiting: make(chan waitingJoin, maxJoins)}
}

func (q joinQueue) commit(ctx context.Context, join protocol.Join) (start uint64, err error) {
	w := waitingJoin{
		Join:      command.Join{Join: join, AtLeast: uint64(max(0, time.Now().UnixMilli()))},
		abandoned: ctx.Done(), answer: make(chan machine.Joined, 1),
	}
	for queue := q.waiting; ctx.Err() == nil && q.seat.life.Err() == nil; {
		select {
		case queue <- w:
			queue = nil
		case joined := <-w.answer:
			return joined.Start, joined.Err
		case <-ctx.Done():
		case <-q.seat.life.Done():
		}
	}
	return 0, fmt.Errorf("%w: %w", repo.ErrUnavailable, cmp.Or(ctx.Err(), errStopping))
}

// order commits first, and those that wait behind it.
func (q joinQueue) order(ctx context.Context, first waitingJoin) {
	batch := []waitingJoin{first}
	for len(batch) < maxJoins && len(q.waiting) > 0 {
		batch = append(batch, <-q.waiting)
	}
	batch = slices.DeleteFunc(batch, func(w waitingJoin) bool { return parallel.IsClosed(w.abandoned) })
	if len(batch) == 0 {
		return
	}
	var order command.Order
	for _, w := range batch {
		order.Joins = append(order.Joins, w.Join)
	}
	outcome := q.seat.order(ctx, order)
	for i, w := range batch {
		if outcome.Err != nil {
			w.answer <- machine.Joined{Err: outcome.Err}
		} else {
			w.answer <- outcome.Joins[i]
		}
	}
}

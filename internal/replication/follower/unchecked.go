package follower

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// maxUncheckedBytes bounds the records of one link that wait for an inquiry.
const maxUncheckedBytes = 16 << 20

// slowInquiry says that an entry was not taken, because the primaries have yet to answer about it.
type slowInquiry struct{ ended <-chan struct{} }

func (slowInquiry) Error() string { return "the primaries are still being asked about an entry" }

var errFailedInquiry = errors.New("the primaries could not be asked about an entry")

// unchecked holds the records of a connection from the first about which the primaries are being asked, so that its offers
// and proofs are read meanwhile, and nothing is sent twice. It belongs to the goroutine that reads the connection.
type unchecked struct {
	arrivals []arrival
	// bytes is their size. While it is over room, the connection waits too.
	bytes, room int
	// awaited is the inquiry about the first, or the pause before another. It may be nil.
	awaited <-chan struct{}
}

// maxRun bounds the records that wait for a later one that has come with them, so that one signature proves all.
const maxRun = 64

func (u *unchecked) add(next arrival) {
	u.arrivals, u.bytes = append(u.arrivals, next), u.bytes+recordSize(next.Record)
}

// receive is Follower.receive, after the records that wait.
func (u *unchecked) receive(ctx context.Context, f *Follower, next arrival) error {
	u.add(next)
	if u.awaited == nil && len(u.arrivals) > 1 && next.Entry.Position > f.store.Head().Position {
		f.authenticity.proveRun(u.arrivals)
	}
	return u.flush(ctx, f)
}

// next is the position after which the records wait, plus one, or zero if none does.
func (u *unchecked) next() reflog.Position {
	if len(u.arrivals) == 0 {
		return 0
	}
	return u.arrivals[0].Entry.After() + 1
}

// flush hands on the records that need not wait any longer.
func (u *unchecked) flush(ctx context.Context, f *Follower) error {
	for len(u.arrivals) > 0 {
		if u.awaited != nil {
			if u.bytes <= u.room && !parallel.IsClosed(u.awaited) {
				return nil
			} else if err := parallel.Await(ctx, u.awaited); err != nil {
				return err
			}
		}
		f.toil.add(f.opts.Clock(), 1)
		err := f.receive(ctx, u.arrivals[0])
		f.toil.add(f.opts.Clock(), -1)
		if errors.Is(err, errFailedInquiry) {
			if u.bytes <= u.room {
				paused := make(chan struct{})
				time.AfterFunc(protocol.HeartbeatInterval, func() { close(paused) })
				u.awaited = paused
				return nil
			}
			err = nil // it is dropped, since a connection that is not read might keep the node from asking again
		}
		slow, waits := errors.AsType[slowInquiry](err)
		if u.awaited = slow.ended; waits {
			continue
		}
		u.bytes -= recordSize(u.arrivals[0].Record)
		u.arrivals[0], u.arrivals = arrival{}, u.arrivals[1:]
		if err != nil {
			return err
		}
	}
	return nil
}

package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// reachedInterval is how often a replica that takes from a sibling tells its upstream how far it has come.
	reachedInterval = 50 * time.Millisecond
	// siblingPatience is how long a sibling may take to connect and answer.
	siblingPatience = time.Second
	// siblingQueue is the queue that a link between siblings may keep, which is longer than on other bulk links.
	// Whenever one link of a chain stands idle the whole chain loses time, while an entry waits in just one of the
	// queues.
	siblingQueue = 25 * time.Millisecond
)

// detour takes a shipment from a sibling, on the referral of the upstream that would otherwise send it.
type detour struct {
	*Shipment
	upstream *session
	// taken is set while the upstream sends nothing.
	taken bool
	// stop stops following the latest referral, and waits until that is done.
	stop func()
}

// follow takes the rest of the shipment from the node that a referral names, in place of the last one.
func (d *detour) follow(to referral) {
	d.stop()
	ctx, cancel := context.WithCancel(d.life)
	done := make(chan struct{})
	d.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		// A failure to tell the upstream ends its session, and with that the detour.
		if to.Address != "" && d.takeFrom(ctx, to) != nil && ctx.Err() == nil {
			_ = d.upstream.send(ctx, kindRefused, appendNumbers(nil, d.ID))
		}
		if d.taken && ctx.Err() == nil && !parallel.IsClosed(d.spool.ended) {
			d.taken = d.ask(ctx, d.upstream) != nil
		}
	}()
}

// takeFrom takes the shipment from a sibling, and returns nil when the spool has ended. The upstream is told to stop
// sending only once the sibling has answered, so a sibling that cannot be reached costs little.
func (d *detour) takeFrom(ctx context.Context, to referral) error {
	if d.x.sources.Load().Aloof {
		return errors.New("this node dials only its upstreams")
	}
	sibling := d.x.session(to.Address, siblingService)
	trip, err := sibling.roundTrip(ctx)
	if err != nil {
		return err
	}
	// A chain of distant siblings is slow. So the node switches only once the shipment has already taken as long as the
	// chain would add.
	if !parallel.Sleep(ctx, time.Duration(to.Hops)*trip/2-time.Since(d.openedAt)) {
		return ctx.Err()
	}
	_, c, leave := sibling.begin(d.ID)
	defer func() {
		sibling.answered(leave)
		if !parallel.IsClosed(d.spool.ended) {
			sibling.post(kindDrop, appendNumbers(nil, d.ID))
		}
	}()
	if err := d.ask(ctx, sibling); err != nil {
		return err
	}
	d.taken = true
	for ticks := time.Tick(reachedInterval); ; {
		if err := d.upstream.send(ctx, kindReached, d.reached()); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-d.spool.ended:
			return nil
		case <-c.frames:
			return errGone
		case <-sibling.life.Done():
			return sibling.failure()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Shipment) reached() []byte { return appendNumbers(nil, s.ID, uint64(s.spool.extent().size)) }

// roundTrip times a request for no chunks. It makes two, since the first may wait for the connection.
func (s *session) roundTrip(ctx context.Context) (trip time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, siblingPatience)
	defer cancel()
	for i := 0; i < 2 && err == nil; i++ {
		began := time.Now()
		err = s.get(ctx, get{}, patienceOf(siblingPatience), func(int, chunk.Packed) error { return nil })
		trip = time.Since(began)
	}
	return trip, err
}

// post queues a frame that may be lost without harm. It drops the frame if the server has stopped reading.
func (s *session) post(kind peer.Kind, body []byte) {
	select {
	case s.outbox <- frame{kind, body}:
	default:
	}
}

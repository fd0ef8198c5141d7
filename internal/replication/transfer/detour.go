package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// siblingQueue is the queue that a link between siblings may keep, which is longer than on other bulk links. Whenever
// one link of a cascade stands idle the whole cascade loses time, while an entry waits in just one of the queues.
const siblingQueue = 25 * time.Millisecond

// looksPerPatience is how often a detour reports to the upstream, and looks for a better source.
const looksPerPatience = 4

// volumesPerTrial spaces the trials in a copy. During each the upstream sends twice, and it may last half a volume.
const volumesPerTrial = 64

var errFellShort = errors.New("the sibling gave too little")

// detour takes a shipment from siblings, on the referral of the upstream that would otherwise send it. It uses the
// first of the referral's sources that is connected and has not let this node down, or else the upstream itself. So
// when a sibling fails, those behind it move up by one place, and the upstream sends one more copy at most.
type detour struct {
	*Shipment
	referral
	upstream *session
	stop     context.CancelFunc
	done     chan struct{}
	// sessions are those with the sources.
	sessions [maxSources]*session
	// A sibling that was always slow never falls short of the usual rate. So a replica that lags passes over its best
	// source once, until trialEnds. If the next is much quicker, the replica gets ahead, and the first then falls short.
	trialEnds time.Time
}

// takeReferral starts a detour, in the place of any earlier one.
func (s *session) takeReferral(ctx context.Context, body []byte) error {
	if s.toSibling || len(body) < idSize {
		return unexpected(s.address, kindRefer)
	}
	to, err := peer.Decode[referral](body[idSize:])
	if err != nil || len(to.Sources) > maxSources || to.Patience < leastPatience {
		return fmt.Errorf("referral: %w", codec.ErrMalformed)
	}
	id := codec.NewReader(body).Uint64()
	shipment := s.x.depot.find(id)
	if shipment == nil {
		return s.send(ctx, kindDrop, appendNumbers(nil, id))
	}
	d := &detour{Shipment: shipment, referral: to, upstream: s, done: make(chan struct{})}
	ctx, d.stop = context.WithCancel(s.life)
	s.x.depot.mu.Lock()
	defer s.x.depot.mu.Unlock()
	earlier := shipment.detour
	shipment.detour = d
	s.x.spawn(func() {
		defer close(d.done)
		defer d.stop()
		if earlier != nil {
			earlier.stop()
			<-earlier.done
		}
		d.run(ctx)
	})
	return nil
}

// endDetour stops following the referral of an upstream that the download has left. That of another goes on, since that one
// would send nothing when it was asked.
func (s *Shipment) endDetour(left *session) {
	s.x.depot.mu.Lock()
	d := s.detour
	s.x.depot.mu.Unlock()
	if d != nil && d.upstream == left {
		d.stop()
		_ = parallel.Await(s.x.life, d.done) // a closed exchange may never have started it
	}
}

func (s *session) takeSize(body *codec.Reader) {
	if shipment := s.x.depot.find(body.Uint64()); shipment != nil && !s.toSibling {
		shipment.upstreamHas.Store(int64(body.Uint64()))
	}
}

func (d *detour) run(ctx context.Context) {
	// A failure to tell the upstream ends its session, and with that ctx.
	for ctx.Err() == nil && !parallel.IsClosed(d.spool.ended) {
		if place := d.best(); place == len(d.Sources) {
			d.takeFromUpstream(ctx)
		} else if err := d.takeFromSibling(ctx, place); err != nil && ctx.Err() == nil {
			d.x.siblings.shun(d.Sources[place])
		}
	}
	if parallel.IsClosed(d.spool.ended) {
		_ = d.upstream.send(ctx, kindDrop, appendNumbers(nil, d.ID))
	}
}

// best returns the place of the first source that will do, or the number of sources. It dials them all, so that the
// next is ready when one fails. One that is not connected by the next look is passed over until it is.
func (d *detour) best() (best int) {
	best = len(d.Sources)
	for place, address := range d.Sources {
		if last := d.sessions[place]; last != nil && last.life.Err() != nil {
			d.x.siblings.shun(address)
			d.sessions[place] = nil
		}
		if d.x.siblings.shuns(address) || place == 0 && time.Now().Before(d.trialEnds) {
			continue
		}
		s := d.x.session(address, siblingService)
		d.sessions[place] = s
		if s.connected.Load() || time.Since(s.dialledAt) < d.Patience/looksPerPatience {
			best = min(best, place)
		}
	}
	return best
}

// takeFromUpstream returns once a sibling will do, or the spool has ended.
func (d *detour) takeFromUpstream(ctx context.Context) {
	rest := d.rest()
	rest.Itself = true
	_ = sendValue(ctx, d.upstream, kindWant, rest)
	for looks := time.Tick(leastPatience / looksPerPatience); d.best() == len(d.Sources); {
		select {
		case <-looks:
		case <-d.spool.ended:
			return
		case <-ctx.Done():
			return
		}
	}
	_ = d.report(ctx)
}

// takeFromSibling returns nil once another source is better, or the spool has ended. Each place has twice the patience
// of the one before, so that stalls further up seldom drive a replica all the way to its upstream.
func (d *detour) takeFromSibling(ctx context.Context, place int) (err error) {
	sibling, patience := d.sessions[place], d.Patience<<place
	_, c, leave := sibling.begin(d.ID)
	defer func() {
		if errors.Is(err, errFellShort) {
			leave() // if it stays silent, its session ends
		} else {
			sibling.answered(leave)
		}
		if now := d.spool.extent(); !now.ended || now.failure != nil {
			sibling.post(kindDrop, appendNumbers(nil, d.ID))
		}
	}()
	if err := d.ask(ctx, sibling); err != nil {
		return err
	}
	paid := d.headway(sibling)
	timed := paid
	for looks := time.Tick(d.Patience / looksPerPatience); ; {
		select {
		case <-looks:
		case <-d.spool.ended:
			return nil
		case <-c.frames:
			return errGone
		case <-sibling.life.Done():
			return sibling.failure()
		case <-ctx.Done():
			return ctx.Err()
		}
		now := d.headway(sibling)
		if now.at.Sub(timed.at) >= d.Patience {
			d.x.siblings.gave(now.news-timed.news, now.at.Sub(timed.at))
			if now.size < timed.upstreamHas && d.trialEnds.IsZero() && d.Volume%volumesPerTrial == 0 {
				d.trialEnds = now.at.Add(d.Patience)
			}
			timed = now
		}
		// Within its patience, the sibling must give its due, or else all that the upstream had at the start.
		if now.news-paid.news >= d.x.siblings.due(patience) || now.size >= paid.upstreamHas {
			paid = now
		} else if now.at.Sub(paid.at) >= patience {
			d.x.siblings.fellShort()
			return errFellShort
		}
		if err := d.report(ctx); err != nil || d.best() != place {
			return err
		}
	}
}

// headway is how far a detour had come at one moment.
type headway struct {
	at time.Time
	// news is that of the sibling's session, since one shipment may wait behind another on a sound link.
	news, size, upstreamHas int64
}

func (d *detour) headway(sibling *session) headway {
	return headway{time.Now(), sibling.news.Load(), d.spool.extent().size, d.upstreamHas.Load()}
}

func (d *detour) report(ctx context.Context) error {
	return d.upstream.send(ctx, kindReached, appendNumbers(nil, d.ID, uint64(d.spool.extent().size)))
}

// post queues a frame that may be lost without harm. It drops the frame if the server has stopped reading.
func (s *session) post(kind peer.Kind, body []byte) {
	select {
	case s.outbox <- frame{kind, body}:
	default:
	}
}

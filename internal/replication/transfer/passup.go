package transfer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
)

// answerFromElsewhere answers for the chunks that the store lacks. It looks among those that are on their way into the
// store, and asks upstream for the rest.
//
// The load never waits for a slow caller, since the node's other loads share its connection and its chunks. A chunk
// that arrives while the caller is a burst behind is put off, and is loaded again later, usually from the cache.
func (c *caller) answerFromElsewhere(ctx context.Context, request get, lacking []int, out *reply) error {
	if request.patient && !c.store.Keeps().Partial {
		c.awaitOwnFill(ctx, request, lacking)
	}
	for count := len(lacking); len(lacking) > 0; count = min(count, len(lacking)) {
		putOff, err := c.passOn(ctx, request, lacking[:count], out)
		if err != nil && !chunk.IsMissing(err) {
			return err
		}
		lacking = append(putOff, lacking[count:]...)
		count -= len(putOff)
	}
	return nil
}

// fillLull outlasts the round trips in which a fill asks for its next copy.
const fillLull = time.Second

// awaitOwnFill waits until this node's own fill has brought the lacking chunks, has ended, or is getting no data. To ask
// upstream meanwhile would take them across the region's link twice.
func (c *caller) awaitOwnFill(ctx context.Context, request get, lacking []int) {
	c.passedUp.Add(1)
	defer c.passedUp.Add(-1)
	until, fedAt := c.store.Head().Position, time.Now()
	for len(lacking) > 0 && c.store.WholeAt() < until && time.Since(fedAt) < fillLull {
		if c.nearby.peek(request.addrs[lacking[0]]) != nil {
			lacking = lacking[1:]
		} else if !parallel.Sleep(ctx, retryInterval) { // to wake for each chunk that comes would cost far more
			return
		} else if slices.ContainsFunc(c.sources.Load().addresses, c.IsArrivingFrom) {
			fedAt = time.Now()
		}
	}
}

// passOn sends chunks as they are loaded, and returns the indexes of those that it put off. That is never all of them.
func (c *caller) passOn(ctx context.Context, request get, indexes []int, out *reply) (putOff []int, err error) {
	type loaded struct {
		index  int
		packed chunk.Packed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan loaded, len(indexes))
	var queuedBytes atomic.Int64
	var loadErr error
	go func() {
		defer close(queue)
		loadErr = c.loadForCaller(ctx, request, indexes, func(index int, packed chunk.Packed) {
			if queuedBytes.Load() >= burstSize {
				putOff = append(putOff, index)
				return
			}
			queuedBytes.Add(int64(len(packed)))
			queue <- loaded{index, bytes.Clone(packed)}
		})
	}()
	for next := range queue {
		if err == nil {
			err = out.addAndSend(next.index, next.packed)
		}
		queuedBytes.Add(-int64(len(next.packed)))
		if err != nil {
			cancel()
		}
	}
	if err != nil {
		return nil, err
	}
	return putOff, loadErr
}

// loadForCaller calls take with those of a request's chunks that can be had.
func (c *caller) loadForCaller(ctx context.Context, request get, indexes []int, take func(int, chunk.Packed)) error {
	l := &load{
		Exchange: c.Exchange, urgency: c.urgency, hops: request.hops + 1, patience: sessionPatience, cached: true,
	}
	l.take = func(at int, _ chunk.Chunk, packed chunk.Packed) error {
		take(indexes[at], packed)
		return nil
	}
	addrs := make([]chunk.Addr, len(indexes))
	for at, i := range indexes {
		addrs[at] = request.addrs[i]
	}
	l.want(addrs)
	defer c.askKeepers(ctx, request, l)
	above, mayAsk := c.above(request.hops)
	l.from = func() []string { return above }
	if mayAsk {
		c.passedUp.Add(1)
		defer c.passedUp.Add(-1)
		if c.urgency == urgent {
			c.awaitNearby(ctx, addrs[0]) // a caller that keeps only a part has not waited itself
		}
		return l.run(ctx)
	}
	err := l.takeNearby()
	if err == nil && request.hops < maxHops && c.peer.Role == status.Replica && c.role() == status.Replica &&
		len(l.lacking()) > 0 {
		return errNoCourier // the chunks may well exist further up
	}
	return err
}

var errNoCourier = errors.New("it is no courier any more")

func (x *Exchange) passesUp() bool { return x.role() == status.Relay || x.couriering().IsSelf }

// above lists whom to ask on the caller's behalf. A relay asks only its parent, and a voter asks the other voters only
// for a follower, so no request comes back to a node that has passed it on. A replica asks only as a
// courier.
func (c *caller) above(hops byte) (addresses []string, mayAsk bool) {
	addresses = c.sources.Load().addresses
	if c.role() == status.Primary {
		return addresses, hops < maxHops && len(addresses) > 0 && c.peer.Role != status.Primary
	}
	return addresses[:min(len(addresses), 1)], hops < maxHops && c.passesUp()
}

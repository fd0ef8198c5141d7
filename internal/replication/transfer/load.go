package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// urgency says who waits for a load.
type urgency int

const (
	// urgent chunks are those that a query waits for.
	urgent urgency = iota
	// ahead chunks are those that a query will want soon. They travel as bulk.
	ahead
	// background chunks are for a copy.
	background
)

func (u urgency) service() peer.Service {
	if u == urgent {
		return urgentService
	}
	return bulkService
}

const (
	// ReadPatience is how long a query waits for another node.
	ReadPatience = 10 * time.Second
	// sharePatience bounds the wait for a chunk that another load is fetching. While routes form a ring, that load
	// could be waiting for this one.
	sharePatience = 30 * time.Second
	retryInterval = 100 * time.Millisecond
)

// load is one attempt to get some chunks, from this node if it has them, and else from each source in turn.
type load struct {
	*Exchange
	urgency urgency
	from    []string
	hops    byte
	// cached puts what comes from other nodes in the cache.
	cached bool
	// take is called once for each chunk, in any order, with its index. It must keep neither form of the chunk.
	take func(index int, c chunk.Chunk, packed chunk.Packed) error

	addrs []chunk.Addr
	taken []bool
	data  []byte
	// boarded, if not nil, is the flight to the first source, which was joined before the load began to run.
	boarded *flight
}

// want sets the chunks to load.
func (l *load) want(addrs []chunk.Addr) { l.addrs, l.taken = addrs, make([]bool, len(addrs)) }

// run loads the chunks that have yet to be taken. It fails with a *chunk.MissingError if a source has answered that a
// chunk cannot be had, and with errOutage if no source has answered.
func (l *load) run(ctx context.Context) error {
	if err := l.takeNearby(); err != nil {
		return err
	}
	return l.fetch(ctx)
}

// fetch asks each source for what those before it did not give.
func (l *load) fetch(ctx context.Context) error {
	failure, answered := errOutage, false
	for _, address := range l.from {
		if !slices.Contains(l.taken, false) {
			break
		}
		if err := l.ask(ctx, address); err == nil {
			answered = true
		} else if errors.Is(err, errOutage) {
			failure = err
		} else {
			return err
		}
	}
	switch first := slices.Index(l.taken, false); {
	case first < 0:
		return nil
	case answered:
		return chunk.Missing(l.addrs[first])
	}
	return failure
}

// ask gets what it can from one source. It does not request a chunk that another load is requesting there, unless that
// load fails to bring it.
func (l *load) ask(ctx context.Context, address string) error {
	flight := l.boarded
	if l.boarded = nil; flight == nil {
		flight = l.board(address)
	}
	err := l.fetchFrom(ctx, address, flight.own)
	flight.land()
	if err != nil || len(flight.others) == 0 {
		return err
	}
	patience := sharePatience
	if l.urgency == urgent {
		patience = hedgeAfter // the other load may be a prefetch, behind much bulk
	}
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, other := range flight.others {
		if parallel.Await(limited, other) != nil && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err := l.takeNearby(); err != nil {
		return err
	}
	return l.fetchFrom(ctx, address, l.lacking())
}

func (l *load) board(address string) *flight {
	return l.flights.join(route{address, l.urgency == background}, l.addrs, l.lacking())
}

// lacking lists the indexes of the chunks that have not been taken.
func (l *load) lacking() (indexes []int) {
	for i, taken := range l.taken {
		if !taken {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (l *load) takeNearby() error {
	for _, i := range l.lacking() {
		if packed := l.nearby.peek(l.addrs[i]); packed != nil {
			if c, err := l.verify(i, packed); err == nil {
				if err := l.hand(i, c, packed); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (l *load) verify(i int, packed chunk.Packed) (c chunk.Chunk, err error) {
	if l.data, err = packed.Unpack(l.data[:cap(l.data)]); err != nil {
		return c, err
	}
	return chunk.Verify(l.opts.Format, l.addrs[i], l.data)
}

func (l *load) hand(i int, c chunk.Chunk, packed chunk.Packed) error {
	l.taken[i] = true
	return l.take(i, c, packed)
}

func (l *load) fetchFrom(ctx context.Context, address string, indexes []int) error {
	indexes = slices.DeleteFunc(indexes, func(i int) bool { return l.taken[i] })
	if len(indexes) == 0 {
		return nil
	}
	request := get{hops: l.hops, addrs: make([]chunk.Addr, len(indexes))}
	for at, i := range indexes {
		request.addrs[at] = l.addrs[i]
	}
	source := l.session(address, l.urgency.service())
	return source.get(ctx, request, sessionPatience, func(at int, packed chunk.Packed) error {
		i := indexes[at]
		if l.taken[i] {
			return nil
		}
		c, err := l.verify(i, packed)
		if err != nil {
			return outage(address, err)
		}
		if l.cached {
			l.opts.Cache.Put(c.Addr, packed)
		}
		return l.hand(i, c, packed)
	})
}

// Read returns a chunk that a view of the store lacks, and says whether it had to come from another node. It waits up
// to ReadPatience for a source, and fails with a *chunk.MissingError if none has the chunk.
func (x *Exchange) Read(ctx context.Context, addr chunk.Addr) (data []byte, remote bool, err error) {
	if arrived := x.nearby.arrivals.get(addr); arrived.packed != nil {
		data, err = arrived.packed.Unpack(nil)
		return data, arrived.remote, err
	}
	if data, err := x.nearby.Get(ctx, addr); err == nil {
		return data, false, nil
	}
	limited, cancel := drain.WithTimeout(ctx, ReadPatience)
	defer cancel()
	l := &load{Exchange: x, urgency: urgent, cached: true}
	l.take = func(_ int, c chunk.Chunk, _ chunk.Packed) error {
		data = c.Data // the load takes no other chunk, so its buffer is not used again
		return nil
	}
	l.want([]chunk.Addr{addr})
	for cause := errOutage; ; {
		l.from = x.querySources()
		remote, err := l.runHedged(limited)
		if errors.Is(err, errOutage) {
			cause = err
		} else if err == nil || limited.Err() == nil {
			return data, remote, err
		}
		if !parallel.Sleep(limited, retryInterval) {
			return nil, true, errors.Join(ctx.Err(), cause)
		}
	}
}

// Fetch asks the nodes at addresses in turn for one chunk, which they must have themselves. It does not verify the
// chunk. It serves as store.Options.Repair, and so works without a store.
func Fetch(
	ctx context.Context, credentials *peer.Credentials, addresses []string, addr chunk.Addr,
) (chunk.Packed, error) {
	x := &Exchange{opts: Options{Credentials: credentials}}
	x.life, x.end = context.WithCancel(ctx)
	x.sources.Store(&sources{addresses: addresses})
	defer x.Close()
	var found chunk.Packed
	var failures []error
	for _, address := range addresses {
		request := get{hops: maxHops, addrs: []chunk.Addr{addr}}
		source := x.session(address, urgentService)
		err := source.get(ctx, request, sessionPatience, func(_ int, packed chunk.Packed) error {
			found = packed
			return nil
		})
		if found != nil {
			return found, nil
		}
		failures = append(failures, err)
	}
	if err := errors.Join(failures...); err != nil || len(addresses) == 0 {
		return nil, errors.Join(err, chunk.Missing(addr))
	}
	return nil, fmt.Errorf("%w: %w", store.ErrNoCopy, chunk.Missing(addr))
}

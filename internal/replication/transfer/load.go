package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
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
	// ReadPatience is how long a query waits for a source.
	ReadPatience = 10 * time.Second
	// firstPatience is the wait after which a query first tries the next source. It doubles with each round.
	firstPatience = time.Second
	retryInterval = 100 * time.Millisecond
)

// load is one attempt to get some chunks, from this node if it has them, and else from each source in turn.
type load struct {
	*Exchange
	urgency urgency
	// from lists the sources as they are now, the best first.
	from func() []string
	hops byte
	// patience is how long a source may be silent, or give nothing while there is another to ask.
	patience time.Duration
	// cached puts what comes from other nodes in the cache.
	cached bool
	// take is called once for each chunk, in any order, with its index. It must keep neither form of the chunk.
	take func(index int, c chunk.Chunk, packed chunk.Packed) error

	addrs []chunk.Addr
	taken []bool
	data  []byte
}

// want sets the chunks to load.
func (l *load) want(addrs []chunk.Addr) { l.addrs, l.taken = addrs, make([]bool, len(addrs)) }

// run loads the chunks that have yet to be taken, asking each source for what those before it did not give. It fails
// with a *chunk.MissingError if a source has answered that a chunk cannot be had, and with errOutage if no source has
// answered, or if one that has stalled may still have the chunk.
func (l *load) run(ctx context.Context) error {
	if err := l.takeNearby(); err != nil {
		return err
	}
	var failure, stalled error
	answered := false
	for _, address := range l.stalls.putLast(l.from(), l.urgency.service()) {
		if !slices.Contains(l.taken, false) {
			break
		}
		switch err := l.share(ctx, address); {
		case err == nil:
			answered = true
		case errors.Is(err, errStalled):
			stalled = err
		case errors.Is(err, errOutage):
			failure = err
		default:
			return err
		}
	}
	switch first := slices.Index(l.taken, false); {
	case first < 0:
		return nil
	case stalled != nil || !answered:
		return cmp.Or(stalled, failure, errOutage)
	case failure != nil:
		return unheardError{chunk.Missing(l.addrs[first]), failure}
	default:
		return chunk.Missing(l.addrs[first])
	}
}

// unheardError is the *chunk.MissingError of a load for which one source did not answer, and so may have the chunk.
type unheardError struct {
	error
	outage error
}

func (e unheardError) Unwrap() error { return e.error }

// share gets the lacking chunks from one source, and leaves to other loads those that they have already asked it for.
func (l *load) share(ctx context.Context, address string) error {
	own, others, unregister := l.flights.join(l.laneTo(address), l.addrs, l.lacking())
	err := l.fetchFrom(ctx, address, own)
	unregister()
	if err != nil || len(others) == 0 {
		return err
	}
	waited := l.awaitOthers(ctx, address, others)
	if err := cmp.Or(l.takeNearby(), waited); err != nil {
		return err
	}
	return l.fetchFrom(ctx, address, l.lacking())
}

// awaitOthers waits for other loads from a source. It fails if that source stalls, which is how a request ends that has
// come back round a ring of relays, and waits for itself.
func (l *load) awaitOthers(ctx context.Context, address string, others []chan struct{}) error {
	source, began := l.session(address, l.urgency.service()), time.Now()
	for len(others) > 0 {
		select {
		case <-others[0]:
			others = others[1:]
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(aliveInterval):
			if l.urgency == urgent && time.Since(began) >= firstPatience {
				return nil // the other load may be a prefetch, behind much bulk
			}
			if l.urgency != urgent && l.givesUp(source, began) {
				return source.stalled()
			}
		}
	}
	return nil
}

// givesUp reports whether a source that has owed a chunk since began has stalled.
func (l *load) givesUp(source *session, began time.Time) bool {
	idle := source.idleSince(began)
	switch {
	case idle < l.patience:
		return false
	case idle >= longestStall:
		return true
	case l.urgency == urgent:
		return len(l.from()) > 1
	}
	return l.stalls.haveOther(l.from(), source.sessionKey)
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
	if len(indexes) == 0 {
		return nil
	}
	request := get{hops: l.hops, addrs: make([]chunk.Addr, len(indexes))}
	request.patient = l.urgency == background && address == l.sources.Load().Entrance && !l.store.Keeps().Partial
	for at, i := range indexes {
		request.addrs[at] = l.addrs[i]
	}
	take := func(at int, packed chunk.Packed) error {
		i := indexes[at]
		if l.taken[i] {
			return nil
		}
		c, err := l.verify(i, packed)
		if err != nil {
			return outage(address, err)
		}
		if l.cached {
			l.opts.Cache.Offer(c.Addr, packed)
		}
		return l.hand(i, c, packed)
	}
	return l.session(address, l.urgency.service()).get(ctx, request, patience{l.patience, l.givesUp}, take)
}

// Read returns a chunk that a view of the store lacks, and says whether it had to come from another node. It waits up
// to ReadPatience for a source, and fails with a *chunk.MissingError if none has the chunk.
func (x *Exchange) Read(ctx context.Context, addr chunk.Addr) (data []byte, remote bool, err error) {
	if arrived := x.nearby.arrivals.get(addr); arrived.packed != nil {
		data, err = arrived.packed.Unpack(nil)
		return data, arrived.claimMiss(), err
	}
	if packed := x.awaitNearby(ctx, addr); packed != nil {
		if data, err := packed.Unpack(nil); err == nil {
			return data, false, nil
		}
	}
	limited, cancel := drain.WithTimeout(ctx, ReadPatience)
	defer cancel()
	l := &load{Exchange: x, urgency: urgent, from: x.querySources, patience: firstPatience, cached: true}
	l.take = func(_ int, c chunk.Chunk, _ chunk.Packed) error {
		data = c.Data // the load takes no other chunk, so its buffer is not used again
		return nil
	}
	l.want([]chunk.Addr{addr})
	patiences := backoff.Range{Shortest: firstPatience, Longest: sessionPatience}
	for cause := errOutage; ; l.patience = patiences.After(l.patience) {
		err := l.run(limited)
		if errors.Is(err, errOutage) {
			cause = err
		} else if err == nil || limited.Err() == nil {
			return data, true, err
		}
		if !parallel.Sleep(limited, retryInterval) {
			return nil, true, errors.Join(ctx.Err(), cause)
		}
	}
}

// Fetch asks the nodes at addresses in turn for one chunk. With passUp, one that lacks it asks its own sources. Fetch
// does not verify the chunk. It serves as store.Options.Repair, and so works without a store.
func Fetch(
	ctx context.Context, credentials *peer.Credentials, addresses []string, addr chunk.Addr, passUp bool,
) (chunk.Packed, error) {
	x := &Exchange{opts: Options{Credentials: credentials}}
	x.life, x.end = context.WithCancel(ctx)
	x.sources.Store(newSources(nil, Ways{}))
	defer x.Close()
	var found chunk.Packed
	var failures []error
	for _, address := range addresses {
		request := get{hops: maxHops, addrs: []chunk.Addr{addr}}
		if passUp {
			request.hops = 0
		}
		source := x.session(address, urgentService)
		err := source.get(ctx, request, patienceOf(sessionPatience), func(_ int, packed chunk.Packed) error {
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

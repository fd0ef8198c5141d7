package transfer

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// hedgeAfter is how long a query waits for one source before it asks the others too.
const hedgeAfter = time.Second

// runHedged is run for the one chunk that a query waits for. It ends as soon as that has come in any way: from a
// source, by a shipment, or from one of the other sources, which it asks after each hedgeAfter. A source may be alive
// and yet wait for ever itself. runHedged reports whether another node had to be asked.
func (l *load) runHedged(ctx context.Context) (remote bool, err error) {
	racing, stop := l.awaited.whenBrought(ctx, l.addrs[0])
	defer stop()
	if err := l.takeNearby(); err != nil || l.taken[0] {
		return false, err
	}
	if l.isBringingTheGap() {
		defer l.awaited.giveWay(racing)()
		if err := l.takeNearby(); err != nil || l.taken[0] {
			return false, err
		}
	}
	began := time.Now()
	hedging := time.AfterFunc(hedgeAfter, func() {
		for ok := true; ok; ok = parallel.Sleep(racing, hedgeAfter) {
			l.hedge(racing)
		}
	})
	defer hedging.Stop()
	if err = l.fetch(racing); err == nil || racing.Err() == nil || ctx.Err() != nil {
		return true, err
	}
	return time.Since(began) >= hedgeAfter, l.run(ctx)
}

// hedge asks every source that has not been asked. On behalf of another node it asks only for what they have
// themselves, so that no request goes round a cycle.
func (l *load) hedge(ctx context.Context) {
	for _, address := range l.querySources() {
		if l.flights.carries(address, l.addrs[0]) {
			continue
		}
		spare := &load{Exchange: l.Exchange, urgency: urgent, from: []string{address}, cached: true}
		if l.hops > 0 {
			spare.hops = maxHops
		}
		spare.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error {
			l.nearby.arrivals.add(c.Addr, arrival{packed: slices.Clone(packed)})
			l.awaited.brought(c)
			return nil
		}
		spare.want(l.addrs)
		l.begin(func() { _ = spare.fetch(ctx) }) // the load itself has the error that counts
	}
}

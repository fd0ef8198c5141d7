package transfer

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

// Salvage is Pull for a cluster that has lost its primaries. Each chunk may come from any of the nodes at addresses, which
// may have any role. They give only what they have themselves, since their upstreams may never answer.
func (x *Exchange) Salvage(ctx context.Context, addresses []string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	crawl, err := x.store.NewCrawl(ctx, roots, atHand)
	if err != nil {
		return nil, err
	}
	defer crawl.Close()
	l := &load{Exchange: x, urgency: background, from: addresses, hops: maxHops, patience: sessionPatience}
	for {
		crawler := crawl.NewCrawler()
		l.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error { return crawler.Put(ctx, c, packed) }
		more, err := crawler.Next(ctx, batchSize)
		for ; more; more, err = crawler.Next(ctx, batchSize) {
			if err := l.run(ctx, slices.Clone(crawler.Wanted())); err != nil {
				return nil, err
			}
		}
		if err != nil {
			return nil, err
		}
		// An admission that finds chunks missing gives the crawl more to want.
		if lease, err := crawl.Admit(ctx); !chunk.IsMissing(err) {
			return lease, err
		}
	}
}

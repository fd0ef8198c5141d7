package vcs

import (
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func spentOf(table string) property.Property { return counterProperty("auto-increment-spent/", table) }

// readSpent gives the values that may have been generated before the counter went back, if it has.
func (c counters) readSpent(ctx context.Context, view repo.View, table string) (valueRange, property.Value, error) {
	ranges, recorded, err := c.readRanges(ctx, view, spentOf(table))
	return cmp.Or(ranges...), recorded, err
}

// reserveUnspent is Reserve, but gives no value that was generated before the counter went back.
func (c counters) reserveUnspent(ctx context.Context, r repo.Reservation) (uint64, repo.Counter, error) {
	node := c.tx.repo.node
	first, counter, err := node.Counters().Reserve(ctx, r)
	if err != nil {
		return 0, counter, err
	}
	view, err := node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return 0, counter, err
	}
	defer view.Release()
	for _, name := range append([]string{r.Table}, r.Aliases...) {
		spent, _, err := c.readSpent(ctx, view, name)
		if err != nil {
			return 0, counter, err
		} else if first < spent.to && counter.Next > spent.from {
			r.AtLeast = spent.to
			return c.reserveUnspent(ctx, r)
		}
	}
	return first, counter, nil
}

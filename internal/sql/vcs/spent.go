package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// The values beyond a leap may have been generated. Before a counter goes back they are recorded as spent, and it then
// passes over them.

func spentOf(table string) property.Property { return counterProperty("auto-increment-spent/", table) }

func (c counters) readSpent(ctx context.Context, view repo.View, table string) (spent leap, err error) {
	if spent.recorded, err = spentOf(table).Read(ctx, view, c.database); err == nil && spent.recorded.Text != "" {
		_, err = fmt.Sscan(spent.recorded.Text, &spent.from, &spent.to)
	}
	return spent, err
}

// recordSpent adds the values from the end of the latest leap up to the ceiling.
func (c counters) recordSpent(ctx context.Context, table string) error {
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	defer view.Release()
	ceiling, _, ceilingErr := c.readCeiling(ctx, view, table)
	last, leapErr := c.readLeap(ctx, view, table)
	spent, spentErr := c.readSpent(ctx, view, table)
	if err := errors.Join(ceilingErr, leapErr, spentErr); err != nil || last.to == 0 || ceiling <= last.to {
		return err
	}
	text := fmt.Sprint(min(cmp.Or(spent.from, last.to), last.to), max(spent.to, ceiling))
	if text == spent.recorded.Text {
		return nil
	}
	err = c.writeProperties(ctx, setting{spentOf(table), spent.recorded, text})
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced {
		return c.recordSpent(ctx, table)
	}
	return err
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
		spent, err := c.readSpent(ctx, view, name)
		if err != nil {
			return 0, counter, err
		} else if first < spent.to && counter.Next > spent.from {
			r.AtLeast = spent.to
			return c.reserveUnspent(ctx, r)
		}
	}
	return first, counter, nil
}

package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// One very high key, given by mistake on any branch, makes a counter leap to the end of the column's values. So the log
// keeps the latest leap beside the ceiling. No value in it was ever generated, and a counter that is used up goes back
// there once no branch has a value beyond it.

// leapShare is the part of a column's values that a counter must pass over at once for that to be a leap.
const leapShare = 16

// leap is the values from from up to to. It is zero if there is none.
type leap struct {
	from, to uint64
	recorded property.Value
}

func isLeap(from, to, limit uint64) bool { return to > from && to-from > limit/leapShare }

func leapOf(table string) property.Property { return counterProperty("-leap/", table) }

func (c counters) readLeap(ctx context.Context, view repo.View, table string) (l leap, err error) {
	if l.recorded, err = leapOf(table).Read(ctx, view, c.database); err == nil && l.recorded.Text != "" {
		_, err = fmt.Sscan(l.recorded.Text, &l.from, &l.to)
	}
	return l, err
}

// after returns the text of the leap once the values from first on are reserved above a ceiling.
func (l leap) after(ceiling, first, limit uint64) string {
	switch {
	case isLeap(ceiling, first, limit):
		return fmt.Sprint(ceiling, first)
	case first < l.to: // the counter has come back, and uses these values now
		return ""
	}
	return l.recorded.Text
}

// goBack takes a counter that is past limit back to the start of its leap, and reports whether it is no longer past it.
func (c counters) goBack(ctx context.Context, table string, limit uint64) (bool, error) {
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return false, err
	}
	defer view.Release()
	group := c.tx.repo.node.Counters()
	counter := group.Counter(c.name(table))
	ceiling, old, err := c.readCeiling(ctx, view, table)
	l, leapErr := c.readLeap(ctx, view, table)
	if err := errors.Join(err, leapErr); err != nil {
		return false, err
	}
	if !isUsedUp(counter.Next, limit) && (counter.Era != 0 || !isUsedUp(ceiling, limit)) {
		return true, nil // another statement was quicker
	}
	stored, err := c.nextStoredAt(ctx, view, table)
	if err != nil || stored >= l.to || isUsedUp(max(l.from, stored), limit) {
		return false, err
	}
	// The ceiling goes first, since the next counter starts there.
	if ceiling != l.from {
		err = c.writeProperties(ctx, setting{ceilingOf(table), old, fmt.Sprint(max(l.from, 1))})
	}
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced {
		return true, nil
	} else if err != nil && !errors.Is(err, reflog.ErrNoChange) {
		return false, err
	}
	return true, group.DropCounter(ctx, counter)
}

// isUsedUp reports whether no value from next on fits a column. A counter stops at the highest uint64.
func isUsedUp(next, limit uint64) bool { return next > min(limit, 1<<64-2) }

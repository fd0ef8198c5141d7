package vcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// High keys, given by mistake on any branch, make a counter leap towards the end of the column's values. So the log keeps
// the gaps that it has left beside the ceiling. No value in one was ever generated, and a counter that is used up goes
// back to the lowest that is above the values of every branch. What lies beyond that gap is then recorded as spent, and
// the counter passes over it.

const (
	// A node forgets a value from elsewhere that is beyond its counter by one in leapShare of a column's values.
	leapShare = 16
	// maxGaps is how many are kept. The narrowest is forgotten first.
	maxGaps = 256
)

func isLeap(from, to, limit uint64) bool { return to > from && to-from > limit/leapShare }

// valueRange is the values from from up to to.
type valueRange struct{ from, to uint64 }

func (r valueRange) count() uint64 { return max(r.from, r.to) - r.from }

// without gives the parts of r that lie outside another range.
func (r valueRange) without(other valueRange) []valueRange {
	parts := []valueRange{{r.from, min(r.to, other.from)}, {max(r.from, other.to), r.to}}
	return slices.DeleteFunc(parts, func(part valueRange) bool { return part.count() == 0 })
}

// readRanges reads a property that has one range in each line.
func (c counters) readRanges(
	ctx context.Context, view repo.View, p property.Property,
) (ranges []valueRange, recorded property.Value, err error) {
	recorded, err = p.Read(ctx, view, c.database)
	for line := range strings.Lines(recorded.Text) {
		var r valueRange
		if _, err := fmt.Sscan(line, &r.from, &r.to); err != nil {
			return nil, recorded, fmt.Errorf("read %s of %s: %w", p, c.database, err)
		}
		ranges = append(ranges, r)
	}
	return ranges, recorded, err
}

func textOf(ranges ...valueRange) string {
	var lines []string
	for _, r := range ranges {
		lines = append(lines, fmt.Sprint(r.from, r.to))
	}
	return strings.Join(lines, "\n")
}

func gapsOf(table string) property.Property { return counterProperty("-gaps/", table) }

// leapOf is where earlier releases kept the latest gap. Unlike one of today, it may include spent values.
func leapOf(table string) property.Property { return counterProperty("-leap/", table) }

// gaps are those of one counter.
type gaps struct {
	table string
	// list has an empty one at the ceiling while the counter is going back there.
	list  []valueRange
	spent valueRange

	recorded, recordedLeap, recordedSpent property.Value
}

func (c counters) readGaps(ctx context.Context, view repo.View, table string) (gaps, error) {
	g := gaps{table: table}
	var leaps []valueRange
	var errs [3]error
	g.list, g.recorded, errs[0] = c.readRanges(ctx, view, gapsOf(table))
	leaps, g.recordedLeap, errs[1] = c.readRanges(ctx, view, leapOf(table))
	g.spent, g.recordedSpent, errs[2] = c.readSpent(ctx, view, table)
	for _, leap := range leaps {
		g.add(leap)
	}
	return g, errors.Join(errs[:]...)
}

// add takes values that the counter passes over.
func (g *gaps) add(passed valueRange) {
	g.list = slices.DeleteFunc(g.list, func(gap valueRange) bool { return gap.count() == 0 })
	g.list = append(g.list, passed.without(g.spent)...)
	slices.SortStableFunc(g.list, func(a, b valueRange) int { return cmp.Compare(b.count(), a.count()) })
	g.list = g.list[:min(len(g.list), maxGaps)]
}

// remove takes values that are to be given, and reports whether a gap had any.
func (g *gaps) remove(given valueRange) (had bool) {
	var rest []valueRange
	for _, gap := range g.list {
		if gap.to > given.from && gap.from < given.to {
			rest, had = append(rest, gap.without(given)...), true
		} else {
			rest = append(rest, gap)
		}
	}
	g.list = rest
	return had
}

// settings record what has changed since they were read, and demand that the rest stays.
func (g *gaps) settings() []setting {
	spent := ""
	if g.spent.count() > 0 {
		spent = textOf(g.spent)
	}
	return []setting{
		{gapsOf(g.table), g.recorded, textOf(g.list...)},
		{leapOf(g.table), g.recordedLeap, ""},
		{spentOf(g.table), g.recordedSpent, spent},
	}
}

// goBack takes a counter that is used up to a gap with room for a draw, and reports whether it is no longer used up.
func (c counters) goBack(ctx context.Context, name string, want table.Draw) (bool, error) {
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return false, err
	}
	defer view.Release()
	group := c.tx.repo.node.Counters()
	counter := group.Counter(c.name(name))
	ceiling, old, err := c.readCeiling(ctx, view, name)
	g, gapsErr := c.readGaps(ctx, view, name)
	if err := errors.Join(err, gapsErr); err != nil {
		return false, err
	}
	if !isUsedUp(counter.Next, want.Limit) && (counter.Era != 0 || !isUsedUp(ceiling, want.Limit)) {
		return true, nil // another statement was quicker
	}
	// The ceiling goes first, since the next counter starts there.
	if !slices.Contains(g.list, valueRange{ceiling, ceiling}) {
		stored, err := c.nextStoredAt(ctx, view, name)
		gap := g.lowestWith(max(stored, want.AtLeast), want.Count, want.Limit)
		if err != nil || gap == nil {
			return false, err
		}
		g.spent = valueRange{gap.to, max(g.spent.to, ceiling, counter.Next)}
		ceiling = max(gap.from, 1)
		*gap = valueRange{ceiling, ceiling}
		err = c.writeProperties(ctx, append(g.settings(), setting{ceilingOf(name), old, fmt.Sprint(ceiling)})...)
		if _, raced := errors.AsType[*reflog.ConflictError](err); raced {
			return c.goBack(ctx, name, want)
		} else if err != nil {
			return false, err
		}
	}
	return true, group.DropCounter(ctx, counter)
}

// lowestWith finds a gap that has count values, of which the first is from atLeast up to limit, or nil.
func (g *gaps) lowestWith(atLeast, count, limit uint64) (lowest *valueRange) {
	for i, gap := range g.list {
		free := valueRange{max(gap.from, atLeast), gap.to}
		if free.count() >= count && !isUsedUp(free.from, limit) && (lowest == nil || gap.from < lowest.from) {
			lowest = &g.list[i]
		}
	}
	return lowest
}

// isUsedUp reports whether no value from next on fits a column. A counter stops at the highest uint64.
func isUsedUp(next, limit uint64) bool { return next > min(limit, 1<<64-2) }

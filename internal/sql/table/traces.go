package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Traces is what some commits did that matters to a merge, and that the tables they end in need not show.
// The zero Traces has none.
type Traces struct {
	// drops counts, by tag, how often a column left a table that stayed, less how often that was reverted.
	// No count is zero.
	drops map[uint64]int
	// outlived pairs each dropped column with those that its table had before the drop and after it.
	outlived set[columnPair]
	// counters has those from which the commits may have generated keys.
	counters set[counterOf]
}

type columnPair struct{ dropped, kept uint64 }

// set may be nil.
type set[T comparable] map[T]bool

func (s *set[T]) add(member T) {
	if *s == nil {
		*s = make(set[T])
	}
	(*s)[member] = true
}

// counterOf is the counter of an AUTO_INCREMENT column while its table has a name, which is in lower case.
type counterOf struct {
	tag   uint64
	table string
}

// IsEmpty reports whether there are none.
func (t *Traces) IsEmpty() bool { return len(t.drops)+len(t.counters) == 0 }

// Add takes in those of other commits.
func (t *Traces) Add(other Traces) {
	for tag, count := range other.drops {
		t.countDrops(tag, count)
	}
	for pair := range other.outlived {
		t.outlived.add(pair)
	}
	for counter := range other.counters {
		t.counters.add(counter)
	}
}

// KeepCommon leaves only those that other has too.
func (t *Traces) KeepCommon(other Traces) {
	maps.DeleteFunc(t.drops, func(tag uint64, count int) bool { return other.drops[tag] != count })
	maps.DeleteFunc(t.outlived, func(pair columnPair, _ bool) bool { return !other.outlived[pair] })
	maps.DeleteFunc(t.counters, func(counter counterOf, _ bool) bool { return !other.counters[counter] })
}

// Across joins the traces of two lines of history that fork, into those of the way from the end of one to the end of the
// other. A column that both have dropped and added again is the same new one.
func Across(one, other Traces) (way Traces) {
	way.Add(one)
	way.Add(other)
	maps.DeleteFunc(way.drops, func(tag uint64, _ int) bool { return one.drops[tag] > 0 && other.drops[tag] > 0 })
	return way
}

func (t *Traces) countDrops(tag uint64, count int) {
	if t.drops == nil {
		t.drops = make(map[uint64]int)
	}
	if t.drops[tag] += count; t.drops[tag] == 0 {
		delete(t.drops, tag)
	}
}

// noteDrops compares two layouts of one table.
func (t *Traces) noteDrops(old, later *layout.Layout, isRevert bool) {
	for _, column := range old.Columns {
		if later.ColumnByTag(column.Tag) >= 0 {
			continue
		}
		t.countDrops(column.Tag, 1)
		for _, other := range old.Columns {
			if later.ColumnByTag(other.Tag) >= 0 {
				t.outlived.add(columnPair{column.Tag, other.Tag})
			}
		}
	}
	for _, column := range later.Columns {
		if isRevert && old.ColumnByTag(column.Tag) < 0 {
			t.countDrops(column.Tag, -1)
		}
	}
}

// succeeds reports whether a column stood beside a dropped one, as a copy of it does that then takes its name.
func (t *Traces) succeeds(tag, dropped uint64) bool {
	return t.outlived[columnPair{dropped, tag}] && t.drops[tag] == 0
}

// TracesOf compares the root values before and after a commit. A column that a revert adds is the one that was dropped.
// It passes over the tables whose definitions cannot be read.
func TracesOf(ctx context.Context, store Store, from, to chunk.Addr, isRevert bool) (traces Traces, _ error) {
	was, is, err := changedContents(ctx, store, from, to)
	for name, later := range is {
		old := formerOf(name, was, is)
		if l := later.layout; l.AutoIncrement >= 0 && mayHaveDrawn(old, later, old != was[name]) {
			traces.counters.add(counterOf{l.Columns[l.AutoIncrement].Tag, strings.ToLower(name)})
		}
		if old != nil && old.layout.Addr != later.layout.Addr {
			traces.noteDrops(old.layout, later.layout, isRevert)
		}
	}
	return traces, err
}

// formerOf finds what a changed table was before, under its name or under one that it has given up, or nil.
func formerOf(name string, was, is map[string]*contents) *contents {
	related := func(a, b *contents) bool { return a != nil && b != nil && shareTag(a.layout, b.layout) }
	if related(was[name], is[name]) {
		return was[name]
	}
	for _, other := range slices.Sorted(maps.Keys(was)) {
		if related(was[other], is[name]) && !related(was[other], is[other]) {
			return was[other]
		}
	}
	return nil
}

// mayHaveDrawn reports whether a commit may have generated a key. A rename raises the next value by itself.
func mayHaveDrawn(old, later *contents, renamed bool) bool {
	switch {
	case old == nil:
		return later.count > 0
	case renamed:
		return later.count != old.count
	}
	return later.autoIncrement > old.autoIncrement
}

// changedContents gives, by name, the two versions of the tables that differ. A side that lacks one has no entry.
func changedContents(ctx context.Context, store Store, from, to chunk.Addr) (was, is map[string]*contents, _ error) {
	before, after, err := openBoth(ctx, store, from, to)
	if isBadDefinition(err) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	was, is = map[string]*contents{}, map[string]*contents{}
	for difference, err := range tree.Diff(ctx, before.tablesOf(before.base), after.tablesOf(after.base)) {
		if err != nil {
			return nil, nil, err
		}
		name := string(difference.Key())
		old, oldErr := before.get(ctx, name)
		later, laterErr := after.get(ctx, name)
		if err := errors.Join(slices.DeleteFunc([]error{oldErr, laterErr}, isBadDefinition)...); err != nil {
			return nil, nil, err
		}
		if old != nil {
			was[name] = old
		}
		if later != nil {
			is[name] = later
		}
	}
	return was, is, nil
}

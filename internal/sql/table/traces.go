package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Traces is what some commits did that matters to a merge, and that the tables they end in need not show.
// The zero Traces has none. Its names of tables are in lower case.
type Traces struct {
	events []columnEvent
	// renames leads from each name that a table gave up to its next.
	renames set[[2]string]
	// counters has those from which the commits may have generated keys.
	counters set[counterOf]
	names    []nameEvent
	// namesBehind and renamesBehind are set only by Across, and are those of the base.
	namesBehind   []nameEvent
	renamesBehind set[[2]string]
}

// Step is one commit, seen from one of its parents.
type Step struct {
	From, To chunk.Addr
	Height   uint64
	IsRevert bool
}

type eventKind int

const (
	dropped eventKind = iota
	added
	// reverted is of no one column: a revert has changed the table.
	reverted
)

// columnEvent is about a column of a table that stayed.
type columnEvent struct {
	kind  eventKind
	table string
	tag   uint64
	step  Step
	// before and after are the table on both sides of the step.
	before, after chunk.Addr
	// kept has the tags of the columns that outlived a drop.
	kept []uint64
	// folded says that the step only stands for the commits that did this.
	folded bool
}

// counterOf is the counter of an AUTO_INCREMENT column while its table has a name.
type counterOf struct {
	tag   uint64
	table string
}

// set may be nil.
type set[T comparable] map[T]bool

func (s *set[T]) add(member T) {
	if *s == nil {
		*s = make(set[T])
	}
	(*s)[member] = true
}

// IsEmpty reports whether there are none.
func (t *Traces) IsEmpty() bool {
	return len(t.events)+len(t.renames)+len(t.counters)+len(t.names) == 0
}

// IsRoutine reports whether a merge can do without them, until it asks for Branches.InFull.
func (t *Traces) IsRoutine() bool { return len(t.events)+len(t.renames)+len(t.names) == 0 }

// Add takes in those of other commits.
func (t *Traces) Add(other Traces) {
	t.events = append(t.events, other.events...)
	t.names = append(t.names, other.names...)
	for rename := range other.renames {
		t.renames.add(rename)
	}
	for counter := range other.counters {
		t.counters.add(counter)
	}
}

// KeepCommon leaves only those that other has too.
func (t *Traces) KeepCommon(other Traces) {
	t.events = slices.DeleteFunc(t.events, func(e columnEvent) bool {
		return !slices.ContainsFunc(other.events,
			func(o columnEvent) bool { return o.kind == e.kind && o.table == e.table && o.tag == e.tag })
	})
	maps.DeleteFunc(t.renames, func(rename [2]string, _ bool) bool { return !other.renames[rename] })
	maps.DeleteFunc(t.counters, func(counter counterOf, _ bool) bool { return !other.counters[counter] })
	t.names = slices.DeleteFunc(t.names, func(e nameEvent) bool { return !e.isAmong(other.names) })
}

// Across gives the traces of a side as seen from a base that is not its ancestor. A column that both have gained since
// their lines of history forked is the same new one.
func Across(side, base Traces) (way Traces) {
	way.Add(side)
	way.events = slices.DeleteFunc(way.events, func(e columnEvent) bool {
		return slices.ContainsFunc(base.events, func(b columnEvent) bool { return b.kind == added && b.tag == e.tag })
	})
	way.names = slices.DeleteFunc(way.names, func(e nameEvent) bool { return e.kind == moved && e.isAmong(base.names) })
	way.Add(Traces{counters: base.counters})
	way.namesBehind, way.renamesBehind = base.names, base.renames
	return way
}

func (t *Traces) hasDrops() bool {
	return slices.ContainsFunc(t.events, func(e columnEvent) bool { return e.kind == dropped })
}

// eventsOf lists in their order those of a column, in the table that has a name in the end. Another table may have the
// same tags, if it was created under a name that this one had.
func (t *Traces) eventsOf(table string, tag uint64) (events []columnEvent) {
	if !slices.ContainsFunc(t.events, func(e columnEvent) bool { return e.kind == dropped && e.tag == tag }) {
		return nil
	}
	names := formerNames(t.renames, table)
	for _, e := range t.events {
		if names[e.table] && (e.tag == tag || e.kind == reverted) {
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b columnEvent) int { return cmp.Compare(a.step.Height, b.step.Height) })
	return events
}

// formerNames has a name, and all from which renames lead to it.
func formerNames(renames set[[2]string], table string) set[string] {
	names := set[string]{strings.ToLower(table): true}
	for known := 0; known < len(names); {
		known = len(names)
		for rename := range renames {
			if names[rename[1]] {
				names.add(rename[0])
			}
		}
	}
	return names
}

// lost reports whether a column that was there before the commits is not the one with its tag after them.
// A revert brings back the column that was dropped last, and so does one that makes the table what it was before the drop.
func (t *Traces) lost(table string, tag uint64) bool {
	const original, absent, another = 0, 1, 2
	now, earlier := original, []int(nil)
	var whole chunk.Addr
	for _, e := range t.eventsOf(table, tag) {
		switch {
		case e.kind == dropped && now == original:
			now, earlier, whole = absent, append(earlier, now), e.before
		case e.kind == dropped && now == another && !e.step.IsRevert:
			now, earlier = absent, append(earlier, now)
		case e.kind == dropped:
			now = absent
		case e.kind == added && now == absent && e.step.IsRevert && len(earlier) > 0:
			now, earlier = earlier[len(earlier)-1], earlier[:len(earlier)-1]
		case e.kind == added && now == absent:
			if now = another; e.after == whole { // the two columns look alike, so the table's bytes prove nothing
				whole = chunk.Addr{}
			}
		case e.kind == reverted && e.after == whole:
			now = original
		}
	}
	return now != original
}

// succeeds reports whether a column stood beside a dropped one, as a copy of it does that then takes its name.
func (t *Traces) succeeds(table string, tag, former uint64) bool {
	stoodBeside := func(e columnEvent) bool { return slices.Contains(e.kept, tag) }
	return slices.ContainsFunc(t.eventsOf(table, former), stoodBeside) && !t.lost(table, tag)
}

// TracesOf passes over the tables whose definitions cannot be read.
func TracesOf(ctx context.Context, store Store, step Step) (traces Traces, _ error) {
	was, is, err := changedContents(ctx, store, step.From, step.To)
	traces.names = nameEventsOf(step.Height, was, is)
	for name, later := range is {
		formerName, old := formerOf(name, was, is)
		table := strings.ToLower(name)
		if l := later.layout; l.AutoIncrement >= 0 && mayHaveDrawn(old, later, formerName != name) {
			traces.counters.add(counterOf{l.Columns[l.AutoIncrement].Tag, table})
		}
		if old == nil {
			continue
		}
		if formerName != name {
			traces.renames.add([2]string{strings.ToLower(formerName), table})
		}
		traces.noteColumns(columnEvent{table: table, step: step, before: old.addr, after: later.addr}, old, later)
	}
	return traces, err
}

// noteColumns compares two versions of a table, which e is about.
func (t *Traces) noteColumns(e columnEvent, old, later *contents) {
	note := func(kind eventKind, tags, kept []uint64) {
		for _, tag := range tags {
			e.kind, e.tag, e.kept = kind, tag, kept
			t.events = append(t.events, e)
		}
	}
	if old.layout.ID != later.layout.ID {
		kept, lost := splitTags(old, later)
		_, fresh := splitTags(later, old)
		note(dropped, lost, kept)
		note(added, fresh, nil)
	}
	if e.step.IsRevert {
		note(reverted, []uint64{0}, nil)
	}
}

// splitTags divides those of a table's columns by whether another has them.
func splitTags(table, other *contents) (shared, own []uint64) {
	for _, column := range table.layout.Columns {
		if other.layout.ColumnByTag(column.Tag) >= 0 {
			shared = append(shared, column.Tag)
		} else {
			own = append(own, column.Tag)
		}
	}
	return shared, own
}

// formerOf finds what a changed table was before, under its name or under one that it has given up, or nil.
func formerOf(name string, was, is map[string]*contents) (string, *contents) {
	related := func(a, b *contents) bool { return a != nil && b != nil && shareTag(a.layout, b.layout) }
	if related(was[name], is[name]) {
		return name, was[name]
	}
	for _, other := range slices.Sorted(maps.Keys(was)) {
		if related(was[other], is[name]) && !related(was[other], is[other]) {
			return other, was[other]
		}
	}
	return "", nil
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

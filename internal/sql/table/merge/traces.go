package merge

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Traces is what some commits did that matters to a merge, and that the tables they end in need not show. They only say
// where to look: a Lineage tells what came of it. The zero Traces has none.
type Traces struct {
	events []columnEvent
	names  []nameEvent
	// counters has those from which the commits may have generated keys.
	counters set.Of[counterOf]
	// MayHideDrops says that one of the commits is among the ForeignSteps.
	MayHideDrops bool
}

type eventKind int

const (
	dropped eventKind = iota
	added
	renamed
	// retyped is of a column whose new type may have changed its values.
	retyped
	// retagged is of no one column: all have other tags.
	retagged
	// reverted is of no one column: a revert has changed the table.
	reverted
	// cameAndWent is of a column that neither the commit nor its parent has.
	cameAndWent
	// untold is of no one column: the steps of the table are unknown.
	untold
)

// columnEvent is about a column of a table that stayed. The table's name is in lower case.
type columnEvent struct {
	kind  eventKind
	table string
	tag   uint64
}

// nameEvent is a commit's change of which table has a name, which is as stored.
type nameEvent struct {
	kind nameEventKind
	name string
}

type nameEventKind int

const (
	// moved says that a table gave up the name for another.
	moved nameEventKind = iota
	// gone says that one was dropped.
	gone
	// begun says that a new table took it.
	begun
	// filled says that a table got its first rows.
	filled
)

// counterOf is the counter of an AUTO_INCREMENT column while its table has a name, which is in lower case.
type counterOf struct {
	tag   uint64
	table string
}

// IsEmpty reports whether there are none.
func (t *Traces) IsEmpty() bool { return t.IsRoutine() && len(t.counters) == 0 && !t.MayHideDrops }

// IsRoutine reports whether a merge can do without them, until it asks for them in full.
func (t *Traces) IsRoutine() bool { return len(t.events)+len(t.names) == 0 }

// ShowAcrossLeaps reports whether a merge finds them in the tables around the commits, as it must for stored routine ones.
func (t *Traces) ShowAcrossLeaps() bool {
	isHidden := func(e columnEvent) bool {
		return e.kind == dropped || e.kind == added || e.kind == cameAndWent || e.kind == untold
	}
	return len(t.names) == 0 && !slices.ContainsFunc(t.events, isHidden)
}

// OnlyRows reports whether the commits changed only the rows of tables that had some.
func (t *Traces) OnlyRows() bool { return len(t.names) == 0 && !t.Reshape() }

// Reshape reports whether a name or a tag may have come to mean another table or column.
func (t *Traces) Reshape() bool {
	return slices.ContainsFunc(t.events, func(e columnEvent) bool { return e.kind != reverted }) ||
		slices.ContainsFunc(t.names, func(e nameEvent) bool { return e.kind != filled })
}

// Add takes in those of other commits.
func (t *Traces) Add(other Traces) {
	t.events = append(t.events, other.events...)
	t.names = append(t.names, other.names...)
	t.MayHideDrops = t.MayHideDrops || other.MayHideDrops
	for counter := range other.counters {
		t.counters.Add(counter)
	}
}

// KeepCommon leaves only those that other has too.
func (t *Traces) KeepCommon(other Traces) {
	t.events = slices.DeleteFunc(t.events, func(e columnEvent) bool { return !slices.Contains(other.events, e) })
	t.names = slices.DeleteFunc(t.names, func(e nameEvent) bool { return !slices.Contains(other.names, e) })
	maps.DeleteFunc(t.counters, func(counter counterOf, _ bool) bool { return !other.counters[counter] })
}

func (t *Traces) hasDrops() bool {
	return slices.ContainsFunc(t.events, func(e columnEvent) bool { return e.kind == dropped })
}

// TracesOf passes over the tables whose definitions cannot be read. It takes the commit's word for the origins.
func TracesOf(ctx context.Context, store table.Store, step table.Step, origins ...Origin) (traces Traces, _ error) {
	was, is, err := contentsAround(ctx, store, step, origins)
	sources := sourcesOf(was, is, origins)
	for name := range was {
		if sources[name] != name && !slices.Contains(slices.Collect(maps.Values(sources)), name) {
			traces.names = append(traces.names, nameEvent{gone, name})
		}
	}
	for name, later := range is {
		source, table := sources[name], strings.ToLower(name)
		old := was[source]
		if slices.ContainsFunc(originsOf(origins, name), Origin.isUnknown) {
			traces.events = append(traces.events, columnEvent{kind: untold, table: table})
		}
		if l := later.Layout; l.AutoIncrement >= 0 && mayHaveDrawn(old, later, source != name) {
			traces.counters.Add(counterOf{l.Columns[l.AutoIncrement].Tag, table})
		}
		switch {
		case old == nil:
			traces.names = append(traces.names, nameEvent{begun, name})
			continue
		case source != name:
			traces.names = append(traces.names, nameEvent{moved, source})
		case old.Count == 0 && later.Count > 0:
			traces.names = append(traces.names, nameEvent{filled, name})
		}
		traces.noteColumns(table, old.Layout, later.Layout, originsOf(origins, name))
		if step.IsRevert {
			traces.events = append(traces.events, columnEvent{kind: reverted, table: table})
		}
	}
	for _, o := range origins {
		if o.Column == "" && o.Kind == AddedAgain {
			traces.names = append(traces.names, nameEvent{gone, o.Table})
		} else if o.Kind == CameAndWent {
			traces.events = append(traces.events, columnEvent{kind: cameAndWent, table: strings.ToLower(o.Table)})
		}
	}
	return traces, err
}

// noteColumns compares two versions of a table.
func (t *Traces) noteColumns(name string, old, later *layout.Layout, origins []Origin) {
	if old.ID == later.ID && len(origins) == 0 {
		return
	}
	if !table.ShareTag(old, later) {
		t.events = append(t.events, columnEvent{kind: retagged, table: name})
		return
	}
	sources := pairColumns(old, later, false, origins)
	for i, column := range old.Columns {
		if at := slices.Index(sources, i); at < 0 || later.Columns[at].Tag != column.Tag {
			t.events = append(t.events, columnEvent{dropped, name, column.Tag})
		} else if mayChangeValues(&old.Columns[i], &later.Columns[at]) {
			t.events = append(t.events, columnEvent{retyped, name, column.Tag})
		}
	}
	for i, column := range later.Columns {
		if sources[i] < 0 {
			t.events = append(t.events, columnEvent{added, name, column.Tag})
		} else if old.Columns[sources[i]].Name != column.Name {
			t.events = append(t.events, columnEvent{renamed, name, column.Tag})
		}
	}
}

// mayHaveDrawn reports whether a commit may have generated a key. A rename raises the next value by itself.
func mayHaveDrawn(old, later *table.Contents, renamed bool) bool {
	switch {
	case old == nil:
		return later.Count > 0
	case renamed:
		return later.Count != old.Count
	}
	return later.AutoIncrement > old.AutoIncrement
}

// changedContents gives, by name, the two versions of the tables that differ. A side that lacks one has no entry.
func changedContents(
	ctx context.Context, store table.Store, from, to chunk.Addr,
) (was, is map[string]*table.Contents, _ error) {
	before, after, err := table.OpenBoth(ctx, store, from, to)
	if table.IsBadDefinition(err) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	was, is = map[string]*table.Contents{}, map[string]*table.Contents{}
	for difference, err := range tree.Diff(ctx, before.TablesOf(before.Base), after.TablesOf(after.Base)) {
		if err != nil {
			return nil, nil, err
		}
		name := string(difference.Key())
		old, oldErr := before.Get(ctx, name)
		later, laterErr := after.Get(ctx, name)
		if err := errors.Join(slices.DeleteFunc([]error{oldErr, laterErr}, table.IsBadDefinition)...); err != nil {
			return nil, nil, err
		} else if table.SameContents(old, later) {
			continue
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

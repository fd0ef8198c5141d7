package table

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// One commit that stands for several, as a squash does, shows no drop of a column that they added again with the same
// tag. So it must name such columns itself.

// ColumnName names a column and its table.
type ColumnName struct{ Table, Column string }

// AddedAgain lists the columns that theirs alone has dropped and added again, and that have the same tag in ours and
// in merged, which is the result.
func (b Branches) AddedAgain(ctx context.Context, store Store, merged chunk.Addr) (columns []ColumnName, _ error) {
	if !b.ByThem.hasDrops() {
		return nil, nil
	}
	var names set[string]
	for _, e := range b.ByThem.events {
		names.add(e.table)
	}
	for rename := range b.ByThem.renames {
		names.add(rename[1])
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		old, later, err := versionsOf(ctx, store, Step{From: b.Ours, To: merged}, name)
		if err != nil {
			return nil, err
		} else if old == nil {
			continue
		}
		for _, c := range later.layout.Columns {
			if old.layout.ColumnByTag(c.Tag) >= 0 && b.ByThem.lost(name, c.Tag) && !b.ByUs.lost(name, c.Tag) {
				columns = append(columns, ColumnName{name, c.Name})
			}
		}
	}
	return columns, nil
}

// NoteAddedAgain takes a commit's word for a column, if the step has kept a column of that name.
func (t *Traces) NoteAddedAgain(ctx context.Context, store Store, step Step, name ColumnName) error {
	old, later, err := versionsOf(ctx, store, step, name.Table)
	if err != nil || old == nil {
		return err
	}
	at := later.layout.ColumnByName(name.Column)
	if at < 0 || old.layout.ColumnByTag(later.layout.Columns[at].Tag) < 0 {
		return nil
	}
	for _, kind := range []eventKind{dropped, added} {
		t.events = append(t.events, columnEvent{
			kind: kind, table: strings.ToLower(name.Table), tag: later.layout.Columns[at].Tag,
			step: step, before: old.addr, after: later.addr, folded: true,
		})
	}
	return nil
}

// withoutSharedFolds leaves out a folded drop if the other side has dropped that column too. The two are then likely one
// drop, with whatever followed it, so the values of the new column are not those of two separate starts.
func (b Branches) withoutSharedFolds() Branches {
	without := func(own, other Traces) Traces {
		own.events = slices.DeleteFunc(slices.Clone(own.events), func(e columnEvent) bool {
			return e.folded && slices.ContainsFunc(other.events,
				func(o columnEvent) bool { return o.kind == dropped && o.tag == e.tag })
		})
		return own
	}
	b.ByUs, b.ByThem = without(b.ByUs, b.ByThem), without(b.ByThem, b.ByUs)
	return b
}

// versionsOf gives a table on both sides of a step, by the name that it has afterwards. old is nil unless both can be read.
func versionsOf(ctx context.Context, store Store, step Step, name string) (old, later *contents, err error) {
	root, err := Open(ctx, store, step.To)
	if err == nil {
		name, later, err = root.find(ctx, name)
	}
	if isBadDefinition(err) {
		return nil, nil, nil
	} else if err != nil || later == nil {
		return nil, nil, err
	}
	was, is, err := changedContents(ctx, store, step.From, step.To)
	if is[name] == nil {
		return later, later, err
	}
	_, old = formerOf(name, was, is)
	return old, later, err
}

package table

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// One commit that stands for several, as a squash does, shows no drop of a column that they added again with the same
// tag. So it must name such columns itself, and likewise a table that they replaced.

// ColumnName names a column and its table. Without a Column it stands for the whole table.
type ColumnName struct{ Table, Column string }

// AddedAgain lists the columns that theirs alone has dropped and added again, and that have the same tag in ours and
// in merged, which is the result. Before them come the tables whose names it has given to others.
func (b Branches) AddedAgain(ctx *sql.Context, store Store, merged chunk.Addr) ([]ColumnName, error) {
	columns, err := b.replacedTables(ctx, store, merged)
	if err != nil || !b.ByThem.hasDrops() {
		return columns, err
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

func (b Branches) replacedTables(ctx *sql.Context, store Store, merged chunk.Addr) (tables []ColumnName, _ error) {
	var names set[string]
	for _, e := range b.ByThem.names {
		names.add(e.name)
	}
	ours, result, err := openBoth(ctx, store, b.Ours, merged)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		was, wasErr := ours.TableAddr(ctx, name)
		is, isErr := result.TableAddr(ctx, name)
		fate, err := result.successionOf(ctx, b.ByThem.names, name)
		if err := cmp.Or(err, wasErr, isErr); err != nil {
			return nil, err
		} else if !fate.passed || was.IsZero() {
			continue
		}
		seemsKept := !is.IsZero()
		if !seemsKept { // its successor may have been renamed
			folded, err := TracesOf(ctx, store, Step{From: b.Ours, To: merged})
			if err != nil {
				return nil, err
			}
			seemsKept = slices.ContainsFunc(folded.names,
				func(e nameEvent) bool { return e.kind == moved && e.name == name && e.to != fate.movedTo })
		}
		if seemsKept {
			tables = append(tables, ColumnName{Table: name})
		}
	}
	return tables, nil
}

// saysReplaced reports whether a commit names a table as replaced, under any name from which renames lead to its last.
func (t *Traces) saysReplaced(table string) bool {
	names := formerNames(t.renames, table)
	return slices.ContainsFunc(t.names,
		func(e nameEvent) bool { return e.kind == gone && e.table == nil && names[strings.ToLower(e.name)] })
}

// NoteAddedAgain takes a commit's word for a column, if the step has kept a column of that name.
func (t *Traces) NoteAddedAgain(ctx context.Context, store Store, step Step, name ColumnName) error {
	if name.Column == "" {
		t.names = append(t.names, nameEvent{nameChange: nameChange{kind: gone, name: name.Table}, height: step.Height})
		return nil
	}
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

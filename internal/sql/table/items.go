package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Item is something with a name that a reader of a root value can see: a table, a view, a trigger, an event or a routine.
type Item struct{ kind, name string }

const tableItem = "table"

func (i Item) String() string { return i.kind + " " + i.name }

// IsCalled ignores letter case.
func (i Item) IsCalled(name string) bool { return reflog.SameName(i.name, name) }

// Items lists them all. The words of a full-text index count as part of their table.
func (r *Root) Items(ctx *sql.Context) (items []Item, _ error) {
	names, err := r.AllNames(ctx)
	if err != nil {
		return nil, err
	}
	listed := []string{FragmentTable, procedureTable, functionTable}
	if slices.ContainsFunc(names, func(name string) bool { return IsSystemTable(name) && !slices.Contains(listed, name) }) {
		for _, name := range names {
			if table, err := r.Get(ctx, name); err != nil && !IsBadDefinition(err) {
				return nil, err
			} else if table != nil {
				listed = append(listed, fullTextTablesOf(table)...)
			}
		}
	}
	for _, name := range names {
		if !slices.Contains(listed, name) {
			items = append(items, Item{tableItem, name})
		}
	}
	for _, kind := range []string{viewFragment, triggerFragment, eventFragment} {
		found, err := r.fragments(ctx, kind, "")
		if err != nil {
			return nil, err
		}
		for _, f := range found {
			items = append(items, Item{kind, f.name})
		}
	}
	for _, of := range []struct{ kind, table string }{{"procedure", procedureTable}, {"function", functionTable}} {
		found, err := r.routines(ctx, of.table)
		if err != nil {
			return nil, err
		}
		for _, routine := range found {
			items = append(items, Item{of.kind, routine.Name})
		}
	}
	return items, nil
}

// FirstAddedSince finds an item that an earlier root lacks. A table that shares no column's tag with its earlier namesake
// counts, since it was created under another name, or with other columns.
func (r *Root) FirstAddedSince(ctx *sql.Context, before *Root) (_ Item, found bool, _ error) {
	earlier, err := before.Items(ctx)
	if err != nil {
		return Item{}, false, err
	}
	items, err := r.Items(ctx)
	if err != nil {
		return Item{}, false, err
	}
	var had set.Of[Item]
	for _, item := range earlier {
		had.Add(item)
	}
	for _, item := range items {
		if !had[item] {
			return item, true, nil
		} else if item.kind != tableItem {
			continue
		}
		was, wasErr := before.Get(ctx, item.name)
		is, isErr := r.Get(ctx, item.name)
		for _, err := range []error{wasErr, isErr} {
			if err != nil && !IsBadDefinition(err) {
				return Item{}, false, err
			}
		}
		if (was == nil) != (is == nil) || was != nil && !ShareTag(was.Layout, is.Layout) {
			return item, true, nil
		}
	}
	return Item{}, false, nil
}

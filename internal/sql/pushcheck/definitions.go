package pushcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// parts spells each piece of a definition that a statement can change on its own.
type parts map[string]bool

func (p parts) add(words ...any) { p[fmt.Sprintln(words...)] = true }

func definitionEdits(before, after parts) (edits []edit) {
	for part := range before {
		if !after[part] {
			edits = append(edits, edit{kind: dropsDefinition, was: part})
		}
	}
	for part := range after {
		if !before[part] {
			edits = append(edits, edit{kind: addsDefinition, was: part})
		}
	}
	return edits
}

// databaseParts leaves out the tables and columns of foreign keys by name, since they may be renamed.
func (p push) databaseParts(ctx context.Context, addr chunk.Addr) (parts, error) {
	root, err := commit.LoadRoot(ctx, p.source(), addr)
	if err != nil {
		return nil, err
	}
	found := parts{}
	if found.add("collation", root.Collation); root.ForeignKeys.IsZero() {
		return found, nil
	}
	data, err := p.store.Chunks.Get(ctx, root.ForeignKeys)
	if err != nil {
		return nil, err
	}
	keys, err := serial.DecodeForeignKeys(data)
	for _, key := range keys {
		found.add("foreign key", key.Child.Tags, key.Parent.Tags, key.OnUpdate, key.OnDelete)
		found.add("foreign key", key.Name)
	}
	return found, err
}

// nearColumns is how many of the columns before it give a column its place.
const nearColumns = 2

func tableParts(side, later merge.DiffSide) parts {
	l, found := side.Layout, parts{}
	if l == nil {
		return nil
	}
	found.add("name", side.Name)
	found.add("comment", l.Message.Comment)
	found.add("collation", l.Message.Collation)
	nameOf := func(position int) string { return laterColumn(l.Columns[position], later.Layout).Name }
	for i, c := range l.Columns {
		for property, value := range []any{c.Name, c.SQLType, c.Default, c.OnUpdate, c.Comment, c.Nullable, c.AutoIncrement, c.Virtual} {
			found.add("column", nameOf(i), property, value)
		}
		for earlier := max(0, i-nearColumns); earlier < i; earlier++ {
			found.add("column", nameOf(i), "follows", nameOf(earlier))
		}
	}
	for _, index := range append(slices.Clip(l.Indexes), l.Primary) {
		for i, column := range index.Declared {
			found.add("index", index.Name, index.Unique, i, nameOf(column), index.Fields[i].Prefix)
		}
	}
	for _, index := range l.Message.Indexes {
		found.add("index", index.Name, index.Comment)
	}
	for _, check := range l.Message.Checks {
		found.add("check", check.Name, check.Expression, check.Enforced)
	}
	return found
}

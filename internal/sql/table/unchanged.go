package table

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// watched is a key of the context that an update's source is built with, once it is being watched.
type watched struct{}

// watchUnchanged finds the rows that an UPDATE sets to the values that they had, of which the engine tells a table
// nothing. Such a row is written all the same, and must clash with another transaction's change.
func watchUnchanged(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	source, ok := node.(*plan.UpdateSource)
	if !ok || ctx.Value(watched{}) != nil {
		return nil, nil
	}
	schema, err := source.GetChildSchema(ctx)
	if err != nil {
		return nil, err
	}
	targets, err := updateTargets(source, schema)
	if err != nil {
		return nil, err
	}
	rows, err := executor.Build(ctx.WithContext(context.WithValue(ctx.Context, watched{}, true)), source, row)
	if err != nil {
		return nil, err
	}
	return &unchangedRows{RowIter: rows, schema: schema, targets: targets}, nil
}

// updateTarget is a table that an UPDATE assigns to.
type updateTarget struct {
	alias string
	table *Table
	coder *coder
	// first is where its columns begin in a joined row, and assigned are those that the statement sets.
	first    int
	assigned []int
}

func updateTargets(source *plan.UpdateSource, schema sql.Schema) (targets []updateTarget, _ error) {
	for _, e := range source.UpdateExprs.ExplicitUpdateExprs() {
		set, ok := e.(*expression.SetField)
		if !ok {
			continue
		}
		column, ok := set.LeftChild.(*expression.GetField)
		if !ok {
			continue
		}
		alias := strings.ToLower(column.Table())
		i := slices.IndexFunc(targets, func(t updateTarget) bool { return t.alias == alias })
		if i < 0 {
			node, err := compat.TableCalled(source.Child, alias)
			if err != nil {
				return nil, err
			}
			t, _ := compat.TableOf(node).(*Table)
			if t == nil {
				continue
			}
			first := column.Index() - t.currentLayout().ColumnByName(column.Name())
			if first < 0 || first+len(t.layout.Columns) > len(schema) {
				t.root.LockTable(t.name)
				continue
			}
			coder := newCoder(t.layout, t.name, &t.root.storage)
			i, targets = len(targets), append(targets, updateTarget{alias: alias, table: t, coder: coder, first: first})
		}
		targets[i].assigned = append(targets[i].assigned, column.Index())
	}
	return targets, nil
}

// unchangedRows passes on rows that have the old values and then the new ones.
type unchangedRows struct {
	sql.RowIter
	schema  sql.Schema
	targets []updateTarget
}

func (u *unchangedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := u.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	before, after := row[:len(row)/2], row[len(row)/2:]
	for _, target := range u.targets {
		differs := func(i int) bool {
			order, err := u.schema[i].Type.Compare(ctx, before[i], after[i])
			return order != 0 && err == nil
		}
		if slices.ContainsFunc(target.assigned, differs) {
			continue
		}
		t := target.table
		values := before[target.first:][:len(t.layout.Columns)]
		if !t.layout.Keyless && values[t.layout.Primary.Declared[0]] == nil { // an outer join found no row
			continue
		}
		key, err := target.coder.EncodeKey(ctx, values, nil)
		if err != nil {
			return nil, err
		}
		t.root.protection.lockRow(t.name, t.layout.Primary, key)
	}
	return row, nil
}

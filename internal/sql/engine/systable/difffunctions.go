package systable

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// step leads from one commit to another, each with the name that the rows of a diff show for it.
type step struct {
	from, to         *commit.Commit
	fromName, toName string
}

func (c *call) step(from, to string) (step, error) {
	both, err := c.commitsNamed(from, to)
	if err != nil {
		return step{}, err
	}
	return step{both[0], both[1], from, to}, nil
}

// comparison reads the arguments that all diff functions take. The table's name is empty if it may be, and is, absent.
func (c *call) comparison(needsTable bool) (_ step, tableName string, _ error) {
	usage := "FROM, TO | FROM..TO | FROM...TO, [TABLE]"
	if needsTable {
		usage = "FROM, TO | FROM..TO | FROM...TO, TABLE"
	}
	args, err := c.Read(1, 3, usage)
	if err != nil {
		return step{}, "", err
	}
	if a, b, sinceBase := strings.Cut(args[0], "..."); sinceBase {
		base, err := c.mergeBase(a, b)
		if err != nil {
			return step{}, "", err
		}
		args = slices.Replace(args, 0, 1, base.Addr.String(), b)
	} else if a, b, dotted := strings.Cut(args[0], ".."); dotted {
		args = slices.Replace(args, 0, 1, a, b)
	}
	if len(args) == 3 && args[2] != "" {
		tableName = args[2]
	} else if len(args) != 2 || needsTable {
		return step{}, "", c.Misuse("wrong number of arguments", usage)
	}
	compared, err := c.step(args[0], args[1])
	return compared, tableName, err
}

// diffs returns the tables that differ, or else the one that is named.
func (s step) diffs(ctx *sql.Context, tx *vcs.Tx, tableName string) ([]*merge.Diff, error) {
	store, lineage := tx.Committed(), tx.Lineage(s.from, s.to)
	if tableName == "" {
		return merge.DiffTables(ctx, store, s.from.Root, s.to.Root, lineage)
	}
	diff, err := merge.FindDiff(ctx, store, s.from.Root, s.to.Root, lineage, tableName)
	return []*merge.Diff{diff}, err
}

// diff is the table function dolt_diff. Each side of its rows has the columns that the table had then.
func (c *call) diff() (*computedTable, error) {
	compared, tableName, err := c.comparison(true)
	if err != nil {
		return nil, err
	}
	diffs, err := compared.diffs(c.ctx, c.host.Tx(), tableName)
	if err != nil {
		return nil, err
	}
	from, to := diffs[0].From.Columns(c.ctx), diffs[0].To.Columns(c.ctx)
	if from.Schema == nil {
		from = to
	} else if to.Schema == nil {
		to = from
	}
	shape := diffShape{from, to}
	list := func(ctx *sql.Context, where Conditions, emit emitter) error {
		return shape.emitRows(ctx, compared, diffs[0], shape.limits(ctx, where), emit)
	}
	return &computedTable{schema: shape.schema(), rows: emitting(list)}, nil
}

// eachTable makes a table function with at most one row for each table that differs.
func (c *call) eachTable(
	schema sql.Schema, describe func(*sql.Context, *merge.Diff) (sql.Row, error),
) (*computedTable, error) {
	compared, tableName, err := c.comparison(false)
	if err != nil {
		return nil, err
	}
	list := func(ctx *sql.Context, _ Conditions, emit emitter) error {
		return compared.emitTables(ctx, c.host.Tx(), tableName, describe, emit)
	}
	return &computedTable{schema: schema, rows: emitting(list)}, nil
}

func (s step) emitTables(
	ctx *sql.Context, tx *vcs.Tx, tableName string, describe func(*sql.Context, *merge.Diff) (sql.Row, error),
	emit emitter,
) error {
	diffs, err := s.diffs(ctx, tx, tableName)
	if err != nil {
		return err
	}
	peek := table.InContext(ctx, func(ctx *sql.Context, diff *merge.Diff) error { return diff.Peek(ctx, nil) })
	for diff, err := range chunk.Prefetching(ctx, tx.History().Chunks, chunk.Each(diffs), peek) {
		if err != nil {
			return err
		}
		row, err := describe(ctx, diff)
		if row != nil && err == nil {
			err = emit(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func changeFlags() sql.Schema { return nullable(types.Boolean, "data_change", "schema_change") }

// changeFlagsOf returns nil for a table in which neither the rows nor the definition changed.
func changeFlagsOf(ctx *sql.Context, diff *merge.Diff) (sql.Row, error) {
	var data, schema int8
	for _, err := range diff.Changes(ctx, nil) {
		if err != nil {
			return nil, err
		}
		data = 1
		break
	}
	if relinked, err := diff.ForeignKeysChanged(ctx); err != nil {
		return nil, err
	} else if relinked || diff.SchemaChanged() || diff.From.Name != diff.To.Name {
		schema = 1
	} else if data == 0 {
		return nil, nil
	}
	return sql.Row{data, schema}, nil
}

func (c *call) diffSummary() (*computedTable, error) {
	schema := append(texts("from_table_name", "to_table_name", "diff_type"), changeFlags()...)
	return c.eachTable(schema, func(ctx *sql.Context, diff *merge.Diff) (sql.Row, error) {
		flags, err := changeFlagsOf(ctx, diff)
		kind := "modified"
		switch {
		case flags == nil:
			return nil, err
		case diff.From.Name == "":
			kind = "added"
		case diff.To.Name == "":
			kind = "dropped"
		case diff.From.Name != diff.To.Name:
			kind = "renamed"
		}
		return append(sql.Row{diff.From.Name, diff.To.Name, kind}, flags...), nil
	})
}

func (c *call) diffStat() (*computedTable, error) {
	return c.eachTable(append(texts("table_name"), nullable(types.Int64,
		"rows_unmodified", "rows_added", "rows_deleted", "rows_modified", "cells_added", "cells_deleted",
		"cells_modified", "old_row_count", "new_row_count", "old_cell_count", "new_cell_count")...), statOf)
}

func statOf(ctx *sql.Context, diff *merge.Diff) (sql.Row, error) {
	var added, deleted, modified, cellsModified int64
	for change, err := range diff.Changes(ctx, nil) {
		switch {
		case err != nil:
			return nil, err
		case change.Before == nil:
			added += int64(change.Copies)
		case change.After == nil:
			deleted += int64(change.Copies)
		default:
			modified++
			cellsModified += int64(change.Cells)
		}
	}
	from, to := diff.From.Columns(ctx), diff.To.Columns(ctx)
	oldRows, newRows := int64(diff.From.Entries), int64(diff.To.Entries)
	oldCells, newCells := oldRows*int64(len(from.Schema)), newRows*int64(len(to.Schema))
	switch {
	case added+deleted+modified == 0 && oldCells == newCells:
		return nil, nil
	case from.IsKeyless() || to.IsKeyless():
		return sql.Row{diff.Name(), nil, added, deleted, nil, nil, nil, nil, nil, nil, nil, nil}, nil
	}
	// Cells that came or went with a column are counted on the side that makes the totals agree.
	width, growth := int64(len(to.Schema)), newCells-oldCells
	cellsAdded := added * width
	if growth > 0 {
		cellsAdded = deleted*width + growth
	} else if growth == 0 {
		cellsAdded = max(added, deleted) * width
	}
	return sql.Row{
		diff.Name(), oldRows - deleted - modified, added, deleted, modified,
		cellsAdded, cellsAdded - growth, cellsModified, oldRows, newRows, oldCells, newCells,
	}, nil
}

package systable

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

func (c *call) preview(count int, usage string) (*vcs.Preview, error) {
	if len(c.Words) != count {
		return nil, c.Misuse("wrong number of arguments", usage)
	}
	return c.host.Tx().PreviewMerge(c.ctx, c.at, c.Words[0], c.Words[1])
}

// conflictSummary is dolt_preview_merge_conflicts_summary. It has a row for each table that would clash.
func (c *call) conflictSummary() (*computedTable, error) {
	preview, err := c.preview(2, "ours, theirs")
	if err != nil {
		return nil, err
	}
	schema := slices.Concat(texts("table"), nullable(types.Uint64, "num_data_conflicts", "num_schema_conflicts"))
	return &computedTable{schema: schema, rows: emitting(func(ctx *sql.Context, _ Conditions, emit emitter) error {
		names, err := preview.Tables(ctx)
		if err != nil {
			return err
		}
		for _, name := range names {
			count, err := countConflicts(ctx, preview, name)
			if _, whole := errors.AsType[*table.ClashError](err); whole {
				err = emit(sql.Row{name, nil, uint64(1)})
			} else if err == nil && count > 0 {
				err = emit(sql.Row{name, count, uint64(0)})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})}, nil
}

func countConflicts(ctx *sql.Context, preview *vcs.Preview, name string) (count uint64, _ error) {
	for _, err := range preview.Conflicts(ctx, name) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

// conflicts is dolt_preview_merge_conflicts.
func (c *call) conflicts() (*computedTable, error) {
	preview, err := c.preview(3, "ours, theirs, table")
	if err != nil {
		return nil, err
	}
	name, shape, err := findConflictShape(c.ctx, preview, c.Words[2])
	if err != nil {
		return nil, err
	}
	rows := emitting(func(ctx *sql.Context, _ Conditions, emit emitter) error {
		for conflict, err := range preview.Conflicts(ctx, name) {
			if err == nil {
				err = emit(shape.row(preview.Theirs.Addr.String(), conflict))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return &computedTable{schema: shape.schema(), rows: rows}, nil
}

// conflictShape has a table's columns on each side of a merge.
type conflictShape struct{ base, ours, theirs merge.Columns }

// findConflictShape also returns the table's name as stored. A side that lacks the table takes another's columns.
func findConflictShape(ctx *sql.Context, p *vcs.Preview, name string) (string, conflictShape, error) {
	sides, err := merge.FindDiff(ctx, p.Store, p.Ours.Root, p.Theirs.Root, nil, name)
	if err != nil {
		return "", conflictShape{}, err
	}
	if name, err = p.NameToMerge(ctx, sides.Name()); err != nil {
		return "", conflictShape{}, err
	}
	if compared, err := p.Columns(ctx, name); err != nil || compared.Base.Schema != nil {
		return name, conflictShape{compared.Base, compared.Ours, compared.Theirs}, err
	}
	origin, err := merge.DiffTable(ctx, p.Store, p.Base.Root, p.Base.Root, name, name)
	if err != nil {
		return "", conflictShape{}, err
	}
	columns := func(side merge.DiffSide) merge.Columns { return cmp.Or(side, sides.From, sides.To).Columns(ctx) }
	return name, conflictShape{columns(origin.From), columns(sides.From), columns(sides.To)}, nil
}

func (s conflictShape) schema() sql.Schema {
	schema := slices.Concat(
		texts("from_root_ish"), prefixed("base_", s.base.Schema),
		prefixed("our_", s.ours.Schema), texts("our_diff_type"),
		prefixed("their_", s.theirs.Schema), texts("their_diff_type", "dolt_conflict_id"))
	if s.ours.IsKeyless() {
		schema = append(schema, nullable(types.Uint64, "base_cardinality", "our_cardinality", "their_cardinality")...)
	}
	return append(schema, texts("violation")...)
}

func (s conflictShape) row(theirCommit string, c merge.Conflict) sql.Row {
	cells := func(columns merge.Columns, version merge.RowVersion) sql.Row {
		if version.Values == nil {
			return make(sql.Row, len(columns.Schema))
		}
		return version.Values
	}
	id := sha256.Sum256(append([]byte(theirCommit), c.Key...))
	conflictID := base64.RawStdEncoding.EncodeToString(id[:16])
	row := slices.Concat(
		sql.Row{theirCommit}, cells(s.base, c.Base),
		cells(s.ours, c.Ours), sql.Row{conflictKind(c.Base, c.Ours)},
		cells(s.theirs, c.Theirs), sql.Row{conflictKind(c.Base, c.Theirs), conflictID})
	if s.ours.IsKeyless() {
		row = append(row, c.Base.Copies, c.Ours.Copies, c.Theirs.Copies)
	}
	if c.Violation == "" {
		return append(row, nil)
	}
	return append(row, c.Violation)
}

func conflictKind(base, side merge.RowVersion) string {
	switch {
	case base.Values == nil && side.Values == nil:
		return "none"
	case base.Values == nil:
		return "added"
	case side.Values == nil:
		return "removed"
	case side.IsAsInBase:
		return "none"
	}
	return "modified"
}

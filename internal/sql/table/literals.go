package table

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/literals"
)

// buildLiterals runs an INSERT whose plan has only the first of its rows. It returns no iterator for any other.
func buildLiterals(
	ctx *sql.Context, executor sql.NodeExecBuilder, insert *plan.InsertInto, row sql.Row,
) (sql.RowIter, error) {
	var list *literals.Insert
	if session, ok := ctx.Session.(literals.Session); ok {
		list = session.TakeLiterals()
	}
	if list == nil {
		return nil, nil
	}
	destination, _ := plan.GetInsertable(insert.Destination)
	t, isOurs := destination.(*Table)
	project, isProjected := insert.Source.(*plan.Project)
	if !isOurs || !isProjected {
		return nil, literals.ErrDeclined
	}
	// The engine shows checks and computed columns each value as it was written, and only then converts it.
	fitted := len(insert.Checks()) == 0 && !t.currentLayout().HasVirtual && !computesColumns(ctx, project)
	s := &shortcut{}
	if fitted {
		if err := s.lead(ctx, insert, t); err != nil {
			return nil, err
		}
	}
	batches := make(readyBatches, list.Pages())
	err := list.Convert(ctx, insert, fitted, func(ctx *sql.Context, page int, rows []sql.Row, size int) {
		batches[page] = s.encoder.encode(ctx, rows, size)
	})
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		for _, encoded := range batch.encoded {
			s.expected.rows++
			s.expected.bytes += len(encoded.Key) + len(encoded.Value)
		}
	}
	t.expectRows(list.Count())
	s.input = &batchedRows{source: &batches}
	source, err := project.WithChildren(ctx, listedRows{project.Child, s.input})
	if err != nil {
		return nil, err
	}
	return s.build(ctx, executor, insert, source, row)
}

// computesColumns reports whether a generated column or a default depends on other columns.
func computesColumns(ctx *sql.Context, project *plan.Project) bool {
	isField := func(_ *sql.Context, e sql.Expression) bool {
		_, is := e.(*expression.GetField)
		return is
	}
	return slices.ContainsFunc(project.Projections, func(e sql.Expression) bool {
		value, isDefault := e.(*sql.ColumnDefaultValue)
		return isDefault && value != nil && transform.InspectExpr(ctx, value, isField)
	})
}

// listedRows takes the place of the plan's list of one row.
type listedRows struct {
	sql.Node
	rows sql.RowIter
}

// RowIter implements sql.ExecSourceRel.
func (l listedRows) RowIter(*sql.Context, sql.Row) (sql.RowIter, error) { return l.rows, nil }

// readyBatches is a batchSource that has all its batches already.
type readyBatches []rowBatch

func (r *readyBatches) nextBatch(ctx *sql.Context) rowBatch {
	if err := ctx.Err(); err != nil {
		return rowBatch{err: err}
	}
	if len(*r) == 0 {
		return rowBatch{err: io.EOF}
	}
	batch := (*r)[0]
	(*r)[0], *r = rowBatch{}, (*r)[1:]
	return batch
}

func (*readyBatches) Close(*sql.Context) error { return nil }

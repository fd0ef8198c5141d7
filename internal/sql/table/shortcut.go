package table

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// shortcut stands between an import's rows, which fit their columns already, and the engine, which spends more on each
// value than the writer does on a row. It inserts the rows that need no decision, and passes on the rest.
type shortcut struct {
	// RowIter gives the rows of input as the engine would insert them.
	sql.RowIter
	// input is nil if the rows do not come in batches.
	input *batchedRows
	// table is nil if the engine must see every row, and encoder if the rows cannot be encoded ahead.
	table   *Table
	encoder *rowEncoder
	// expected is what will come encoded, if that is known, until the writer has been told.
	expected struct{ rows, bytes int }
	// inserted counts the rows that the engine has not seen, and encodedAhead those of them that came encoded.
	inserted, encodedAhead uint64
}

// Importer is a sql.Session that asks how many rows of each import took the quickest way. Nothing else would show that
// a table has fallen off it.
type Importer interface{ NoteEncodedAhead(rows uint64) }

// lead has the shortcut lead to the table, unless the statement expects rows to be in its way.
func (s *shortcut) lead(ctx *sql.Context, insert *plan.InsertInto, t *Table) (err error) {
	if !insert.IsReplace && !insert.OnDupExprs.HasUpdates() {
		s.table = t
		s.encoder, err = t.newRowEncoder(ctx, insert.Source)
	}
	return err
}

// build runs insert on the rows of source.
func (s *shortcut) build(
	ctx *sql.Context, executor sql.NodeExecBuilder, insert *plan.InsertInto, source sql.Node, row sql.Row,
) (sql.RowIter, error) {
	rows, err := executor.Build(ctx, insert.WithSource(compat.Wrap(source, executor, s.over)), row)
	if err != nil {
		return nil, err
	}
	return &importResult{rows, s}, nil
}

func (s *shortcut) over(rows sql.RowIter) sql.RowIter {
	s.RowIter = rows
	return s
}

// writer is nil until the engine has inserted a row. By then it has set LAST_INSERT_ID(), and has opened the editor
// that will end the writer.
func (s *shortcut) writer() *writer {
	if s.table != nil {
		if w := s.table.root.writers[s.table.name]; w != nil && w.changed {
			return w
		}
	}
	return nil
}

func (s *shortcut) Next(ctx *sql.Context) (sql.Row, error) {
	w := s.writer()
	if w == nil {
		return s.RowIter.Next(ctx)
	}
	for {
		if err := s.insertEncoded(ctx, w); errors.Is(err, errNeedsDecision) {
			return s.RowIter.Next(ctx)
		} else if err != nil {
			return nil, err
		}
		row, err := s.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		if w.admit(ctx, nil, row) != nil {
			return row, nil // for the engine's editor to refuse
		}
		if w.row, err = w.coder.Encode(ctx, row, w.row); err != nil {
			return row, nil //nolint:nilerr // likewise
		}
		if err := s.insert(ctx, w, w.row); errors.Is(err, errNeedsDecision) {
			return row, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// insertEncoded takes rows from the input for as long as they come encoded.
func (s *shortcut) insertEncoded(ctx *sql.Context, w *writer) error {
	if s.encoder == nil {
		return nil
	}
	if s.expected.rows > 0 {
		w.rows.Expect(s.expected.rows, s.expected.bytes)
		s.expected.rows = 0
	}
	for row := s.input.peekEncoded(ctx); row.Exists(); row = s.input.peekEncoded(ctx) {
		if err := s.insert(ctx, w, row); err != nil {
			return err
		}
		if l := w.table.layout; l.AutoIncrement >= 0 {
			s.table.skipChosen(l, nextAfter(l, row)-1)
		}
		s.input.skip()
		s.encodedAhead++
	}
	return nil
}

// errNeedsDecision is for a row that is a duplicate or an orphan. The statement decides whether it ends there.
var errNeedsDecision = errors.New("the row is for the engine")

func (s *shortcut) insert(ctx *sql.Context, w *writer, row layout.Row) error {
	var e *enforcer
	if cascade := s.table.root.cascade; cascade != nil {
		e = cascade.enforcers[w.name]
		if found, err := e.hasParents(ctx, row); err != nil {
			return err
		} else if !found {
			return errNeedsDecision
		}
	}
	if err := w.insertEncoded(ctx, row); err != nil {
		if sql.ErrPrimaryKeyViolation.Is(err) || sql.ErrUniqueKeyViolation.Is(err) {
			return errNeedsDecision
		}
		return err
	}
	if e != nil {
		e.tellFinders(row)
	}
	s.inserted++
	return nil
}

// importResult adds the shortcut's rows to the engine's count.
type importResult struct {
	sql.RowIter
	shortcut *shortcut
}

// GetChildIter implements sql.MutableRowIter, by which the engine puts its counter underneath.
func (r *importResult) GetChildIter() sql.RowIter { return r.RowIter }

// WithChildIter implements sql.MutableRowIter.
func (r *importResult) WithChildIter(rows sql.RowIter) sql.RowIter {
	return &importResult{rows, r.shortcut}
}

func (r *importResult) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err != nil || !types.IsOkResult(row) {
		return row, err
	}
	result := types.GetOkResult(row)
	result.RowsAffected += r.shortcut.inserted
	ctx.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
	if importer, ok := ctx.Session.(Importer); ok {
		importer.NoteEncodedAhead(r.shortcut.encodedAhead)
	}
	return sql.Row{result}, nil
}

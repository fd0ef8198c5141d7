package table

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/loaddata"
)

// buildLoad runs LOAD DATA, and returns no iterator for any other insert.
//
// A plain file is parsed and converted on other goroutines, so a row that fits goes straight to the table's writer.
// The engine, which spends more on each value than the writer does on a row, sees only the others.
func buildLoad(
	ctx *sql.Context, executor sql.NodeExecBuilder, insert *plan.InsertInto, row sql.Row,
) (sql.RowIter, error) {
	file := insert.Source
	if project, ok := file.(*plan.Project); ok {
		file = project.Child
	}
	load, ok := file.(*plan.LoadData)
	if !ok {
		return nil, nil
	}
	destination, err := plan.GetInsertable(insert.Destination)
	if err != nil {
		return nil, err
	}
	if !isPlain(insert, load) {
		return buildStrictLoad(ctx, executor, insert, load, row)
	}
	shortcut := &shortcut{}
	var encoder *loadEncoder
	if t, ok := destination.(*Table); ok && !insert.IsReplace && !t.mayNeedParents(ctx) {
		shortcut.table = t
		if encoder, err = t.newLoadEncoder(ctx, insert.Source); err != nil {
			return nil, err
		}
	}
	source, err := wrapFile(ctx, executor, insert.Source, func(rows sql.RowIter) sql.RowIter {
		shortcut.file = readAhead(ctx, rows.(*loaddata.Rows), encoder)
		return shortcut.file
	})
	if err != nil {
		return nil, err
	}
	rows, err := executor.Build(ctx, insert.WithSource(compat.Wrap(source, executor, shortcut.over)), row)
	if err != nil {
		return nil, err
	}
	return &loadResult{rows, shortcut}, nil
}

// isPlain picks the loads in which a row fits its table once each of its fields fits its column.
func isPlain(insert *plan.InsertInto, load *plan.LoadData) bool {
	needsWholeRow := func(c *sql.Column) bool {
		isLoaded := len(load.ColNames) == 0 ||
			slices.ContainsFunc(load.ColNames, func(name string) bool { return strings.EqualFold(name, c.Name) })
		if c.Generated != nil || types.IsGeometry(c.Type) {
			return true
		}
		return !isLoaded && (c.Default == nil && !c.Nullable && !c.AutoIncrement || !c.Default.IsLiteral())
	}
	return load.SetExprs == nil &&
		!slices.ContainsFunc(load.UserVars, func(e sql.Expression) bool { return e != nil }) &&
		len(insert.Checks()) == 0 && !slices.ContainsFunc(load.DestSch, needsWholeRow)
}

// buildStrictLoad reads the file in step with the table, so that an error in a whole row can name its line.
func buildStrictLoad(
	ctx *sql.Context, executor sql.NodeExecBuilder, insert *plan.InsertInto, load *plan.LoadData, row sql.Row,
) (sql.RowIter, error) {
	strict := &loaddata.Strict{Schema: load.DestSch, Checks: insert.Checks()}
	source, err := wrapFile(ctx, executor, insert.Source, func(rows sql.RowIter) sql.RowIter {
		strict.File = rows.(*loaddata.Rows)
		return rows
	})
	if err != nil {
		return nil, err
	}
	return executor.Build(ctx, insert.WithSource(compat.Wrap(source, executor, func(rows sql.RowIter) sql.RowIter {
		strict.RowIter = rows
		return strict
	})), row)
}

func wrapFile(
	ctx *sql.Context, executor sql.NodeExecBuilder, source sql.Node, wrap func(sql.RowIter) sql.RowIter,
) (sql.Node, error) {
	source, _, err := transform.Node(ctx, source,
		func(_ *sql.Context, n sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if _, isFile := n.(*plan.LoadData); !isFile {
				return n, transform.SameTree, nil
			}
			return compat.Wrap(n, executor, wrap), transform.NewTree, nil
		})
	return source, err
}

// shortcut inserts the rows that need no decision, and passes on the rest.
type shortcut struct {
	sql.RowIter
	// table is nil if the engine must see every row.
	table *Table
	// file is what the RowIter reads.
	file     *ahead
	inserted uint64
}

func (s *shortcut) over(rows sql.RowIter) sql.RowIter {
	s.RowIter = rows
	return s
}

func (s *shortcut) Next(ctx *sql.Context) (sql.Row, error) {
	var w *writer
	if s.table != nil {
		w = s.table.root.writers[s.table.name] // nil until the engine's editor has opened it, and so will also end it
	}
	for {
		if w != nil {
			if err := s.insertEncoded(ctx, w); err != nil {
				return nil, err
			}
		}
		row, err := s.RowIter.Next(ctx)
		if err != nil || w == nil {
			return row, err
		}
		if w.admit(ctx, nil, row) != nil {
			return row, nil // for the engine's editor to refuse
		}
		switch err := w.insert(ctx, row); {
		case err == nil:
			s.inserted++
		case needsDecision(err):
			return row, nil
		default:
			return nil, err
		}
	}
}

// insertEncoded takes rows from the file for as long as they come encoded and fit.
func (s *shortcut) insertEncoded(ctx *sql.Context, w *writer) error {
	for row := s.file.peekEncoded(); row.Exists(); row = s.file.peekEncoded() {
		if err := w.insertEncoded(ctx, row); needsDecision(err) {
			break
		} else if err != nil {
			return err
		}
		s.file.skip()
		s.inserted++
	}
	return nil
}

func needsDecision(err error) bool {
	return err != nil && (sql.ErrPrimaryKeyViolation.Is(err) || sql.ErrUniqueKeyViolation.Is(err) ||
		sql.ErrInsertIntoNonNullableProvidedNull.Is(err))
}

// loadResult adds the shortcut's rows to the engine's count.
type loadResult struct {
	sql.RowIter
	shortcut *shortcut
}

// GetChildIter implements sql.MutableRowIter, by which the engine puts its counter underneath.
func (r *loadResult) GetChildIter() sql.RowIter { return r.RowIter }

// WithChildIter implements sql.MutableRowIter.
func (r *loadResult) WithChildIter(rows sql.RowIter) sql.RowIter {
	return &loadResult{rows, r.shortcut}
}

func (r *loadResult) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err != nil || !types.IsOkResult(row) {
		return row, err
	}
	result := types.GetOkResult(row)
	result.RowsAffected += r.shortcut.inserted
	ctx.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
	return sql.Row{result}, nil
}

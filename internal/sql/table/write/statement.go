// Package write runs INSERT, REPLACE, UPDATE, DELETE and LOAD DATA in the engine's place, and gives their rows to a
// table.Editor. A Recipe runs a statement of a known shape without a plan, and has idle cores work ahead on a long one.
package write

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
)

// Run runs an INSERT, an UPDATE or a DELETE in the engine's place. The engine's plan only finds the rows and the
// values that the statement names. Each table's coder then makes the whole row, and its editor stores it.
func Run(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, outer sql.Row) (sql.RowIter, error) {
	var run func(*statement, *sql.Context) error
	var returning []sql.Expression
	switch n := node.(type) {
	case *plan.InsertInto:
		run, returning = func(s *statement, ctx *sql.Context) error { return s.insert(ctx, n) }, n.Returning
	case *plan.Update:
		run, returning = func(s *statement, ctx *sql.Context) error { return s.update(ctx, n) }, n.Returning
	case *plan.DeleteFrom:
		run, returning = func(s *statement, ctx *sql.Context) error { return s.delete(ctx, n) }, n.Returning
	default:
		return nil, nil
	}
	s := &statement{executor: executor, outer: outer}
	for _, e := range returning {
		e, err := execution.AsItRuns(ctx, e)
		if err != nil {
			return nil, err
		}
		s.returning = append(s.returning, e)
	}
	compute := func(ctx *sql.Context) ([]sql.Row, error) { return s.complete(ctx, run) }
	return &lazyRows{write: node, compute: compute}, nil
}

// lazyRows does all of a statement's work when its first row is asked for.
type lazyRows struct {
	// write is the plan, if there is one.
	write   sql.Node
	compute func(*sql.Context) ([]sql.Row, error)
	rows    []sql.Row
}

func (l *lazyRows) Next(ctx *sql.Context) (row sql.Row, err error) {
	if compute := l.compute; compute != nil {
		l.compute = nil
		if l.rows, err = compute(ctx); err != nil {
			return nil, err
		}
	}
	if len(l.rows) == 0 {
		return nil, io.EOF
	}
	row, l.rows = l.rows[0], l.rows[1:]
	return row, nil
}

func (*lazyRows) Close(*sql.Context) error { return nil }

// statement is one run of a write.
type statement struct {
	executor sql.NodeExecBuilder
	outer    sql.Row
	editors  []*table.Editor
	// skips is set if a row that breaks a constraint is left out with a warning.
	skips bool

	returning []sql.Expression
	returned  []sql.Row
	result    types.OkResult
	// updates counts the rows of an UPDATE.
	updates plan.UpdateInfo
	// generatedKey is the first AUTO_INCREMENT value that was generated for a row which is now stored, or 0.
	generatedKey uint64
	// setsInsertID is set once LAST_INSERT_ID has been called with an argument.
	setsInsertID bool
}

// complete keeps all of the statement's changes, or none.
func (s *statement) complete(ctx *sql.Context, run func(*statement, *sql.Context) error) ([]sql.Row, error) {
	defer func() {
		for _, e := range s.editors {
			e.Discard()
		}
	}()
	if err := run(s, functions.NotingInsertID(ctx, &s.setsInsertID)); err != nil {
		if len(s.editors) > 0 {
			err = s.editors[0].Table.WordForeignKey(ctx, err)
		}
		return nil, err
	}
	for _, e := range s.editors {
		if err := e.Close(ctx); err != nil {
			return nil, err
		}
	}
	session := ctx.GetLastQueryInfo()
	session.RowCount.Store(int64(s.result.RowsAffected)) //nolint:gosec // a count of rows
	if s.generatedKey != 0 {
		s.result.InsertID = s.generatedKey
		session.LastInsertId.Store(int64(s.generatedKey)) //nolint:gosec // the bits are wanted
	} else if s.setsInsertID {
		s.result.InsertID = uint64(session.LastInsertId.Load()) //nolint:gosec // the bits are wanted
	}
	if len(s.returning) > 0 {
		return s.returned, nil
	}
	return []sql.Row{{s.result}}, nil
}

// open gives the editor of a table, and a coder for its rows.
func (s *statement) open(ctx *sql.Context, t *table.Table, ignores bool) (*table.Editor, *coding.Coder, error) {
	contents, err := t.Current(ctx)
	if err != nil {
		return nil, nil, err
	}
	e, c := &table.Editor{Table: t}, coding.NewCoder(contents.Layout, t.Name(), &t.Root.Storage)
	s.editors, c.Ignores = append(s.editors, e), ignores
	return e, c, nil
}

// foundRows visits the rows that a statement finds, until the first error.
type foundRows func(visit func(sql.Row) error) error

// rowsOf runs a part of the plan. Its errors are never excused, since it could not go on rightly after one.
func (s *statement) rowsOf(ctx *sql.Context, source sql.Node) foundRows {
	return func(visit func(sql.Row) error) error {
		rows, err := s.executor.Build(ctx, source, s.outer)
		if err != nil {
			return err
		}
		return table.DrainRows(ctx, rows, visit)
	}
}

// skipped turns a broken constraint into a warning, if the statement leaves such rows out.
func (s *statement) skipped(ctx *sql.Context, err error) error {
	if err == nil || !s.skips {
		return err
	}
	switch {
	case sql.ErrCheckConstraintViolated.Is(err):
		const erCheckViolated = 3819
		ctx.Warn(erCheckViolated, "%s", err.Error())
	case table.IsDuplicate(err), sql.ErrForeignKeyChildViolation.Is(err), sql.ErrForeignKeyParentViolation.Is(err):
		coding.Warn(ctx, err)
	default:
		return err
	}
	return nil
}

// give evaluates the RETURNING clause, if there is one.
func (s *statement) give(ctx *sql.Context, row sql.Row) (err error) {
	if len(s.returning) == 0 {
		return nil
	}
	values := make(sql.Row, len(s.returning))
	for i, e := range s.returning {
		if values[i], err = e.Eval(ctx, row); err != nil {
			return err
		}
	}
	s.returned = append(s.returned, values)
	return nil
}

func countsFoundRows(ctx *sql.Context) bool {
	return ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0
}

// assignment gives a column of a table a value.
type assignment struct {
	column int
	// value is nil for DEFAULT, unless constant takes its place in a Recipe.
	value    sql.Expression
	constant func(*sql.Context) (literals.Constant, error)
}

func newAssignment(ctx *sql.Context, c *coding.Coder, column int, value sql.Expression) (a assignment, err error) {
	a.column = column
	if _, isDefault := value.(*expression.Wrapper); isDefault {
		return a, nil
	}
	if generated := &c.Layout.Columns[column]; generated.Generated {
		return a, sql.ErrGeneratedColumnValue.New(generated.Name, c.Table)
	}
	if _, isLiteral := value.(*expression.Literal); isLiteral {
		a.value = value
		return a, nil
	}
	if types.IsJSON(c.Layout.Columns[column].Codec.Type) {
		value = functions.KeepingDocuments(ctx, value)
	}
	if value, err = execution.AsItRuns(ctx, value); err == nil {
		a.value, err = execution.WithListedCases(ctx, value)
	}
	return a, err
}

// assigned evaluates an assignment to a stored row. own is the part of row that belongs to the table.
func (s *statement) assigned(ctx *sql.Context, c *coding.Coder, a assignment, row, own sql.Row) (any, error) {
	switch column := &c.Layout.Columns[a.column]; {
	case a.constant != nil:
	case a.value == nil && column.Generated:
		return own[a.column], nil // Revise computes it, if its inputs change
	case a.value == nil && column.AutoIncrement:
		return column.Codec.Type.Zero(), nil
	case a.value == nil:
		return c.StatedDefault(ctx, a.column, own)
	}
	given, err := a.evaluate(ctx, row)
	if err != nil {
		return nil, err
	}
	// A text that is there already stays, since Dolt stores any character in any column.
	if text, isText := given.Value.(string); isText && own[a.column] == text {
		return text, nil
	}
	return c.FitGiven(ctx, a.column, given.Value, given.Type)
}

func (a assignment) evaluate(ctx *sql.Context, row sql.Row) (literals.Constant, error) {
	if a.constant != nil {
		return a.constant(ctx)
	}
	return literals.Evaluate(ctx, a.value, row)
}

func columnsOf(assignments []assignment) (columns []int) {
	for _, a := range assignments {
		if !slices.Contains(columns, a.column) {
			columns = append(columns, a.column)
		}
	}
	return columns
}

package execution

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine's ROW_COUNT and FOUND_ROWS read what the session knows at each row, and any scan of their own statement
// that has ended by then has overwritten it.
// And its SQL_CALC_FOUND_ROWS counts neither the rows before an OFFSET nor those after the LIMIT of a UNION.
func RowCounts() hook.Correction {
	return hook.Correction{
		Name:       "rowcounts",
		Expression: readCountsFirst,
		Plan:       hook.OverPlan(countWholeUnion),
		Iterator:   countSkippedRows,
	}
}

func readCountsFirst(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case *function.RowCount, *function.FoundRows:
		count, err := e.Eval(ctx, nil)
		return expression.NewLiteral(count, e.Type(ctx)), transform.NewTree, err
	}
	return e, transform.SameTree, nil
}

func countWholeUnion(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	union, ok := root.(*plan.SetOp)
	session, known := ctx.Session.(hook.Session)
	if !ok || union.Limit == nil || !known || !countsFoundRows(session.Statement()) {
		return root, transform.SameTree, nil
	}
	whole := *union
	whole.Limit, whole.Offset = nil, nil
	var rows sql.Node = &whole
	if union.Offset != nil {
		rows = plan.NewOffset(union.Offset, rows)
	}
	return plan.NewLimit(union.Limit, rows).WithCalcFoundRows(true), transform.NewTree, nil
}

func countsFoundRows(statement sqlparser.Statement) bool {
	switch s := statement.(type) {
	case *sqlparser.SetOp:
		return countsFoundRows(s.Left)
	case *sqlparser.ParenSelect:
		return countsFoundRows(s.Select)
	case *sqlparser.Select:
		return s.QueryOpts.SQLCalcFoundRows
	}
	return false
}

func countSkippedRows(
	ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row,
) (sql.RowIter, error) {
	limit, ok := node.(*plan.Limit)
	if ok && sortsAndCounts(limit.Child) {
		// The sort has the limit too, and counts only if it is asked for a row.
		if n, err := iters.GetInt64Value(ctx, limit.Limit); n == 0 && err == nil {
			return executor.Build(ctx, limit.Child, row)
		}
	}
	if !ok || !limit.CalcFoundRows {
		return nil, nil
	}
	offset, ok := limit.Child.(*plan.Offset)
	if !ok {
		return nil, nil
	}
	counter := &foundRows{}
	counted := *limit
	counted.Child = plantree.Wrap(
		plan.NewOffset(offset.Offset, plantree.Wrap(offset.Child, executor, func(rows sql.RowIter) sql.RowIter {
			return &plantree.Filtered{RowIter: rows, Keep: func(*sql.Context, sql.Row) (bool, error) {
				counter.count++
				return true, nil
			}}
		})),
		executor,
		func(rows sql.RowIter) sql.RowIter { return rows },
	)
	var err error
	if counter.RowIter, err = executor.Build(ctx, &counted, row); err != nil {
		return nil, err
	}
	return counter, nil
}

func sortsAndCounts(node sql.Node) bool {
	switch n := node.(type) {
	case *plan.Project, *plan.Offset:
		return sortsAndCounts(n.Children()[0])
	case *plan.TopN:
		return n.CalcFoundRows
	case *plan.Limit: // of firstOfTwo
		return sortsAndCounts(n.Child)
	}
	return false
}

// foundRows tells the session how many rows came to an OFFSET.
type foundRows struct {
	sql.RowIter
	count int64
}

func (f *foundRows) Close(ctx *sql.Context) error {
	err := f.RowIter.Close(ctx)
	ctx.GetLastQueryInfo().FoundRows.Store(f.count)
	return err
}

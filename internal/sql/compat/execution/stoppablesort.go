package execution

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Once the engine has the rows of a sort, it no longer looks whether its statement was stopped.
func StoppableSort() hook.Correction {
	return hook.Correction{Name: "stoppablesort", Iterator: sortUntilStopped}
}

func sortUntilStopped(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.Sort:
		input, err := executor.Build(ctx, n.Child, row)
		if err != nil {
			return nil, err
		}
		return iters.NewSortIter(stoppableOrder(n.SortConditions), counted(input, math.MaxInt64)), nil
	case *plan.TopN:
		limit, err := iters.GetInt64Value(ctx, n.Limit)
		if err != nil || limit == 1 || limit == 0 && !n.CalcFoundRows {
			return nil, err
		}
		input, err := executor.Build(ctx, n.Child, row)
		if err != nil {
			return nil, err
		}
		if limit == 0 { // for which the engine would read no row, and so count none
			return &iters.LimitIter{CalcFoundRows: true, ChildIter: input}, nil
		}
		return iters.NewTopRowsIter(
			stoppableOrder(n.SortConditions),
			limit,
			n.CalcFoundRows,
			counted(input, limit),
		), nil
	}
	return nil, nil
}

// counted tells the limit on memory of the first rows, as many as are kept.
func counted(rows sql.RowIter, kept int64) sql.RowIter {
	return &plantree.Filtered{RowIter: rows, Keep: func(ctx *sql.Context, row sql.Row) (bool, error) {
		if kept--; kept >= 0 {
			limits.Keep(ctx, row, 0)
		}
		return true, nil
	}}
}

func stoppableOrder(order sql.SortConditions) sql.SortConditions {
	if order = slices.Clone(order); len(order) > 0 {
		order[0].Expr = stoppableKey{order[0].Expr}
	}
	return order
}

type stoppableKey struct{ sql.Expression }

func (k stoppableKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if err := turns.SmallStep(ctx); err != nil {
		return nil, err
	}
	return k.Expression.Eval(ctx, row)
}

package execution

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine tells rows apart by a 64-bit hash of their printed form, mostly without a collation.
func Distinct() hook.Correction {
	return hook.Correction{Name: "distinct", Iterator: runDistinct}
}

func runDistinct(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.Distinct:
		return executor.Build(
			ctx,
			plantree.Wrap(n.Child, executor, scalar.NewRowSet(scalar.KeyerOfSchema(n.Schema(ctx))).OnlyNew),
			row,
		)
	case *plan.SetOp:
		return buildSetOp(ctx, executor, n, row)
	case *plan.RecursiveCte:
		return buildRecursion(ctx, executor, n, row)
	}
	return nil, nil
}

// buildSetOp also sorts before it skips an OFFSET, which the engine does the other way round.
func buildSetOp(ctx *sql.Context, executor sql.NodeExecBuilder, op *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	var node sql.Node = &plantree.WrappedNode{
		Node: op,
		Open: func(ctx *sql.Context, row sql.Row) (sql.RowIter, error) { return combine(ctx, executor, op, row) },
	}
	switch {
	case len(op.SortConditions) == 0:
	case op.Limit != nil && op.Offset == nil:
		node = plan.NewTopN(op.SortConditions, op.Limit, node)
	default:
		node = plan.NewSort(op.SortConditions, node)
	}
	if op.Offset != nil {
		node = plan.NewOffset(op.Offset, node)
	}
	if op.Limit != nil {
		node = plan.NewLimit(op.Limit, node)
	}
	return executor.Build(ctx, node, row)
}

func combine(ctx *sql.Context, executor sql.NodeExecBuilder, op *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	rows, err := executor.Build(ctx, op.Left(), row)
	if err != nil {
		return nil, err
	}
	openRight := func(ctx *sql.Context) (sql.RowIter, error) { return executor.Build(ctx, op.Right(), row) }
	if op.SetOpType == plan.UnionType {
		rows = &iters.UnionIter{Cur: rows, NextIter: openRight}
	}
	if op.Distinct {
		rows = scalar.NewRowSet(scalar.KeyerOfSchema(op.Schema(ctx))).OnlyNew(rows)
	}
	if op.SetOpType == plan.UnionType {
		return rows, nil
	}
	var right *scalar.RowSet
	return &plantree.Filtered{RowIter: rows, Keep: func(ctx *sql.Context, row sql.Row) (_ bool, err error) {
		if right == nil {
			right = scalar.NewRowSet(scalar.KeyerOfSchema(op.Schema(ctx)))
			if err := right.AddAll(ctx, openRight); err != nil {
				return false, err
			}
		}
		matched, err := right.Take(ctx, row)
		return matched == (op.SetOpType == plan.IntersectType), err
	}}, nil
}

// buildRecursion leaves the engine a UNION ALL of parts that give only new rows.
func buildRecursion(
	ctx *sql.Context, executor sql.NodeExecBuilder, cte *plan.RecursiveCte, row sql.Row,
) (sql.RowIter, error) {
	union := cte.Union()
	if !union.Distinct {
		return nil, nil
	}
	seen := scalar.NewRowSet(scalar.KeyerOfSchema(cte.Schema(ctx)))
	first, next := plantree.Wrap(cte.Left(), executor, seen.OnlyNew), plantree.Wrap(cte.Right(), executor, seen.OnlyNew)
	all := plan.NewRecursiveCte(first, next, cte.Name(), cte.ColumnNames, false, union.Limit, union.SortConditions)
	return executor.Build(ctx, all.WithSchema(cte.Schema(ctx)).WithWorking(cte.Working), row)
}

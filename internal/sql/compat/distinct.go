package compat

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine tells rows apart by a 64-bit hash of their printed form, mostly without a collation.
func init() {
	register(Correction{Name: "distinct", Order: orderOfGathering, Iterator: runDistinct})
}

func runDistinct(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.Distinct:
		return executor.Build(ctx, Wrap(n.Child, executor, newRowSet(keyerOfSchema(n.Schema(ctx))).onlyNew), row)
	case *plan.SetOp:
		return buildSetOp(ctx, executor, n, row)
	case *plan.RecursiveCte:
		return buildRecursion(ctx, executor, n, row)
	}
	return nil, nil
}

// rowSet counts rows, taking those for the same that are equal in SQL.
type rowSet struct {
	keys   *keyer
	counts numbers
}

func newRowSet(keys *keyer) *rowSet { return &rowSet{keys: keys} }

// addNew adds a row unless the set has it, and reports whether it did.
func (s *rowSet) addNew(ctx *sql.Context, row sql.Row) (bool, error) {
	key, err := s.keys.of(ctx, row)
	if err != nil || s.counts.get(key) > 0 {
		return false, err
	}
	limits.Keep(ctx, nil, len(key))
	s.counts.set(key, 1)
	return true, nil
}

func (s *rowSet) add(ctx *sql.Context, row sql.Row) error {
	key, err := s.keys.of(ctx, row)
	limits.Keep(ctx, nil, len(key))
	s.counts.set(key, s.counts.get(key)+1)
	return err
}

// take removes one copy of a row, and reports whether there was one.
func (s *rowSet) take(ctx *sql.Context, row sql.Row) (bool, error) {
	key, err := s.keys.of(ctx, row)
	if err != nil || s.counts.get(key) == 0 {
		return false, err
	}
	s.counts.set(key, s.counts.get(key)-1)
	return true, nil
}

// onlyNew drops the rows that the set has, and adds the others to it.
func (s *rowSet) onlyNew(rows sql.RowIter) sql.RowIter { return &filtered{rows, s.addNew} }

type filtered struct {
	sql.RowIter
	keep func(*sql.Context, sql.Row) (bool, error)
}

func (f *filtered) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := f.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		if keep, err := f.keep(ctx, row); keep || err != nil {
			return row, err
		}
	}
}

// buildSetOp also sorts before it skips an OFFSET, which the engine does the other way round.
func buildSetOp(ctx *sql.Context, executor sql.NodeExecBuilder, op *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	var node sql.Node = &wrappedNode{
		op, func(ctx *sql.Context, row sql.Row) (sql.RowIter, error) { return combine(ctx, executor, op, row) },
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
		rows = newRowSet(keyerOfSchema(op.Schema(ctx))).onlyNew(rows)
	}
	if op.SetOpType == plan.UnionType {
		return rows, nil
	}
	var right *rowSet
	return &filtered{rows, func(ctx *sql.Context, row sql.Row) (_ bool, err error) {
		if right == nil {
			right = newRowSet(keyerOfSchema(op.Schema(ctx)))
			if err := right.addAll(ctx, openRight); err != nil {
				return false, err
			}
		}
		matched, err := right.take(ctx, row)
		return matched == (op.SetOpType == plan.IntersectType), err
	}}, nil
}

func (s *rowSet) addAll(ctx *sql.Context, open func(*sql.Context) (sql.RowIter, error)) error {
	rows, err := open(ctx)
	if err != nil {
		return err
	}
	err = eachRow(ctx, rows, func(row sql.Row) error { return s.add(ctx, row) })
	return cmp.Or(err, rows.Close(ctx))
}

// buildRecursion leaves the engine a UNION ALL of parts that give only new rows.
func buildRecursion(
	ctx *sql.Context, executor sql.NodeExecBuilder, cte *plan.RecursiveCte, row sql.Row,
) (sql.RowIter, error) {
	union := cte.Union()
	if !union.Distinct {
		return nil, nil
	}
	seen := newRowSet(keyerOfSchema(cte.Schema(ctx)))
	first, next := Wrap(cte.Left(), executor, seen.onlyNew), Wrap(cte.Right(), executor, seen.onlyNew)
	all := plan.NewRecursiveCte(first, next, cte.Name(), cte.ColumnNames, false, union.Limit, union.SortConditions)
	return executor.Build(ctx, all.WithSchema(cte.Schema(ctx)).WithWorking(cte.Working), row)
}

package execution

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine computes the keys of a sort anew for each comparison, which is slow, and makes ORDER BY RAND() favour the
// last rows. With LIMIT 1 it ignores an error in a key. And once it has the rows, it cannot be stopped.
func Sorts() hook.Correction {
	return hook.Correction{Name: "sorts", Iterator: runSort}
}

func runSort(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.Sort:
		return newSorter(ctx, n.SortConditions, math.MaxInt64).over(ctx, executor, n.Child, row)
	case *plan.TopN:
		return BuildTop(ctx, executor, n, row, nil)
	}
	return nil, nil
}

// BuildTop runs a sort with a limit. Unless noteLast is nil, it is given the keys of the last row that would be kept so
// far, now and then. A later row is of no use unless it sorts before those.
func BuildTop(
	ctx *sql.Context, executor sql.NodeExecBuilder, top *plan.TopN, row sql.Row, noteLast func(*sql.Context, sql.Row),
) (sql.RowIter, error) {
	limit, err := iters.GetInt64Value(ctx, top.Limit)
	if err != nil {
		return nil, err
	} else if limit == 0 && !top.CalcFoundRows {
		return sql.RowsToRowIter(), nil
	}
	s := newSorter(ctx, top.SortConditions, limit)
	s.countsRows, s.noteLast = top.CalcFoundRows, noteLast
	return s.over(ctx, executor, top.Child, row)
}

// sorter keeps the first rows in an order, with their keys. Rows that sort alike stay as they came.
type sorter struct {
	ordering
	limit      int64
	countsRows bool
	noteLast   func(*sql.Context, sql.Row)

	ctx *sql.Context
	// kept becomes a heap once it has reached the limit, with the last in order on top.
	kept []keyedRow
	seen int64
	// failure is the first error of a comparison.
	failure error
}

type keyedRow struct {
	keys, row sql.Row
	arrival   int64
}

func newSorter(ctx *sql.Context, order sql.SortConditions, limit int64) *sorter {
	s := &sorter{limit: limit}
	for _, key := range order {
		s.add(ctx, key.Expr, key.Order)
	}
	return s
}

func (s *sorter) over(ctx *sql.Context, executor sql.NodeExecBuilder, child sql.Node, row sql.Row) (sql.RowIter, error) {
	input, err := executor.Build(ctx, child, row)
	if err != nil {
		return nil, err
	}
	return sortedRows{&plantree.Gathered{Input: input, Compute: s.compute}, s}, nil
}

type sortedRows struct {
	sql.RowIter
	sorter *sorter
}

func (r sortedRows) Close(ctx *sql.Context) error {
	if r.sorter.countsRows {
		ctx.GetLastQueryInfo().FoundRows.Store(r.sorter.seen)
	}
	return r.RowIter.Close(ctx)
}

func (s *sorter) compute(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
	const rowsPerNote = 16
	s.ctx = ctx
	var keys sql.Row
	err := plantree.EachRow(ctx, input, func(row sql.Row) (err error) {
		if s.seen++; s.limit == 0 {
			return nil
		}
		if keys, err = plantree.Evaluate(ctx, keys[:0], s.exprs, row); err != nil {
			return err
		}
		s.take(keyedRow{keys, row, s.seen})
		if s.noteLast != nil && s.seen >= s.limit && s.seen%rowsPerNote == 0 {
			s.noteLast(ctx, s.kept[0].keys)
		}
		return s.failure
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(s.kept, s.compareRows)
	rows := make([]sql.Row, len(s.kept))
	for i := range rows {
		rows[i] = s.kept[i].row
	}
	s.kept = nil
	return rows, s.failure
}

// take copies the keys of a row that it keeps.
func (s *sorter) take(next keyedRow) {
	if int64(len(s.kept)) == s.limit {
		if last := &s.kept[0]; s.compareRows(next, *last) < 0 {
			*last = keyedRow{append(last.keys[:0], next.keys...), next.row, next.arrival}
			s.sink(0)
		}
		return
	}
	limits.Keep(s.ctx, next.row, s.bytesOf(next.keys))
	next.keys = slices.Clone(next.keys)
	if s.kept = append(s.kept, next); int64(len(s.kept)) == s.limit {
		for at := len(s.kept) / 2; at >= 0; at-- {
			s.sink(at)
		}
	}
}

// bytesOf leaves out the values that are the row's own.
func (s *sorter) bytesOf(keys sql.Row) int {
	const perRow, perKey = 32, 16
	size := perRow + perKey*len(keys)
	for i, key := range s.exprs {
		if !plantree.IsOfType[*expression.GetField](key) {
			size += limits.RoughSize(keys[i : i+1])
		}
	}
	return size
}

func (s *sorter) compareRows(a, b keyedRow) int {
	if s.failure != nil {
		return 0
	}
	order, err := s.compare(s.ctx, a.keys, b.keys)
	s.failure = cmp.Or(err, turns.SmallStep(s.ctx))
	return cmp.Or(order, cmp.Compare(a.arrival, b.arrival))
}

// sink moves a row down the heap to its place.
func (s *sorter) sink(at int) {
	for child := 2*at + 1; child < len(s.kept); at, child = child, 2*child+1 {
		if child+1 < len(s.kept) && s.compareRows(s.kept[child+1], s.kept[child]) > 0 {
			child++
		}
		if s.compareRows(s.kept[child], s.kept[at]) <= 0 {
			return
		}
		s.kept[at], s.kept[child] = s.kept[child], s.kept[at]
	}
}

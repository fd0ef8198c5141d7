package execution

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine gets several kinds of window frame wrong, and partitions rows without their collation.
func Window() hook.Correction {
	return hook.Correction{Name: "window", Iterator: runWindow}
}

func runWindow(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	if n, ok := node.(*plan.Window); ok {
		return buildWindow(ctx, executor, n, row)
	}
	return nil, nil
}

// buildWindow keeps the rows in the order that they come in.
func buildWindow(ctx *sql.Context, executor sql.NodeExecBuilder, node *plan.Window, row sql.Row) (sql.RowIter, error) {
	input, err := executor.Build(ctx, node.Child, row)
	if err != nil {
		return nil, err
	}
	return &plantree.Gathered{Input: input, Compute: func(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
		var in, out []sql.Row
		err := plantree.EachRow(ctx, input, func(row sql.Row) error {
			limits.Keep(ctx, row, 0)
			in, out = append(in, row), append(out, make(sql.Row, len(node.SelectExprs)))
			return nil
		})
		if err != nil {
			return nil, err
		}
		for column, e := range node.SelectExprs {
			if err := computeColumn(ctx, e, in, func(row int, value any) { out[row][column] = value }); err != nil {
				return nil, err
			}
		}
		return out, nil
	}}, nil
}

func computeColumn(ctx *sql.Context, e sql.Expression, rows []sql.Row, set func(row int, value any)) error {
	if alias, ok := e.(*expression.Alias); ok {
		e = alias.Child
	}
	function, ok := e.(sql.WindowAdaptableExpression)
	if !ok {
		for i, row := range rows {
			value, err := e.Eval(ctx, row)
			if err != nil {
				return err
			}
			set(i, value)
		}
		return nil
	}
	if function.Window() == nil {
		return plan.ErrAggregationMissingWindow
	}
	s, err := sortForWindow(ctx, function.Window(), rows)
	if err != nil {
		return err
	}
	compute, err := s.computer(ctx, function)
	if err != nil {
		return err
	}
	for partition := (sql.WindowInterval{}); partition.End < len(rows); {
		if partition, err = s.run(ctx, partition.End, len(s.definition.PartitionBy)); err != nil {
			return err
		}
		next, err := compute(partition)
		if err != nil {
			return err
		}
		for i := partition.Start; i < partition.End; i++ {
			value, err := next(i)
			if err = cmp.Or(err, turns.SmallStep(ctx)); err != nil {
				return err
			}
			set(s.entries[i].origin, value)
		}
	}
	return nil
}

// sorted is rows in a window's order: by partition, and then by its ORDER BY.
type sorted struct {
	definition *sql.WindowDefinition
	order      ordering
	entries    []entry
	rows       sql.WindowBuffer
}

type entry struct {
	// origin is the row's place in the input.
	origin   int
	sortedBy sql.Row
}

func sortForWindow(ctx *sql.Context, definition *sql.WindowDefinition, rows []sql.Row) (_ *sorted, err error) {
	s := &sorted{definition: definition, entries: make([]entry, len(rows)), rows: make(sql.WindowBuffer, len(rows))}
	for _, e := range definition.PartitionBy {
		s.order.add(ctx, e, sql.Ascending)
	}
	for _, condition := range definition.OrderBy {
		s.order.add(ctx, condition.Expr, condition.Order)
	}
	values := make(sql.Row, 0, len(rows)*len(s.order.exprs))
	for i, row := range rows {
		start := len(values)
		if values, err = plantree.Evaluate(ctx, values, s.order.exprs, row); err != nil {
			return nil, err
		}
		s.entries[i] = entry{i, values[start:]}
	}
	if err := sortStably(ctx, s.order, s.entries, func(e entry) sql.Row { return e.sortedBy }); err != nil {
		return nil, err
	}
	for i, e := range s.entries {
		s.rows[i] = rows[e.origin]
	}
	return s, nil
}

// run finds the rows from start on that agree in some leading columns of the order.
func (s *sorted) run(ctx *sql.Context, start, columns int) (sql.WindowInterval, error) {
	end := start + 1
	for ; end < len(s.entries); end++ {
		if order, err := s.order.compare(ctx, s.entries[start].sortedBy[:columns],
			s.entries[end].sortedBy); order != 0 || err != nil {
			return sql.WindowInterval{Start: start, End: end}, err
		}
	}
	return sql.WindowInterval{Start: start, End: end}, nil
}

// A computer starts on a partition, and then gives a function's value for each of its rows in turn.
type computer func(partition sql.WindowInterval) (next func(row int) (any, error), err error)

func (s *sorted) computer(ctx *sql.Context, e sql.WindowAdaptableExpression) (computer, error) {
	if _, ok := e.(sql.Aggregation); ok {
		start := starterOf(ctx, e)
		return s.overFrames(ctx, func() frameFunction { return (&slider{start: start, rows: s.rows}).moveTo })
	}
	switch e.(type) {
	case *window.Rank:
		return s.ranking(ctx, func(before, _, _ int) any { return uint64(before + 1) }), nil //nolint:gosec // a count
	case *window.DenseRank:
		return s.ranking(ctx, func(_, groups, _ int) any { return uint64(groups) }), nil //nolint:gosec // a count
	case *window.PercentRank:
		return s.ranking(ctx, func(before, _, all int) any { return float64(before) / float64(max(all-1, 1)) }), nil
	}
	function, err := e.NewWindowFunction(ctx)
	if err != nil {
		return nil, err
	}
	compute := func(ctx *sql.Context, frame sql.WindowInterval) (any, error) {
		return function.Compute(ctx, frame, s.rows)
	}
	switch e.(type) {
	case *window.FirstValue, *window.LastValue:
		return s.overFrames(ctx, func() frameFunction { return compute })
	}
	// Numbers and offsets ignore the frame, and have a framer of their own.
	return func(partition sql.WindowInterval) (func(int) (any, error), error) {
		framer, err := function.DefaultFramer().NewFramer(partition)
		return func(int) (any, error) {
			frame, err := framer.Next(ctx, s.rows)
			if err != nil {
				return nil, err
			}
			return compute(ctx, frame)
		}, cmp.Or(err, function.StartPartition(ctx, partition, s.rows))
	}, nil
}

// ranking gives a row's rank by the rows before its peers, the groups of peers up to its own, and all rows.
func (s *sorted) ranking(ctx *sql.Context, rank func(before, groups, all int) any) computer {
	return func(partition sql.WindowInterval) (func(int) (any, error), error) {
		peers, groups := sql.WindowInterval{End: partition.Start}, 0
		return func(row int) (_ any, err error) {
			if row == peers.End {
				peers, err = s.run(ctx, row, len(s.order.exprs))
				groups++
			}
			return rank(peers.Start-partition.Start, groups, partition.End-partition.Start), err
		}, nil
	}
}

// frameFunction is given frames whose ends never move back.
type frameFunction func(*sql.Context, sql.WindowInterval) (any, error)

func (s *sorted) overFrames(ctx *sql.Context, newFunction func() frameFunction) (computer, error) {
	from, to, err := s.edges(ctx)
	return func(partition sql.WindowInterval) (func(int) (any, error), error) {
		function, start, end := newFunction(), partition.Start, partition.Start
		return func(row int) (_ any, err error) {
			if start, err = from(partition, row, start); err != nil {
				return nil, err
			}
			if end, err = to(partition, row, end); err != nil {
				return nil, err
			}
			return function(ctx, sql.WindowInterval{Start: start, End: max(start, end)})
		}, nil
	}, err
}

// slider keeps an aggregate of a frame. One that cannot take rows out starts over whenever the frame's start moves.
type slider struct {
	start functions.Starter
	rows  sql.WindowBuffer
	tally functions.Tally
	has   sql.WindowInterval
}

func (s *slider) moveTo(ctx *sql.Context, frame sql.WindowInterval) (_ any, err error) {
	if t, ok := s.tally.(reversible); ok {
		for ; s.has.Start < min(frame.Start, s.has.End); s.has.Start++ {
			if err := t.Remove(ctx, s.rows[s.has.Start]); err != nil {
				return nil, err
			}
		}
	}
	if s.tally == nil || s.has.Start != frame.Start {
		if s.tally, err = s.start(); err != nil {
			return nil, err
		}
		s.has = sql.WindowInterval{Start: frame.Start, End: frame.Start}
	}
	for ; s.has.End < frame.End; s.has.End++ {
		if err := s.tally.Update(ctx, s.rows[s.has.End]); err != nil {
			return nil, err
		}
	}
	return s.tally.Eval(ctx)
}

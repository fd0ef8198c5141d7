package execution

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine forms groups by a hash that ignores most collations, and adds integers as floats.
func GroupBy() hook.Correction {
	return hook.Correction{Name: "groupby", Iterator: runGroupBy}
}

func runGroupBy(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	if n, ok := node.(*plan.GroupBy); ok {
		return BuildGroups(ctx, executor, n, row, nil)
	}
	return nil, nil
}

// BuildGroups runs a GroupBy. Without keys, its input may leave out rows, and add them to a subtotal for each aggregate.
func BuildGroups(
	ctx *sql.Context, executor sql.NodeExecBuilder, node *plan.GroupBy, row sql.Row, subtotals []functions.Subtotal,
) (sql.RowIter, error) {
	if len(node.GroupByExprs) == 0 && !slices.ContainsFunc(node.SelectDeps, FoldsRows) {
		return nil, nil
	}
	input, err := executor.Build(ctx, node.Child, row)
	if err != nil {
		return nil, err
	}
	g := &groups{by: node.GroupByExprs, keys: scalar.KeyerOf(ctx, node.GroupByExprs), subtotals: subtotals}
	for _, e := range node.SelectDeps {
		g.starters = append(g.starters, starterOf(ctx, e))
	}
	return &plantree.Gathered{Input: input, Compute: g.compute}, nil
}

// FoldsRows is false for ANY_VALUE, which the engine plans as an aggregate although it gives a value for each row.
func FoldsRows(e sql.Expression) bool {
	_, aggregate := e.(sql.Aggregation)
	_, anyValue := e.(*aggregation.AnyValue)
	return aggregate && !anyValue
}

// groups are numbered from 1, in the order of their first rows.
type groups struct {
	by       []sql.Expression
	starters []functions.Starter
	keys     *scalar.Keyer
	numbers  scalar.RowNumbers
	// tallies has one for each starter and group, group by group.
	tallies []functions.Tally
	values  sql.Row
	// subtotals are complete once the input has ended.
	subtotals []functions.Subtotal
}

func (g *groups) compute(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
	if len(g.by) == 0 { // the one group exists without any row
		if _, err := g.of(ctx, nil); err != nil {
			return nil, err
		}
	}
	err := plantree.EachRow(ctx, input, func(row sql.Row) (err error) {
		tallies := g.tallies
		if len(g.by) > 0 {
			if tallies, err = g.of(ctx, row); err != nil {
				return err
			}
		}
		for _, t := range tallies {
			if err := t.Update(ctx, row); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i, part := range g.subtotals {
		if err := g.tallies[i].(functions.Absorber).Absorb(ctx, part); err != nil {
			return nil, err
		}
	}
	values := make(sql.Row, len(g.tallies))
	for i, t := range g.tallies {
		if values[i], err = t.Eval(ctx); err != nil {
			return nil, err
		}
	}
	rows, width := make([]sql.Row, g.numbers.Len()), len(g.starters)
	for i := range rows {
		rows[i], values = values[:width:width], values[width:]
	}
	return rows, nil
}

// of returns the tallies of a row's group, which it starts if need be.
func (g *groups) of(ctx *sql.Context, row sql.Row) (_ []functions.Tally, err error) {
	if g.values, err = plantree.Evaluate(ctx, g.values[:0], g.by, row); err != nil {
		return nil, err
	}
	key, err := g.keys.Of(ctx, g.values)
	if err != nil {
		return nil, err
	}
	number := g.numbers.Get(key)
	if number == 0 {
		limits.Keep(ctx, row, len(key))
		number = g.numbers.Len() + 1
		g.numbers.Set(key, number)
		for _, start := range g.starters {
			t, err := start()
			if err != nil {
				return nil, err
			}
			g.tallies = append(g.tallies, t)
		}
	}
	return g.tallies[(number-1)*len(g.starters):][:len(g.starters)], nil
}

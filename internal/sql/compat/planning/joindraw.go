package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// For b.id = a.id + FLOOR(RAND() * 5), MySQL draws one key for each row of a, and searches b for it. To test the
// condition on each pair would find any number of rows for one of a, and take the product of the tables' sizes.

// drawnKeyIn returns the side of an equality that draws such a key from some columns, or -1.
func drawnKeyIn(ctx *sql.Context, condition sql.Expression, table sql.Node, from sql.ColSet) int {
	if !plantree.IsOfType[*expression.Equals](condition) || !plantree.Draws(condition) {
		return -1
	}
	sides := condition.Children()
	for i, key := range sides {
		used := plantree.ColumnsUsedBy(ctx, key)
		if plantree.Draws(key) && !used.Empty() && used.SubsetOf(from) &&
			plantree.IsOfType[*expression.GetField](sides[1-i]) &&
			beginsIndex(ctx, table, sides[1-i]) {
			return i
		}
	}
	return -1
}

// followDrawnKeys puts each member after those that are written before it, and from which its key is drawn.
func (t *joinTree) followDrawnKeys(ctx *sql.Context, conditions []sql.Expression) {
	var before sql.ColSet
	for _, m := range t.members {
		for _, condition := range conditions {
			if side := drawnKeyIn(ctx, condition, m.node, before); side >= 0 {
				m.needs = m.needs.Union(plantree.ColumnsUsedBy(ctx, condition.Children()[side]))
			}
		}
		before = before.Union(m.columns)
	}
}

// drawKeys has each row so far draw its keys for a step, which must then take one of those rows at a time.
func drawKeys(ctx *sql.Context, left sql.Node, step joinStep) (sql.Node, joinStep) {
	for i, condition := range step.on {
		side := drawnKeyIn(ctx, condition, step.member.node, plantree.ColumnsGivenBy(left))
		if side < 0 {
			continue
		}
		draw, key := drawOperand(condition.Children()[side])
		left = plantree.FilteredBy(ctx, left, []sql.Expression{expression.NewIsFalse(draw.Cond)})
		step.on, step.servesAll, step.index = slices.Clone(step.on), false, nil
		step.on[i] = expression.NewEquals(condition.Children()[1-side], key)
	}
	return left, step
}

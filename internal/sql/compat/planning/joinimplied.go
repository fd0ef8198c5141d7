package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Tables that each equal a third in a column, as in the number of a tenant, equal each other in it. A key of two
// columns is of use only with that. What is implied is tested beside the written conditions, and never in their place.

// equalColumns are sets of columns that have one value in every row of a join's result.
type equalColumns []*equalSet

type equalSet struct {
	columns []*expression.GetField
	ids     sql.ColSet
}

// equalColumnsIn takes conditions that hold for every row, and the columns of the tables that are never missing.
func equalColumnsIn(ctx *sql.Context, conditions []sql.Expression, among sql.ColSet) (sets equalColumns) {
	for _, condition := range conditions {
		a, b := equatedColumns(condition)
		if a == nil || !among.Contains(a.Id()) || !among.Contains(b.Id()) ||
			!equalTransitively(a.Type(ctx), b.Type(ctx)) {
			continue
		}
		for _, column := range []*expression.GetField{a, b} {
			if sets.of(column.Id()) == nil {
				sets = append(sets, &equalSet{[]*expression.GetField{column}, sql.NewColSet(column.Id())})
			}
		}
		if first, second := sets.of(a.Id()), sets.of(b.Id()); first != second {
			first.columns, first.ids = append(first.columns, second.columns...), first.ids.Union(second.ids)
			sets = slices.DeleteFunc(sets, func(set *equalSet) bool { return set == second })
		}
	}
	return sets
}

// equatedColumns gives nil for anything but an = of two columns.
func equatedColumns(condition sql.Expression) (a, b *expression.GetField) {
	if e, ok := condition.(*expression.Equals); ok {
		a, _ = e.Left().(*expression.GetField)
		b, _ = e.Right().(*expression.GetField)
	}
	if a == nil || b == nil || a.Id() == 0 || b.Id() == 0 {
		return nil, nil
	}
	return a, b
}

// equalTransitively is false wherever a side is converted, as two texts may equal one number and differ.
func equalTransitively(a, b sql.Type) bool {
	return types.IsInteger(a) && types.IsInteger(b) || scalar.IsBytes(a) && scalar.IsBytes(b) ||
		types.IsTextOnly(a) && types.IsTextOnly(b) && scalar.TextCollation(a) == scalar.TextCollation(b)
}

// takesConstant reports whether a column is compared with a constant just as with its equals.
func takesConstant(column, constant sql.Type) bool {
	return types.IsInteger(column) && types.IsInteger(constant) || scalar.IsBytes(column) && types.IsText(constant) ||
		types.IsTextOnly(column) && types.IsTextOnly(constant)
}

func (sets equalColumns) of(column sql.ColumnId) *equalSet {
	for _, set := range sets {
		if set.ids.Contains(column) {
			return set
		}
	}
	return nil
}

// among is nil if the set has none of these columns.
func (set *equalSet) among(columns sql.ColSet) *expression.GetField {
	if set == nil || !set.ids.Intersects(columns) {
		return nil
	}
	return set.columns[slices.IndexFunc(set.columns, func(c *expression.GetField) bool { return columns.Contains(c.Id()) })]
}

// ties has an equality between a member and the columns before it, for each set of which none is written.
func (sets equalColumns) ties(member, before sql.ColSet, written []sql.Expression) (implied []sql.Expression) {
	for _, set := range sets {
		own, other := set.among(member), set.among(before)
		if own != nil && other != nil && !slices.ContainsFunc(written, func(condition sql.Expression) bool {
			a, b := equatedColumns(condition)
			return a != nil && set.ids.Contains(a.Id()) && set.ids.Contains(b.Id())
		}) {
			implied = append(implied, expression.NewEquals(own, other))
		}
	}
	return implied
}

// constantsFor has the constants of other tables' columns that let an index serve a member's own conditions.
func (sets equalColumns) constantsFor(
	ctx *sql.Context, m *joinMember, conditions []sql.Expression,
) (implied []sql.Expression) {
	if len(sets) == 0 || len(m.own) == 0 || storedTableOf(m.node) == nil {
		return nil
	}
	for _, condition := range conditions {
		e, ok := condition.(*expression.Equals)
		if !ok || !plantree.IsOfType[*expression.GetField](e.Left()) || !plantree.IsOfType[*expression.Literal](e.Right()) ||
			m.columns.Contains(plantree.ColumnID(e.Left())) ||
			!takesConstant(e.Left().Type(ctx), e.Right().Type(ctx)) {
			continue
		}
		if own := sets.of(plantree.ColumnID(e.Left())).among(m.columns); own != nil {
			implied = append(implied, expression.NewEquals(own, e.Right()))
		}
	}
	if len(implied) == 0 {
		return nil
	}
	all := countOf(ctx, m.node)
	rows := func(conditions []sql.Expression) float64 { return rowsThroughIndex(ctx, m.node, all, conditions) }
	if rows(slices.Concat(m.own, implied)) >= min(rows(m.own), rows(implied)) {
		return nil
	}
	return implied
}

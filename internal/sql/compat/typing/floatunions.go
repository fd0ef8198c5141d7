package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A UNION of a float with places and one without has none. But MySQL tests a WHERE on it inside each query, where the
// places still hold, and so finds 19.99 in a FLOAT(8,2).

// intoUnions moves such conditions. It returns nil if there is none.
func (p floatPlaces) intoUnions(ctx *sql.Context, filter *plan.Filter) (sql.Node, error) {
	var kept []sql.Expression
	rows, conditions := filter.Child, plantree.Conjuncts(ctx, filter.Expression)
	for _, condition := range conditions {
		if moved, err := p.intoUnion(ctx, rows, condition); err != nil {
			return nil, err
		} else if moved != nil {
			rows = moved
		} else {
			kept = append(kept, condition)
		}
	}
	if len(kept) == len(conditions) || forbidsMoving(ctx) {
		return nil, nil
	}
	return plantree.FilteredBy(ctx, rows, kept), nil
}

// forbidsMoving looks for MySQL's hint, and takes it for all tables of the statement.
func forbidsMoving(ctx *sql.Context) (found bool) {
	if session, ours := ctx.Session.(hook.Session); ours {
		syntax.WalkWhole(session.Statement(), func(node sqlparser.SQLNode) bool {
			query, ok := node.(*sqlparser.Select)
			found = found || ok && strings.Contains(strings.ToUpper(sqlparser.String(query.Comments)), "NO_DERIVED_CONDITION_PUSHDOWN")
			return !found
		})
	}
	return found
}

// intoUnion returns nil for a condition that stays.
func (p floatPlaces) intoUnion(ctx *sql.Context, from sql.Node, condition sql.Expression) (sql.Node, error) {
	switch n := from.(type) {
	case *plan.JoinNode:
		for i, side := range n.Children() {
			if n.Op != plan.JoinTypeInner && n.Op != plan.JoinTypeCross && (i > 0 || n.Op != plan.JoinTypeLeftOuter) {
				break
			}
			if moved, err := p.intoUnion(ctx, side, condition); err != nil {
				return nil, err
			} else if moved != nil {
				return n.WithChildren(ctx, slices.Replace(slices.Clone(n.Children()), i, i+1, moved)...)
			}
		}
	case *plan.Filter:
		if moved, err := p.intoUnion(ctx, n.Child, condition); err != nil {
			return nil, err
		} else if moved != nil {
			return n.WithChildren(ctx, moved)
		}
	case *plan.SubqueryAlias:
		used := plantree.ColumnsUsedBy(ctx, condition)
		place := slices.IndexFunc(plantree.FieldsOf(ctx, n), func(e sql.Expression) bool { return used.Contains(plantree.ColumnID(e)) })
		if place < 0 || used.Len() != 1 || !mayBeCopied(ctx, condition) || spellsNumber(ctx, condition) {
			break
		}
		if tested, err := p.intoQuery(ctx, n.Child, place, condition); err != nil {
			return nil, err
		} else if tested != nil {
			return n.WithChildren(ctx, tested)
		}
	}
	return nil, nil
}

// spellsNumber picks a condition on the text of a value, which must be the text that the UNION shows.
func spellsNumber(ctx *sql.Context, condition sql.Expression) bool {
	return plantree.HasPart(ctx, condition, func(e sql.Expression) bool {
		call, isCall := e.(sql.FunctionExpression)
		return plantree.IsOfType[*expression.Like](e) || isCall && slices.Contains(textMeasures, call.FunctionName()) ||
			e.Resolved() && types.IsText(e.Type(ctx)) && !scalar.IsConstant(ctx, e)
	})
}

func mayBeCopied(ctx *sql.Context, e sql.Expression) bool {
	return !plantree.HasPart(ctx, e, func(e sql.Expression) bool {
		return plantree.IsOfType[*plan.Subquery](e) || plantree.SubqueryPlan(e) != nil || plantree.IsVolatileExpression(e) ||
			plantree.IsOfType[*plantree.Parameter](e)
	})
}

// intoQuery is for a condition on the result in one place.
func (p floatPlaces) intoQuery(ctx *sql.Context, query sql.Node, place int, condition sql.Expression) (sql.Node, error) {
	if op, ok := query.(*plan.SetOp); ok && op.SetOpType == plan.UnionType && op.Limit == nil && op.Offset == nil {
		return p.inEachSide(ctx, op, place, condition)
	}
	return belowResults(ctx, query, place, condition, func(rows sql.Node, _, own sql.Expression) (sql.Node, error) {
		return p.intoUnion(ctx, rows, own)
	})
}

// inEachSide returns nil unless only some of the sides have places.
func (p floatPlaces) inEachSide(ctx *sql.Context, op *plan.SetOp, place int, condition sql.Expression) (sql.Node, error) {
	sides, _ := sidesOf(ctx, op)
	tested, hasPlaces, lacksPlaces := make([]sql.Node, len(sides)), false, false
	for i, s := range sides {
		query, err := belowResults(ctx, s.query, place, condition, func(rows sql.Node, value, own sql.Expression) (sql.Node, error) {
			_, known := p.ofFloat(ctx, value)
			hasPlaces, lacksPlaces = hasPlaces || known, lacksPlaces || !known && types.IsFloat(value.Type(ctx))
			filter, _, err := p.mendExpressions(ctx, plan.NewFilter(ctx, own, rows))
			return plantree.FilteredBy(ctx, rows, plantree.ExpressionsOf(filter)), err
		})
		if query != nil && err == nil && s.given != s.query {
			query, err = s.given.WithChildren(ctx, query)
		}
		if tested[i] = query; query == nil || err != nil {
			return nil, err
		}
	}
	if !hasPlaces || !lacksPlaces {
		return nil, nil
	}
	return withSides(ctx, op, &tested)
}

// belowResults restates a condition on a result of a query as one on its value, and has test apply that to the query's rows.
// It returns nil if that cannot be done, or test does.
func belowResults(
	ctx *sql.Context, query sql.Node, place int, condition sql.Expression,
	test func(rows sql.Node, value, own sql.Expression) (sql.Node, error),
) (rows sql.Node, err error) {
	switch n := query.(type) {
	case *plan.Distinct:
		rows, err = belowResults(ctx, n.Child, place, condition, test)
	case *plan.Project:
		if place >= len(n.Projections) {
			break
		}
		value := plantree.WithoutAlias(n.Projections[place])
		if !value.Resolved() || !types.IsNumber(value.Type(ctx)) || !mayBeCopied(ctx, value) ||
			!plantree.ColumnsUsedBy(ctx, value).SubsetOf(plantree.ColumnsGivenBy(n.Child)) {
			break
		}
		condition, _, err = plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
			if plantree.IsOfType[*expression.GetField](e) {
				return value, nil
			}
			return nil, nil
		}).In(ctx, condition)
		if err == nil {
			rows, err = test(n.Child, value, condition)
		}
	}
	if rows == nil || err != nil {
		return nil, err
	}
	return query.WithChildren(ctx, rows)
}

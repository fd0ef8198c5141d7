package derive

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// mendSetOp gives the columns of a UNION, INTERSECT or EXCEPT the types that MySQL does. Where the sides differ, the
// engine casts most to text of the default collation, and finds each column by its name, which two may share. Here
// they are known by their places alone.
func mendSetOp(ctx *sql.Context, op *plan.SetOp, results [][]facts, claims []claim) (sql.Node, transform.TreeIdentity, error) {
	sides, castsWithin := sidesOf(ctx, op)
	if sides[0].typedAmong() > len(sides) { // a wider union has given it its types
		return op, transform.SameTree, nil
	}
	common := commonTypes(sides, claims)
	planRounding(sides, results, common)
	same := transform.SameTree
	// Once a part has cast its sides, all are marked as this union's, or the part would go on changing them.
	if castsWithin || slices.ContainsFunc(sides, func(s side) bool {
		return !s.gives(ctx, common) || s.typedAmong() != 0 && s.typedAmong() != len(sides) ||
			s.rounding != nil && !roundsColumns(s.given)
	}) {
		cast := make([]sql.Node, len(sides))
		for i, s := range sides {
			cast[i] = s.castTo(ctx, common, len(sides))
		}
		mended, err := withSides(ctx, op, &cast)
		if err != nil {
			return nil, same, err
		}
		op, same = mended.(*plan.SetOp), transform.NewTree
	}
	sorted, sameOrder, err := transform.OneNodeExpressions(ctx, op,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			place := -1
			switch e := e.(type) {
			case *expression.GetField:
				place = op.Schema(ctx).IndexOfColName(e.Name())
			case naming.ColumnAt:
				if place = e.Place; place < 0 || place >= len(common) {
					return nil, transform.SameTree, sql.ErrUnknownColumn.New(strconv.Itoa(place+1), "order clause")
				} else if e.Column.Type.Equals(common[place]) {
					return e, transform.SameTree, nil
				}
			}
			if place >= 0 {
				return naming.ColumnAt{Place: place, Column: op.Schema(ctx)[place]}, transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	return sorted, same && sameOrder, err
}

// partOfUnion is nil unless a side is a union whose queries count as the operation's own. Each of those is converted
// once, to the type of all: an integer does not gain the places of a decimal on its way to a text.
func partOfUnion(ctx *sql.Context, op *plan.SetOp, side sql.Node) *plan.SetOp {
	part, ok := withoutCasts(ctx, side).(*plan.SetOp)
	if !ok || op.SetOpType != plan.UnionType || part.SetOpType != plan.UnionType || part.Distinct && !op.Distinct ||
		part.Limit != nil || part.Offset != nil || len(part.SortConditions) > 0 {
		return nil
	}
	return part
}

// sidesOf also reports whether a part is cast as a whole.
func sidesOf(ctx *sql.Context, op *plan.SetOp) (sides []side, castsWithin bool) {
	for _, child := range op.Children() {
		if part := partOfUnion(ctx, op, child); part != nil {
			inner, casts := sidesOf(ctx, part)
			sides, castsWithin = append(sides, inner...), castsWithin || casts || child != sql.Node(part)
		} else {
			sides = append(sides, sideOf(ctx, child))
		}
	}
	return sides, castsWithin
}

// isUnified reports whether mendSetOp has cast the sides already.
func isUnified(ctx *sql.Context, op *plan.SetOp) bool {
	sides, castsWithin := sidesOf(ctx, op)
	var common []sql.Type
	for _, column := range sides[0].given.Schema(ctx) {
		common = append(common, column.Type)
	}
	return !castsWithin && !slices.ContainsFunc(sides, func(s side) bool { return s.typedAmong() < len(sides) || !s.gives(ctx, common) })
}

// planRounding picks the floats that become a DOUBLE with places, or a text.
func planRounding(sides []side, results [][]facts, common []sql.Type) {
	for i, typ := range common {
		if !slices.ContainsFunc(results, func(side []facts) bool { return side[i].isPlaced() }) {
			continue
		}
		all := commonPlaces(typ, results, i)
		for n := range sides {
			own, count := results[n][i], all.Count
			if types.IsText(typ) {
				count = own.places.Count
			}
			if own.isPlaced() && (types.IsText(typ) || typ == types.Float64 && all.Known && !all.Stored) {
				if sides[n].rounding == nil {
					sides[n].rounding = make(map[int]comparison.WithPlaces)
				}
				sides[n].rounding[i] = own.places.Round(nil, count)
			}
		}
	}
}

func roundsColumns(node sql.Node) bool {
	project, ok := node.(*plan.Project)
	return ok && slices.ContainsFunc(project.Projections, func(e sql.Expression) bool {
		column, _ := uncast(e).(sideColumn)
		return column.rounding != nil || plantree.IsOfType[comparison.WithPlaces](plantree.WithoutAlias(e))
	})
}

// withSides takes the nodes that stand for those of sidesOf from the front of a list.
func withSides(ctx *sql.Context, op *plan.SetOp, sides *[]sql.Node) (sql.Node, error) {
	return plantree.MapChildren(ctx, op, func(ctx *sql.Context, child sql.Node) (sql.Node, error) {
		if part := partOfUnion(ctx, op, child); part != nil {
			return withSides(ctx, part, sides)
		}
		child, *sides = (*sides)[0], (*sides)[1:]
		return child, nil
	})
}

func commonTypes(sides []side, claims []claim) (common []sql.Type) {
	for i, typ := range sides[0].columns {
		for _, s := range sides[1:] {
			typ = commonTypeUnder(typ, s.columns[i], claims[i].collation)
		}
		common = append(common, typ)
	}
	return common
}

// commonTypeUnder is for a column whose collation is settled. If that is a text's, bytes have yielded to it.
func commonTypeUnder(a, b sql.Type, collation sql.CollationID) sql.Type {
	yielded := func(typ sql.Type) sql.Type {
		if scalar.IsBytes(typ) && collation != sql.Collation_binary {
			return types.LongText
		}
		return typ
	}
	return under(scalar.CommonType(yielded(a), yielded(b)), collation)
}

// under gives a type of text a collation.
func under(typ sql.Type, collation sql.CollationID) sql.Type {
	if !types.IsTextOnly(typ) || collation == sql.Collation_binary {
		return typ
	}
	return scalar.WithCollation(typ, collation)
}

// sideColumn is a column of a side, which has been given the type of a union of so many.
type sideColumn struct {
	naming.ColumnAt
	among int
	// rounding is comparison.WithPlaces of the column, for a float that the union keeps to so many places, and otherwise nil.
	rounding sql.Expression
	// text reads a column of bytes that has yielded to a text, and is otherwise nil.
	text sql.Expression
}

func (c sideColumn) Type(ctx *sql.Context) sql.Type {
	return cmp.Or[sql.Expression](c.rounding, c.text, c.ColumnAt).Type(ctx)
}

func (c sideColumn) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if c.rounding != nil {
		return c.rounding.Eval(ctx, row)
	} else if c.text != nil {
		return c.text.Eval(ctx, row)
	}
	return c.ColumnAt.Eval(ctx, row)
}

func (c sideColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

// side is one query of a set operation.
type side struct {
	// query is as it was written, and given as the set operation has it now.
	query, given sql.Node
	columns      []sql.Type
	// rounding says how to round the columns in some positions.
	rounding map[int]comparison.WithPlaces
}

func sideOf(ctx *sql.Context, node sql.Node) side {
	s := side{query: withoutCasts(ctx, node), given: node}
	selected := plantree.SelectList(s.query)
	for i, column := range s.query.Schema(ctx) {
		typ := column.Type
		if i < len(selected) {
			typ = functions.StoredType(ctx, selected[i], typ)
		}
		s.columns = append(s.columns, typ)
	}
	return s
}

func withoutCasts(ctx *sql.Context, node sql.Node) sql.Node {
	if project, ok := node.(*plan.Project); ok && OnlyCasts(ctx, project) {
		return project.Child
	}
	return node
}

// typedAmong is 0 for a side that no union has cast.
func (s side) typedAmong() int {
	if project, ok := s.given.(*plan.Project); ok && project.Child == s.query {
		column, _ := uncast(project.Projections[0]).(sideColumn)
		return column.among
	}
	return 0
}

// gives reports whether the side has these types already, and none of the engine's casts.
func (s side) gives(ctx *sql.Context, types []sql.Type) bool {
	if project, ok := s.given.(*plan.Project); ok && project.Child == s.query {
		for i, column := range s.query.Schema(ctx) {
			if at, ours := uncast(project.Projections[i]).(sideColumn); !ours || !at.Column.Type.Equals(column.Type) {
				return false
			}
		}
	}
	return slices.EqualFunc(
		s.given.Schema(ctx),
		types,
		func(c *sql.Column, t sql.Type) bool { return c.Type.Equals(t) },
	)
}

func (s side) castTo(ctx *sql.Context, to []sql.Type, among int) sql.Node {
	var results []sql.Expression
	for i, column := range s.query.Schema(ctx) {
		own := sideColumn{ColumnAt: naming.ColumnAt{Place: i, Column: column}, among: among}
		if kept, rounded := s.rounding[i]; rounded {
			own.rounding = kept.Of(own.ColumnAt)
		} else if scalar.IsBytes(column.Type) && types.IsTextOnly(to[i]) {
			own.text = AsText(ctx, own.ColumnAt, scalar.TextCollation(to[i]))
		}
		result := sql.Expression(own)
		if !column.Type.Equals(to[i]) {
			result = scalar.CastTo(result, to[i])
		}
		results = append(results, expression.NewAlias(ctx, column.Name, result))
	}
	return plan.NewProject(ctx, results, s.query)
}

// OnlyCasts recognises the projection that a set operation has added to a query. Its references are to no table, and
// its aliases have no id, which those that a user wrote have unless they cannot be referred to.
func OnlyCasts(ctx *sql.Context, project *plan.Project) bool {
	casts := 0
	for _, e := range project.Projections {
		if alias, ok := e.(*expression.Alias); ok && alias.Id() == 0 && !alias.Unreferencable() {
			casts++
		} else if ok {
			return false
		}
		if field, ok := uncast(e).(*expression.GetField); (!ok || field.TableId() != 0) &&
			!plantree.IsOfType[naming.ColumnAt](uncast(e)) &&
			!plantree.IsOfType[sideColumn](uncast(e)) {
			return false
		}
	}
	return casts > 0 && len(project.Projections) == len(project.Child.Schema(ctx))
}

func uncast(e sql.Expression) sql.Expression {
	switch e.(type) {
	case *expression.Alias, *expression.Convert, *scalar.Cast, *expression.EnumToString:
		return uncast(e.Children()[0])
	}
	return e
}

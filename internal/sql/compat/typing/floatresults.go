package typing

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The places of floats among the results of a query. MySQL rounds to them wherever it keeps rows in a table: in a set
// operation, a recursion or CREATE TABLE ... SELECT.
func FloatResults() hook.Correction {
	return hook.Correction{
		Name: "floatresults", Plan: hook.OverPlan(heedPlacesOfSetOps),
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"eraseProjection": exceptWhereRounded},
	}
}

// exceptWhereRounded is needed since the engine drops any projection whose columns have the names and types of its input.
func exceptWhereRounded(rule analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if plantree.HasNode(root, roundsColumns) {
			return root, transform.SameTree, nil
		}
		return rule(ctx, a, root, scope, selector, flags)
	}
}

// heedPlacesOfSetOps follows the places once more, now that set operations have their types.
func heedPlacesOfSetOps(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if !plantree.HasNode(root, plantree.IsOfNodeType[*plan.SetOp]) &&
		!plantree.HasNode(root, plantree.IsOfNodeType[*plan.RecursiveCte]) &&
		!plantree.HasExpression(ctx, root, plantree.IsOfType[*plan.Subquery]) {
		return root, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, floatPlaces{}.mendNode)
}

// placedResult stands for a float with places that no single expression gives. It is never evaluated.
type placedResult struct {
	naming.ColumnAt
	placedColumn
}

// resultsOf has an expression for each column of a query, of which the places may be asked.
func (p floatPlaces) resultsOf(ctx *sql.Context, query sql.Node) (results []sql.Expression) {
	switch n := query.(type) {
	case *plan.Distinct, *plan.Sort, *plan.Limit, *plan.Offset, *plan.Having, *plan.Filter:
		return p.resultsOf(ctx, n.Children()[0])
	case *plan.SetOp:
		sides, _ := sidesOf(ctx, n)
		return p.commonResults(ctx, n.Schema(ctx), p.resultsOfSides(ctx, sides))
	case *plan.RecursiveCte:
		return p.commonResults(ctx, n.Schema(ctx), [][]sql.Expression{p.resultsOf(ctx, withoutCasts(ctx, n.Left()))})
	case *plan.Project:
		var given []sql.Expression
		for _, e := range n.Projections {
			e = plantree.WithoutAlias(e)
			if at, ok := e.(naming.ColumnAt); ok {
				if given == nil {
					given = p.resultsOf(ctx, n.Child)
				}
				if 0 <= at.Place && at.Place < len(given) {
					e = given[at.Place]
				}
			}
			results = append(results, e)
		}
		return results
	case *plan.SubqueryAlias, *plan.TableAlias, *plan.ResolvedTable:
		if fields := plantree.FieldsOf(ctx, n.(plan.TableIdNode)); fields != nil {
			return fields
		}
	}
	for i, column := range query.Schema(ctx) {
		results = append(results, naming.ColumnAt{Place: i, Column: column})
	}
	return results
}

func (p floatPlaces) resultsOfSides(ctx *sql.Context, sides []side) (lists [][]sql.Expression) {
	for _, s := range sides {
		lists = append(lists, p.resultsOf(ctx, s.query))
	}
	return lists
}

// commonResults gives a float the most places of any list, if all have a fixed number.
func (p floatPlaces) commonResults(
	ctx *sql.Context,
	schema sql.Schema,
	lists [][]sql.Expression,
) (results []sql.Expression) {
	for i, column := range schema {
		common, known := placedColumn{stored: true, origin: coerce.Rounded}, types.IsFloat(column.Type)
		for n, list := range lists {
			if known = known && len(list) == len(schema); !known {
				break
			}
			var places int
			places, known = p.of(ctx, list[i])
			alike := (n == 0 || places == common.places) && list[i].Type(ctx) == column.Type
			origin := p.originOf(ctx, list[i])
			if origin == coerce.Computed && len(lists) > 1 && column.Type == types.Float64 {
				origin = coerce.Rounded // by roundSides
			}
			common = placedColumn{
				max(common.places, places),
				common.stored && alike && p.isStored(list[i]) && len(lists) > 1,
				min(common.origin, origin),
			}
		}
		if known {
			results = append(results, placedResult{naming.ColumnAt{Place: i, Column: column}, common})
		} else {
			results = append(results, naming.ColumnAt{Place: i, Column: column})
		}
	}
	return results
}

// roundSides rounds the floats that become a DOUBLE with places, or a text. It waits until mendSetOp has settled the types.
func (p floatPlaces) roundSides(ctx *sql.Context, op *plan.SetOp) (sql.Node, transform.TreeIdentity, error) {
	sides, castsWithin := sidesOf(ctx, op)
	var common []sql.Type
	for _, column := range sides[0].given.Schema(ctx) {
		common = append(common, column.Type)
	}
	if castsWithin ||
		slices.ContainsFunc(sides, func(s side) bool { return !s.gives(ctx, common) || s.typedAmong() > len(sides) }) {
		return op, transform.SameTree, nil
	}
	lists := p.resultsOfSides(ctx, sides)
	results, rounded, same := p.commonResults(
		ctx,
		op.Schema(ctx),
		lists,
	), make(
		[]sql.Node,
		len(sides),
	), transform.SameTree
	for n, s := range sides {
		places := make(map[int]withPlaces)
		for i, e := range lists[n] {
			own, known := p.ofFloat(ctx, e)
			if result, placed := results[i].(placedResult); placed && known && !result.stored &&
				common[i] == types.Float64 {
				places[i] = p.rounded(ctx, e, result.places)
			} else if known &&
				types.IsText(common[i]) {
				places[i] = p.rounded(ctx, e, own)
			}
		}
		rounded[n] = s.castTo(ctx, common, len(sides), places)
		if rounds := roundsColumns(s.given); rounds && s.typedAmong() < len(sides) || !rounds && len(places) > 0 {
			same = transform.NewTree
		}
	}
	if same == transform.SameTree {
		return op, same, nil
	}
	mended, err := withSides(ctx, op, &rounded)
	return mended, same, err
}

func roundsColumns(node sql.Node) bool {
	project, ok := node.(*plan.Project)
	return ok && slices.ContainsFunc(project.Projections, func(e sql.Expression) bool {
		column, _ := uncast(e).(sideColumn)
		return column.rounding != nil || plantree.IsOfType[withPlaces](plantree.WithoutAlias(e))
	})
}

// roundRecursion keeps the later rows to the places of the first query, with which the recursion then reads them.
func (p floatPlaces) roundRecursion(
	ctx *sql.Context,
	cte *plan.RecursiveCte,
) (sql.Node, transform.TreeIdentity, error) {
	results, later := p.resultsOf(ctx, cte), cte.Union().Right()
	if !slices.ContainsFunc(results, plantree.IsOfType[placedResult]) || len(later.Schema(ctx)) != len(results) {
		return cte, transform.SameTree, nil
	}
	later, same, err := transform.NodeWithOpaque(ctx, later,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if read, _ := plantree.TableUnder(node); read == sql.Node(cte.Working) {
				p.noteWorking(ctx, cte, plantree.NameOf(node), results)
			}
			return p.mendNode(ctx, node)
		})
	if err != nil {
		return nil, same, err
	}
	if !plantree.HasNode(later, roundsColumns) {
		var columns []sql.Expression
		given := p.resultsOf(ctx, later)
		for i, column := range later.Schema(ctx) {
			own := sideColumn{ColumnAt: naming.ColumnAt{Place: i, Column: column}}
			if result, placed := results[i].(placedResult); placed {
				own.rounding = p.rounded(ctx, given[i], result.places).of(own.ColumnAt)
				if sideOf(ctx, cte.Left()).columns[i] == types.Float32 { // which may not have room for all its places
					own.rounding = scalar.CastTo(scalar.CastTo(own.rounding, types.Float32), types.Float64)
				}
			}
			columns = append(columns, own)
		}
		later, same = plan.NewProject(ctx, columns, later), transform.NewTree
	}
	if same == transform.SameTree {
		return cte, same, nil
	}
	mended, err := cte.WithChildren(ctx, cte.Left(), later)
	return mended, same, err
}

// noteWorking goes by the name that the later queries give a recursion's table, since their references have other ids.
func (p floatPlaces) noteWorking(ctx *sql.Context, cte *plan.RecursiveCte, name string, results []sql.Expression) {
	schema := cte.Working.Schema(ctx)
	plantree.HasExpression(ctx, cte.Union().Right(), func(e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok && reflog.SameName(field.Table(), name) {
			if i := schema.IndexOfColName(field.Name()); i >= 0 {
				p.note(ctx, field.Id(), results[i])
			}
		}
		return false
	})
}

// BoundsOfResults has the places of each float that a query computes, and on request of those that it only reads. A
// client gets the latter as they are stored, since Dolt may have written further places.
func BoundsOfResults(ctx *sql.Context, query sql.Node, storedToo bool) (bounds []coerce.Bounds, err error) {
	p := floatPlaces{}
	if query, _, err = Derive(ctx, query); err != nil {
		return nil, err
	}
	if query, _, err = transform.NodeWithOpaque(ctx, query, p.mendNode); err != nil {
		return nil, err
	}
	const digitsOfDouble, digitsOfFloat = 255, 24 // the engine makes a DOUBLE of a FLOAT with more
	for _, e := range p.resultsOf(ctx, query) {
		var own coerce.Bounds
		if places, known := p.ofFloat(ctx, e); known && (storedToo || !p.isStored(e)) {
			digits := digitsOfDouble
			if e.Type(ctx) == types.Float32 {
				digits = digitsOfFloat
			}
			own = coerce.NewBounds(strconv.Itoa(digits), strconv.Itoa(places), false)
			if !storedToo {
				own = own.From(p.originOf(ctx, e))
			}
		}
		bounds = append(bounds, own)
	}
	return bounds, nil
}

// placesRead has those of the columns that a check or a formula reads.
func placesRead(ctx *sql.Context, schema sql.Schema, e sql.Expression) floatPlaces {
	p := floatPlaces{}
	plantree.HasPart(ctx, e, func(part sql.Expression) bool {
		if field, ok := part.(*expression.GetField); ok {
			if i := schema.IndexOfColName(field.Name()); i >= 0 {
				if _, places, declared := coerce.BoundsOf(schema[i]).Places(); declared {
					p[field.Id()] = storedColumn(places, schema[i].Type)
				}
			}
		}
		return false
	})
	return p
}

// WithFloatPlaces has a check or a formula heed the places of its table's floats.
func WithFloatPlaces(ctx *sql.Context, schema sql.Schema, e sql.Expression) (sql.Expression, error) {
	p := placesRead(ctx, schema, e)
	if len(p) == 0 {
		return e, nil
	}
	e, _, err := transform.Expr(
		ctx,
		e,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			return p.mendExpression(ctx, p.asEquality(ctx, e))
		},
	)
	return e, err
}

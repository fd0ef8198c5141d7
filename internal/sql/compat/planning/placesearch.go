package planning

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// placeSearch is a search of a spatial index whose area is known only when the plan runs. It only proposes rows.
type placeSearch struct {
	index areaIndex
	area  *spatial.Search
}

// areaIndex is a spatial index whose key is an area.
type areaIndex struct{ sql.Index }

func (ix areaIndex) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	return []sql.ColumnExpressionType{{Expression: ix.Expressions()[0], Type: spatial.AreaType}}
}

// placeSearchOn returns nil unless the node is a stored table with a spatial index that serves one of the conditions.
func placeSearchOn(ctx *sql.Context, node sql.Node, conditions []sql.Expression) *placeSearch {
	table := storedTableOf(node)
	if table == nil || !mentionsShapes(ctx, conditions) {
		return nil
	}
	columns := plantree.ColumnsGivenBy(node)
	isKnown := func(ctx *sql.Context, e sql.Expression) bool {
		used := plantree.ColumnsUsedBy(ctx, e)
		return !used.Contains(0) && !used.Intersects(columns) && !plantree.HasPart(ctx, e, plantree.IsVolatileExpression)
	}
	for _, index := range usableIndexes(ctx, table, sql.Index.IsSpatial) {
		search, name := &placeSearch{index: areaIndex{index}}, columnNames(table, index)[0]
		target := spatial.Target{IsKnown: isKnown, IsColumn: func(field *expression.GetField) bool {
			return columns.Contains(field.Id()) && strings.EqualFold(field.Name(), name)
		}}
		if search.area = target.SearchFor(ctx, conditions...); search.area != nil {
			return search
		}
	}
	return nil
}

func mentionsShapes(ctx *sql.Context, conditions []sql.Expression) bool {
	return slices.ContainsFunc(conditions, func(e sql.Expression) bool { return plantree.HasPart(ctx, e, spatial.IsCall) })
}

func (s *placeSearch) keys() []sql.Expression { return []sql.Expression{s.area} }

// rows plans those rows of the table that the search finds, and that meet the conditions.
func (s *placeSearch) rows(ctx *sql.Context, table sql.Node, conditions []sql.Expression) (sql.Node, error) {
	search, err := searchFor(ctx, table, s.index, s.keys())
	if err != nil {
		return nil, err
	}
	return plantree.FilteredBy(ctx, search, conditions), nil
}

// latePlaceSearch is for an area that depends on a parameter or a subquery. A table serves constants by itself.
func (p planner) latePlaceSearch(ctx *sql.Context, table sql.Node, conditions []sql.Expression) *placeSearch {
	if !mentionsShapes(ctx, conditions) {
		return nil
	}
	late, _ := partition(conditions, func(e sql.Expression) bool {
		return plantree.HasPart(ctx, e, plantree.IsOfType[*expression.BindVar])
	})
	if search := placeSearchOn(ctx, table, late); search != nil && !p.findsFew(ctx, table, conditions) {
		return search
	}
	return nil
}

// findsFew reports whether an index leads from the conditions' constants to fewer rows than a search by place costs.
func (p planner) findsFew(ctx *sql.Context, table sql.Node, conditions []sql.Expression) bool {
	fixed, _ := partition(conditions, func(e sql.Expression) bool { return isOwn(ctx, e, plantree.ColumnsGivenBy(table)) })
	size := p.measure(ctx, table, fixed, sizeOf(ctx, table, fixed))
	return size.read < size.all && size.read <= placeSearchCost(size.all)
}

// hintedArea is listedKeys for a subquery that is tied to an indexed shape of the outer tables.
func (in isolator) hintedArea(ctx *sql.Context, outer sql.Node, p plainSubquery) sql.Expression {
	tables, _ := innerJoinParts(ctx, outer)
	for _, table := range tables {
		search := placeSearchOn(ctx, table, p.ties)
		if search == nil || !plantree.ColumnsUsedBy(ctx, search.area).SubsetOf(p.columns) {
			continue
		}
		parts, few := in.valuesOf(ctx, p, search.area)
		if !few {
			return nil
		}
		var area geometry.Area
		for _, part := range parts {
			area.Add(part.(geometry.Area))
		}
		return search.area.Hint(area)
	}
	return nil
}

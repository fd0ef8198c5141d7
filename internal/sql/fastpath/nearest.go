package fastpath

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// distance is from a column's shape to a known one. A statement may have one, which its rows are first sorted by.
type distance struct {
	relation
	column columnName
	// alias is that of the item which shows it, if any does.
	alias string
}

func readDistance(expr sqlparser.Expr) *distance {
	call, ok := expr.(*sqlparser.FuncExpr)
	if !ok || call.Name.Lowered() != "st_distance" && call.Name.Lowered() != "st_distance_sphere" {
		return nil
	}
	if c, ok := readRelation(call); ok {
		return &distance{relation: *c.relation, column: c.column}
	}
	return nil
}

// readDistanceItem takes one with an alias, which has no literals in its name.
func (t *template) readDistanceItem(expr sqlparser.SelectExpr) (item, bool) {
	named, ok := expr.(*sqlparser.AliasedExpr)
	if !ok || named.As.IsEmpty() || t.distance != nil {
		return item{}, false
	}
	if t.distance = readDistance(named.Expr); t.distance == nil {
		return item{}, false
	}
	t.distance.alias = named.As.String()
	return item{alias: t.distance.alias, isDistance: true}, true
}

// readDistanceOrder returns what is left of an ORDER BY after any distance.
func (t *template) readDistanceOrder(order sqlparser.OrderBy) (_ sqlparser.OrderBy, ok bool) {
	if len(order) == 0 || order[0].Direction == sqlparser.DescScr {
		return order, t.distance == nil
	}
	if t.distance == nil {
		if t.distance = readDistance(order[0].Expr); t.distance == nil {
			return order, true
		}
		return order[1:], true
	}
	name, _ := columnOf(order[0].Expr)
	mayBeMeant := func(it item) bool {
		return !it.isDistance && (it.kind == starItem || reflog.SameName(cmp.Or(it.alias, it.column.name), name.name))
	}
	return order[1:], name == columnName{name: t.distance.alias} && !slices.ContainsFunc(t.items, mayBeMeant)
}

// measure puts the distance of each row into a register, and drops those beyond the run's radius.
type measure struct {
	relation *relation
	column   int
	shape    register
	distance register
	next     operator
}

func (p *planner) bindDistance() bool {
	if p.distance == nil {
		return true
	}
	c, ok := p.find(p.distance.column)
	if !ok || len(p.sources) != 1 || !types.IsGeometry(p.describe(c).Codec.Type) {
		return false
	}
	p.plan.measure = &measure{relation: &p.distance.relation, column: c.position, shape: p.load(c), distance: p.newRegister()}
	return true
}

// newNearest ends a plan that has a distance. It turns a path that would read all rows to a spatial index of the
// measured column. Rows at one distance then come in the order of that index, as from the engine unless it scans.
func (p *planner) newNearest(a *path, width int, sameOrder bool) operator {
	m := p.plan.measure
	for _, index := range p.layouts[0].Indexes {
		if a.rank() == 0 && a.certain && index.Spatial && index.Searchable && index.Predicate == "" &&
			index.Declared[0] == m.column {
			a.index, a.widens, p.plan.openOrder = index, true, true
		}
	}
	buffer, ok := p.newRowBuffer(width, false, sameOrder).(*rowBuffer)
	if !ok {
		return nil
	}
	buffer.order = slices.Insert(buffer.order, 0, sortKey{m.distance, tuple.FieldOrder{Encoding: tuple.Float64}, 1})
	buffer.keepsTies = a.widens || sameOrder && a.relation != nil
	m.next = buffer
	return m
}

// measuring is the state of a run's measure.
type measuring struct {
	call   sql.Expression
	radius float64
	// area is where a search for the nearest rows has got to.
	area geometry.Area
}

func (m *measure) codec(r *run) layout.Codec {
	return r.inputs[0].reader.Layout().Columns[m.column].Codec
}

func (r *run) loadMeasure() bool {
	if m := r.plan.measure; m != nil {
		r.measuring = measuring{call: m.relation.call(r.ctx, m.codec(r), r.literals), radius: math.Inf(1)}
		return r.measuring.call != nil
	}
	return true
}

func (m *measure) take(r *run) error {
	value, err := r.evaluate(r.measuring.call, column{0, m.column}, r.row[m.shape])
	if err != nil {
		return ErrDeclined
	}
	r.row[m.distance] = nil
	if distance, isKnown := value.(float64); distance > r.measuring.radius {
		return nil
	} else if isKnown {
		start := len(r.encoded)
		r.encoded = tuple.AppendUint(r.encoded, math.Float64bits(distance), tuple.Float64.Width())
		r.row[m.distance] = r.encoded[start:]
	}
	return m.next.take(r)
}

func (m *measure) finish(r *run) error { return m.next.finish(r) }

// widening repeats a lookup within a growing radius, until the rows that are held are enough for the LIMIT.
type widening struct{ *lookup }

var radiusField = expression.NewGetField(0, types.Float64, "radius", false)

func (w widening) take(r *run) error {
	target := spatial.Target{
		IsColumn: func(field *expression.GetField) bool { return field != radiusField },
		IsKnown:  func(*sql.Context, sql.Expression) bool { return true },
	}
	m, wanted := &r.measuring, int(r.offset+r.limit)
	search := target.SearchFor(r.ctx, expression.NewLessThanOrEqual(m.call, radiusField))
	if search == nil || uint64(wanted) > min(r.inputs[0].reader.Count(), maxExamined) {
		return ErrDeclined
	}
	m.radius = search.FirstRadius(r.ctx, nil)
	for range spatial.MaxWidenings {
		if m.area = search.Area(r.ctx, sql.Row{m.radius}); m.area.Everywhere {
			break
		}
		if err := w.lookup.take(r); err != nil || len(r.places) >= wanted {
			return err
		}
		m.radius = spatial.Widened(m.radius, len(r.places), wanted)
		clear(r.held)
		r.held, r.places = r.held[:0], r.places[:0]
	}
	return errGaveUp
}

package planning

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// Nothing in this file decides an answer: it only chooses among chains of joins that are all right.

// Tables can only count their rows, and those in a range of an index, so these are guesses.
// A cost is in rows that are read in order.
const (
	unknownRows = 1000
	// The shares of its rows that a table has left after an equality, and after any other condition.
	equalShare, otherShare = 0.02, 0.3
	searchCost, keepCost   = 2, 4
	// placeShare is the most of a table that is taken to lie at one shape of another.
	placeShare = 0.001
	// smallTable is read whole rather than searched for more rows than it has.
	smallTable = 1000
	// maxBeginnings bounds the members from which a chain is tried.
	maxBeginnings = 6
)

// tableSize describes the rows of a table that meet some conditions.
type tableSize struct {
	// Of all rows, so many are read, and so many are left. None is less than 1.
	all, read, left float64
}

func sizeOf(ctx *sql.Context, node sql.Node, conditions []sql.Expression) (size tableSize) {
	switch n := node.(type) {
	case *plan.Filter:
		return sizeOf(ctx, n.Child, slices.Concat(plantree.Conjuncts(ctx, n.Expression), conditions))
	case *plan.ResolvedTable, *plan.TableAlias, *plan.RecursiveTable, *plan.ValueDerivedTable:
		size.all = countOf(ctx, node)
		size.read, size.left = size.all, size.all
	default:
		size = tableSize{1, 1, 1}
		for _, child := range node.Children() {
			part := sizeOf(ctx, child, nil)
			size = tableSize{max(size.all, part.all), size.read + part.read, max(size.left, part.left)}
		}
		size.left = min(size.left, mostRowsOf(node))
	}
	if fixesWholeKey(ctx, node, conditions) {
		return tableSize{size.all, 1, 1}
	}
	size.left = leftAfter(size.left, conditions)
	if storedTableOf(node) != nil {
		size.read = rowsThroughIndex(ctx, node, size.all, conditions)
		size.left = min(size.left, size.read)
	}
	return size
}

func fixesWholeKey(ctx *sql.Context, node sql.Node, conditions []sql.Expression) bool {
	index, keys := bestIndex(ctx, node, equalitiesOn(ctx, node, conditions))
	return index != nil && isWholeKey(index, keys)
}

// measure corrects a size by the true count of the rows that an index finds, since a constant may be a key or a flag.
func (p planner) measure(ctx *sql.Context, node sql.Node, conditions []sql.Expression, size tableSize) tableSize {
	table := plantree.TableOf(node)
	if table == nil || storedTableOf(node) == nil || len(conditions) == 0 {
		return size
	}
	if fixesWholeKey(ctx, node, conditions) {
		return size
	}
	read, err := p.readOnce(ctx, node, conditions)
	if err != nil {
		return size // the error comes again when the table is planned
	}
	if search := searchUnder(read); search != nil && search.IsStatic() {
		if rows, known := rowsFoundBy(ctx, search); known {
			size.read = max(1, min(rows, size.all))
			size.left = leftAfter(size.read, plantree.ConditionsOf(ctx, read))
		}
	}
	return size
}

func rowsFoundBy(ctx *sql.Context, search *plan.IndexedTableAccess) (rows float64, known bool) {
	lookup, _, err := search.GetLookup(ctx, nil)
	if table := plantree.TableOf(search); table != nil && err == nil {
		return table.RowsIn(ctx, lookup)
	}
	return 0, false
}

// placeSearchCost is that of a search of a spatial index that finds nothing: one for each level of cells that is in
// use, and the shapes in large cells.
func placeSearchCost(all float64) float64 {
	const levels = 8
	return levels*searchCost + math.Sqrt(all)/4
}

func leftAfter(rows float64, conditions []sql.Expression) float64 {
	for _, condition := range conditions {
		if plantree.IsOfType[*expression.Equals](condition) {
			rows *= equalShare
		} else {
			rows *= otherShare
		}
	}
	return max(1, rows)
}

func countOf(ctx *sql.Context, node sql.Node) float64 {
	if values, ok := node.(*plan.ValueDerivedTable); ok {
		return float64(max(1, len(values.ExpressionTuples)))
	}
	if table, ok := plantree.TableOf(node).(sql.StatisticsTable); ok {
		count, _, _ := table.RowCount(ctx) // an error comes again when the table is read
		return float64(max(1, count))
	}
	if stored := storedTableOf(
		node,
	); plantree.HasNode(node, plantree.IsWorkingTable) ||
		stored != nil && plan.IsDualTable(stored.Table) {
		return 1
	}
	return unknownRows
}

func mostRowsOf(node sql.Node) float64 {
	switch n := node.(type) {
	case *plan.GroupBy:
		if len(n.GroupByExprs) == 0 {
			return 1
		}
	case *plan.Limit:
		if literal, ok := n.Limit.(*expression.Literal); ok {
			count, _ := literal.Value().(int64)
			return float64(max(1, count))
		}
	}
	return math.Inf(1)
}

// chain is the beginning of a chain of joins.
type chain struct {
	steps      []joinStep
	columns    sql.ColSet
	rows, cost float64
}

// cheapestChain begins at each of the smallest members in turn, and always adds the member that costs least.
func (t *joinTree) cheapestChain(ctx *sql.Context) ([]joinStep, error) {
	var beginnings []chain
	for _, m := range t.members {
		if !m.optional && m.needs.Empty() {
			step := t.stepTo(m, sql.ColSet{}, true)
			size := m.size
			if len(step.on) > 0 {
				size = sizeOf(ctx, m.node, slices.Concat(m.own, step.on))
			}
			beginnings = append(beginnings, chain{[]joinStep{step}, m.columns, size.left, size.read})
		}
	}
	slices.SortStableFunc(beginnings, func(a, b chain) int {
		return cmp.Or(cmp.Compare(a.rows, b.rows), cmp.Compare(len(b.steps[0].on), len(a.steps[0].on)))
	})
	beginnings = beginnings[:min(len(beginnings), maxBeginnings)]
	for i := range beginnings {
		for range t.members[1:] {
			if err := turns.SmallStep(ctx); err != nil {
				return nil, err
			}
			beginnings[i] = t.extend(ctx, beginnings[i])
		}
	}
	return slices.MinFunc(beginnings, func(a, b chain) int { return cmp.Compare(a.cost, b.cost) }).steps, nil
}

// bond says how well a member is held to the rows so far. The stronger is taken first, whatever the guessed costs.
type bond int

const (
	// unbound multiplies the rows.
	unbound bond = iota
	// tied may multiply them, as the number of a tenant does.
	tied
	// keyed has a unique key of its own, or equals one that the rows so far do not repeat.
	keyed
)

// extend always finds a member, since the written order is one that is allowed.
func (t *joinTree) extend(ctx *sql.Context, c chain) chain {
	var best chain
	var bestBond bond
	for _, m := range t.members {
		if !m.needs.SubsetOf(c.columns) ||
			slices.ContainsFunc(c.steps, func(s joinStep) bool { return s.member == m }) {
			continue
		}
		step := t.stepTo(m, c.columns, false)
		rows, cost, held := t.chooseMethod(ctx, &step, c)
		if cost += c.cost + rows; best.steps == nil || held > bestBond || held == bestBond && cost < best.cost {
			best, bestBond = chain{append(slices.Clip(c.steps), step), c.columns.Union(m.columns), rows, cost}, held
		}
	}
	return best
}

// chooseMethod gives a step an index if that is better than to keep the member's rows in memory.
func (t *joinTree) chooseMethod(ctx *sql.Context, step *joinStep, c chain) (rows, cost float64, held bond) {
	m := step.member
	rows, cost, held = t.chooseByValues(ctx, step, c)
	place := placeSearchOn(ctx, m.node, step.on)
	if place == nil {
		return rows, cost, held
	}
	matches := max(1, m.size.all*min(placeShare, 1/c.rows))
	searched := c.rows * (placeSearchCost(m.size.all) + matches)
	found := max(1, c.rows*matches*m.size.left/m.size.all)
	if m.optional {
		found = max(found, c.rows)
	}
	if searched+found >= cost+rows {
		return rows, cost, held
	}
	step.index, step.keys, step.servesAll = place.index, place.keys(), true
	return found, searched, max(held, tied)
}

// chooseByValues is chooseMethod without spatial indexes.
func (t *joinTree) chooseByValues(ctx *sql.Context, step *joinStep, c chain) (rows, cost float64, held bond) {
	m, before := step.member, c.rows
	if p := newPairing(ctx, m.node, step.on); p.band != nil {
		return max(before, m.size.left), m.size.read + keepCost*m.size.left + before, tied
	} else if !p.narrows() {
		if rows = before * m.size.left; m.size.read == 1 {
			held = keyed
		} else if m.size.left == 1 {
			held = tied
		}
		return rows, m.size.read + rows, held
	}
	ties := equalitiesOn(ctx, m.node, step.on)
	index, keys := bestIndex(ctx, m.node, slices.Concat(ties, equalitiesOn(ctx, m.node, m.own)))
	matches, held := 1.0, keyed
	if index == nil || !isWholeKey(index, keys) {
		var values float64
		if values, held = t.valuesAmong(ctx, ties, c); step.onlyImplied && held == tied {
			held = unbound
		}
		matches = max(1, m.size.all/values)
	}
	if rows = max(1, before*matches*m.size.left/m.size.all); m.optional {
		rows = max(rows, before)
	}
	kept, searched := m.size.read+keepCost*m.size.left+before, before*(searchCost+matches)
	served := slices.ContainsFunc(ties, func(tie equality) bool { return slices.ContainsFunc(keys, tie.isOf) })
	if !served || m.size.read <= smallTable && m.size.read < before {
		return rows, kept, held
	}
	step.index, step.keys, step.servesAll = index, keys, servesAll(index, keys, ties)
	if !step.servesAll {
		searched = min(searched*searchCost, kept)
	}
	return rows, searched, held
}

// valuesAmong guesses how many different values the equalities may be given. A unique key has one for each row of its
// table, while any other column may be as coarse as the number of a tenant.
func (t *joinTree) valuesAmong(ctx *sql.Context, ties []equality, c chain) (count float64, held bond) {
	count, held = 1/equalShare, tied
	for _, step := range c.steps {
		m := step.member
		var sources []equality
		for _, tie := range ties {
			if m.columns.Intersects(plantree.ColumnsUsedBy(ctx, tie.value)) {
				sources = append(sources, equality{own: tie.value, value: tie.value})
			} else if equal := t.equal.of(plantree.ColumnID(tie.value)).among(m.columns); equal != nil {
				sources = append(sources, equality{own: equal, value: equal})
			}
		}
		if sources == nil || m.size.all <= count && (held == keyed || c.rows >= 2*m.size.left) {
			continue
		}
		if index, keys := bestIndex(ctx, m.node, sources); index != nil && isWholeKey(index, keys) {
			if count = max(count, m.size.all); c.rows < 2*m.size.left {
				held = keyed
			}
		} else {
			count = max(count, min(m.size.all, math.Pow(equalShare, -float64(len(sources)))))
		}
	}
	return count, held
}

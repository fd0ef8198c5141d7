package fastpath

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql/types"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// planKey is all that a plan knows of its tables, so one plan serves every branch that has them.
type planKey [maxSources]struct {
	schema chunk.Addr
	name   string
	// isShort tells apart the versions that have no use of some index.
	isShort bool
}

// plan is a template fitted to its tables.
type plan struct {
	// fields are the engine's own description of the result, with one of the outputs for each.
	fields  []*querypb.Field
	outputs []output
	// hasConstants is set if some output does not come from a table.
	hasConstants  bool
	operands      []operand
	lists         []*list
	tagConditions []tagCondition
	registers     int
	// measure is nil unless the rows are sorted by a distance.
	measure *measure
	// first is nil for a SELECT of functions alone.
	first operator
	// streams marks a plan that shows each row as it reads it. Any other sends nothing until it has read all.
	streams bool
	// openOrder marks a join without ORDER BY, whose rows the engine may give in another order.
	openOrder bool

	// resting counts the coming statements that go straight to the engine, since a recent one did so too late.
	resting atomic.Int32
	replies sync.Pool
}

// register is a place in the current row. It has a stored field or an encoded literal, or nil for NULL.
type register int

// column is a position in the schema of one of the sources.
type column struct{ source, position int }

// output is an item for one column of the result.
type output struct {
	item
	from     column
	register register
}

// planner fits a template to the schemas of its sources.
type planner struct {
	*template
	plan    *plan
	layouts []*layout.Layout
	// loaded has the registers of the columns that are read.
	loaded map[column]register
	// pending are the conditions that no operator applies yet.
	pending []term
	sortBy  []sortColumn
}

type sortColumn struct {
	column
	descending bool
}

// term is a condition whose columns are known.
type term struct {
	*condition
	left column
	// right is the same as left unless two columns are compared.
	right column
}

// fit returns nil unless operators can give the rows that the engine would.
func (t *template) fit(layouts []*layout.Layout) *plan {
	p := &planner{template: t, plan: &plan{}, layouts: layouts, loaded: make(map[column]register)}
	if slices.ContainsFunc(layouts, needsEngine) || !p.bindDistance() || !p.bindItems() || !p.bindOrder() {
		return nil
	}
	if len(layouts) == 0 {
		return p.plan
	}
	// The registers so far are those that a held row needs.
	width := p.plan.registers
	if !p.bindConditions() {
		return nil
	}
	paths := p.choosePaths()
	if paths == nil {
		return nil
	}
	last := p.ending(paths, width)
	if last == nil {
		return nil
	}
	p.plan.first = p.chain(paths, last)
	return p.plan
}

func needsEngine(l *layout.Layout) bool { return l.Keyless || l.HasVirtual || !l.Primary.IsOrdered() }

func (p *planner) describe(c column) *layout.Column { return &p.layouts[c.source].Columns[c.position] }

func (p *planner) isDocument(c column) bool { return types.IsJSON(p.describe(c).Codec.Type) }

// find reports false unless exactly one column has the name.
func (p *planner) find(name columnName) (found column, ok bool) {
	count := 0
	for _, c := range p.columnsOf(name.qualifier) {
		if reflog.SameName(p.describe(c).Name, name.name) {
			found = c
			count++
		}
	}
	return found, count == 1
}

// columnsOf lists the columns of the source with an alias, or of all if that is empty.
func (p *planner) columnsOf(alias string) (columns []column) {
	for i, s := range p.sources {
		if alias == "" || reflog.SameName(alias, s.alias) {
			for position := range p.layouts[i].Columns {
				columns = append(columns, column{i, position})
			}
		}
	}
	return columns
}

func (p *planner) newRegister() register {
	p.plan.registers++
	return register(p.plan.registers - 1)
}

// load has a column read into a register.
func (p *planner) load(c column) register {
	if _, known := p.loaded[c]; !known {
		p.loaded[c] = p.newRegister()
	}
	return p.loaded[c]
}

func (p *planner) bindItems() bool {
	show := func(it item, c column) { p.plan.outputs = append(p.plan.outputs, output{it, c, p.load(c)}) }
	for _, it := range p.items {
		switch {
		case it.isDistance:
			p.plan.outputs = append(p.plan.outputs, output{item: it, register: p.plan.measure.distance})
		case it.kind == starItem:
			for _, c := range p.columnsOf(it.column.qualifier) {
				show(item{kind: columnItem}, c)
			}
		case it.column.name != "":
			c, ok := p.find(it.column)
			if !ok || it.format != "" && !types.IsGeometry(p.describe(c).Codec.Type) || it.tag != nil && !p.isDocument(c) {
				return false
			}
			show(it, c)
		default:
			p.plan.outputs = append(p.plan.outputs, output{item: it})
			p.plan.hasConstants = p.plan.hasConstants || it.kind != totalItem
		}
	}
	return true
}

func (p *planner) bindOrder() bool {
	for _, by := range p.order {
		c, ok := p.find(by.column)
		if _, shown := p.loaded[c]; !ok || p.distinct && !shown || scalar.OrdersUnlikeKeys(p.describe(c).Codec.Type) {
			return false
		}
		p.load(c)
		p.sortBy = append(p.sortBy, sortColumn{c, by.descending})
	}
	return true
}

func (p *planner) bindConditions() bool {
	for i := range p.conditions {
		c := &p.conditions[i]
		left, ok := p.find(c.column)
		right := left
		switch {
		case !ok:
		case c.tag != nil:
			ok = p.isDocument(left)
		case c.other.name != "":
			right, ok = p.find(c.other)
			ok = ok && left.source != right.source && p.areAlike(left, right)
		case c.values != nil:
			ok = isComparable(p.describe(left).Codec)
		}
		if !ok {
			return false
		}
		p.pending = append(p.pending, term{c, left, right})
	}
	return true
}

// areAlike reports whether the fields of one column can stand for those of another.
func (p *planner) areAlike(a, b column) bool {
	first, second := p.describe(a).Codec, p.describe(b).Codec
	return isComparable(first) && isComparable(second) && first.Encoding == second.Encoding &&
		collationOf(first) == collationOf(second)
}

// rightSide gives the register that a term without a list compares one of its columns with.
func (p *planner) rightSide(t term, c column) register {
	switch {
	case len(t.values) > 0:
		o := operand{t.values[0], p.newRegister(), p.describe(c).Codec}
		p.plan.operands = append(p.plan.operands, o)
		return o.register
	case c == t.right:
		return p.load(t.left)
	}
	return p.load(t.right)
}

// tests leaves out the terms about tags.
func (p *planner) tests(terms []term) (tests []test) {
	for _, t := range terms {
		if t.tag != nil {
			continue
		}
		next := test{left: p.load(t.left), comparison: t.comparison, order: p.describe(t.left).Order}
		if len(t.values) > 1 {
			next.list = p.newList(t, next.order)
		} else {
			next.right = p.rightSide(t, t.left)
		}
		tests = append(tests, next)
	}
	return tests
}

// chain makes the operators that read the paths, one inside the other, and pass each row to last.
func (p *planner) chain(paths []*path, last operator) operator {
	lookups := make([]*lookup, len(paths))
	for i, path := range slices.Backward(paths) {
		if len(path.after) > 0 {
			last = &filter{p.tagConditions(path.after), p.tests(path.after), last}
		}
		lookups[i] = p.newLookup(path, last)
		if last = lookups[i]; path.widens {
			last = widening{lookups[i]}
		}
	}
	// Only now is it known which columns the later operators need.
	for _, l := range lookups {
		for _, c := range p.columnsOf("") {
			if register, needed := p.loaded[c]; needed && c.source == l.source {
				l.columns, l.registers = append(l.columns, c.position), append(l.registers, register)
			}
		}
	}
	return last
}

// ending returns the operator that takes the joined rows, or nil if the result would depend on the order in which
// they come, and that might not be the engine's.
func (p *planner) ending(paths []*path, width int) operator {
	sameOrder := len(paths) == 1 && paths[0].certain
	if p.countItems(totalItem) > 0 {
		return p.newTotals(sameOrder)
	}
	if p.plan.measure != nil {
		return p.newNearest(paths[0], width, sameOrder)
	}
	if len(p.order) == 0 && !sameOrder {
		p.plan.openOrder = true
		if len(paths) == 1 || p.limit != noSlot {
			return nil
		}
	}
	inOrder := p.readsInOrder(paths)
	if inOrder && len(paths) == 1 && paths[0].isOneRange() && !p.distinct && p.offset == noSlot {
		p.plan.streams = true
		return show{}
	}
	return p.newRowBuffer(width, inOrder, sameOrder)
}

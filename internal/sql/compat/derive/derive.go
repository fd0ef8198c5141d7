// Package derive gives every expression its type, in one pass from the leaves of a plan. That includes what the engine only
// guesses or has no room for: the collation of a text and how strongly it holds to that, the places of a float, and whether a
// column may be NULL.
//
// The pass leaves its results in the plan. Afterwards
//
//   - every text has a type with its collation, by which it is sorted, grouped and stored;
//   - the texts that an operation compares or puts together all have the one collation that the rule gives them, so
//     nothing that comes later has to choose;
//   - an operand that had this collation already is still bare, so its index serves;
//   - an operand has the type that its place asks for, as a condition, an argument or the value of a variable;
//   - a float that has places is rounded to them where it is compared, spelt or kept in a table;
//   - a reference has the type of its column, through any number of aliases, derived tables, views and set operations.
//
// A second run over the result changes none of this. The checks, defaults and formulas of a table take only what is in
// definitions.go, since their stored values must stay as they are.
//
// collation.go has the rule of collations, and operations.go says which operands each function applies it to. To derive more
// of an expression, add it to facts, and set it in describe. To convert an operand, add a case to conversions.go.
package derive

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// Derivation runs the pass on every plan. The engine sorts, groups and compares by types, which it guesses for all
// that a statement computes.
func Derivation() hook.Correction {
	return hook.Correction{
		Name: "derivation", Syntax: keepIntroducedCollate, Plan: derivePlan, PlansSimpleWrites: true,
		Functions: []sql.Function{sql.Function2{Name: plantree.CollateTag, Fn: newIntroducedCollate}},
		// The engine drops any projection whose columns have the names and types of its input.
		Rules:    map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"eraseProjection": plantree.SkippedFor(roundsColumns)},
		Iterator: readValues,
	}
}

// placesFollowed is a flag of a statement, above the engine's own. The engine runs the pass again on each derived table, subquery
// and side of a set operation. Lists and ranges may have become equalities by then, which must not be rounded as written ones are.
const placesFollowed = 63

// derivePlan runs the pass over a plan and its subqueries. It fails with MySQL's error for an illegal mix of collations.
func derivePlan(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	p := newPass(ctx)
	p.ignoresPlaces = flags.IsSet(placesFollowed)
	derived, err := p.node(root)
	if p.foundPlaces {
		flags.Set(placesFollowed)
	}
	if session, ours := ctx.Session.(hook.Session); ours {
		if bounds := session.TakeResultBounds(); bounds != nil {
			*bounds = boundsOf(derived.results, true)
		}
	}
	return derived.Node, transform.TreeIdentity(!derived.changed), err
}

// Copied runs the pass over a query whose results become the columns of a table. Their bounds are nil if none has any.
func Copied(ctx *sql.Context, query sql.Node) (sql.Node, []coerce.Bounds, error) {
	derived, err := newPass(ctx).node(query)
	return derived.Node, boundsOf(derived.results, false), err
}

// Watcher is told of each collation that counts: with the operation that compares texts under it and those texts as they
// were written, or with neither if it is that of a result or a key.
type Watcher func(operation string, compared []sql.Expression, collation sql.CollationID)

// Expression runs the pass over an expression that is in no plan, and has no subquery. watch may be nil.
func Expression(ctx *sql.Context, e sql.Expression, watch Watcher) (sql.Expression, error) {
	p := newPass(ctx)
	p.watch = watch
	derived, err := p.each([]sql.Expression{e}, site{}, false)
	if err != nil {
		return nil, err
	}
	return derived[0].Expression, nil
}

type pass struct {
	ctx *sql.Context
	// connection is the session's collation, which the engine has given to all literals. literals is the one that they should
	// have here: inside a view, its maker's. As in MySQL, a text that a function makes there has the reader's.
	connection, literals sql.CollationID
	inView               bool
	// These are about the places of tables' columns. See placesFollowed.
	ignoresPlaces, foundPlaces bool
	// watch may be nil.
	watch Watcher
	// columns has each column that the nodes visited so far compute, and each of a table that has places.
	columns map[sql.ColumnId]facts
	// nullable has the columns that may be NULL, whatever the engine's references to them say. It takes a NOT NULL column
	// for one even on the optional side of an outer join, and thinks the same of GROUP_CONCAT and of a table function's.
	nullable sql.ColSet
}

func newPass(ctx *sql.Context) *pass {
	connection := ctx.GetCollation()
	return &pass{ctx: ctx, connection: connection, literals: connection}
}

// relation is a node whose parts have been derived.
type relation struct {
	sql.Node
	// results is nil if the node's schema says all.
	results []facts
	// sides has the results of each query of a set operation, in the order of sidesOf.
	sides   [][]facts
	changed bool
}

func (r *relation) take(node sql.Node, same transform.TreeIdentity, err error) error {
	if err == nil && same == transform.NewTree {
		r.Node, r.changed = node, true
	}
	return err
}

func (p *pass) resultsOf(r relation) []facts {
	schema := r.Schema(p.ctx)
	if len(r.results) == len(schema) {
		return r.results
	}
	results := make([]facts, len(schema))
	for i, column := range schema {
		results[i] = p.ofType(column.Type, implicit)
	}
	return results
}

func (p *pass) node(node sql.Node) (relation, error) {
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		return p.derivedTable(n)
	case *plan.SetOp:
		return p.setOp(n)
	case *plan.RecursiveCte:
		return p.recursion(n)
	case *plan.ValueDerivedTable:
		return p.values(n)
	case *plan.JSONTable:
		return p.jsonTable(n)
	case *plan.InsertInto:
		return p.insert(n)
	}
	r, err := p.children(node, p.node)
	if err != nil {
		return r, err
	}
	switch n := node.(type) {
	case *plan.Project, *plan.GroupBy, *plan.Window:
		return p.computing(r)
	case *plan.Filter, *plan.Having, *plan.Sort, *plan.UpdateSource, *plan.Set:
		_, err = p.expressions(&r, true)
	case *plan.JoinNode:
		if _, err = p.expressions(&r, true); n.Op.IsLeftOuter() || n.Op == plan.JoinTypeLateralLeft {
			p.nullable.UnionWith(plantree.ColumnsGivenBy(n.Right()))
		}
	case *plan.Into:
		err = r.take(p.into(r.Node.(*plan.Into)))
	case *plan.ResolvedTable:
		p.noteTable(n)
	case *plan.TableAlias:
		p.noted(r)
		p.noteTable(n)
	}
	return r, err
}

// children derives those of a node. It has the results of an only child.
func (p *pass) children(node sql.Node, derive func(sql.Node) (relation, error)) (_ relation, err error) {
	r, children := relation{Node: node}, node.Children()
	for i, child := range children {
		derived, err := derive(child)
		if err != nil {
			return r, err
		}
		if derived.changed && !r.changed {
			children, r.changed = slices.Clone(children), true
		}
		if derived.changed {
			children[i] = derived.Node
		}
		if len(children) == 1 {
			r.results, r.sides = derived.results, derived.sides
		}
	}
	if r.changed {
		r.Node, err = node.WithChildren(p.ctx, children...)
	}
	return r, err
}

// expressions derives those of a node, which reads rows with the results that it has so far. Values that are only stored
// need no label.
func (p *pass) expressions(r *relation, labelled bool) (operands []operand, err error) {
	at := site{r.results, plantree.IsOfNodeType[*plan.Filter](r.Node) || plantree.IsOfNodeType[*plan.JoinNode](r.Node)}
	if operands, err = p.each(plantree.ExpressionsOf(r.Node), at, labelled); err != nil {
		return nil, err
	}
	if len(operands) == 1 && operands[0].typ != nil && (at.inCondition || plantree.IsOfNodeType[*plan.Having](r.Node)) {
		p.retype(&operands[0], operands[0].asCondition())
	}
	return operands, p.put(r, 0, operands)
}

// put gives a node the derived forms of its expressions, from some position on.
func (p *pass) put(r *relation, first int, operands []operand) (err error) {
	if slices.ContainsFunc(operands, isChanged) {
		all := slices.Clone(plantree.ExpressionsOf(r.Node))
		copy(all[first:], expressionsOf(operands))
		r.Node, err = r.Node.(sql.Expressioner).WithExpressions(p.ctx, all...)
		r.changed = true
	}
	return err
}

func (p *pass) each(exprs []sql.Expression, at site, labelled bool) (operands []operand, err error) {
	operands = make([]operand, len(exprs))
	for i, e := range exprs {
		if operands[i].Expression = e; e == nil || !e.Resolved() {
			continue
		}
		if operands[i], err = p.expression(e, at); err != nil {
			return nil, err
		}
		if labelled {
			p.label(&operands[i])
		}
	}
	return operands, nil
}

// label is for a value whose collation counts.
func (p *pass) label(o *operand) {
	if o.label(p.ctx); o.isText() {
		p.tell("", nil, o.collation)
	}
}

func (p *pass) tell(operation string, compared []*operand, collation sql.CollationID) {
	if p.watch == nil {
		return
	}
	written := make([]sql.Expression, len(compared))
	for i, o := range compared {
		written[i] = o.written
	}
	p.watch(operation, written, collation)
}

// computing is for a node that computes its columns.
func (p *pass) computing(r relation) (relation, error) {
	// A result may refer to an alias beside it.
	written := plantree.ExpressionsOf(r.Node)
	operands := make([]operand, len(written))
	for i := range written {
		derived, err := p.each(written[i:i+1], site{input: r.results}, true)
		if err != nil {
			return r, err
		}
		if operands[i] = derived[0]; !plantree.IsOfType[*expression.GetField](written[i]) {
			if id := plantree.ColumnID(written[i]); id != 0 && operands[i].typ != nil {
				p.note(id, operands[i].facts, operands[i].IsNullable(p.ctx) || plantree.IsOfType[*aggregation.GroupConcat](written[i]))
			}
		}
	}
	r.results = make([]facts, len(r.Node.(sql.Projector).ProjectedExprs()))
	for i := range r.results {
		r.results[i] = operands[i].facts
	}
	err := p.put(&r, 0, operands)
	return r, err
}

func (p *pass) note(id sql.ColumnId, known facts, nullable bool) {
	if p.columns == nil {
		p.columns = make(map[sql.ColumnId]facts)
	}
	if p.columns[id] = known; nullable {
		p.nullable.Add(id)
	}
}

// noteTable notes what the types of a table's columns do not say.
func (p *pass) noteTable(table plan.TableIdNode) {
	schema := table.Schema(p.ctx)
	if slices.ContainsFunc(schema, func(column *sql.Column) bool { return coerce.BoundsOf(column) != "" }) {
		for i, field := range plantree.FieldsOf(p.ctx, table) {
			p.noteStored(plantree.ColumnID(field), schema[i])
		}
	}
}

func (p *pass) noteStored(id sql.ColumnId, column *sql.Column) {
	if places := placesOfColumn(column); places.Known && !p.ignoresPlaces {
		p.foundPlaces = true
		p.note(id, p.ofColumn(column.Type, facts{places: places}), false)
	}
}

// ofColumn is for a column of some type that takes certain values.
func (p *pass) ofColumn(typ sql.Type, values facts) facts {
	known := p.ofType(typ, implicit).under(values.claim)
	if known.isFloat() {
		known.places = values.places
	}
	return known
}

// noted notes the columns of a table that is computed.
func (p *pass) noted(table relation) relation {
	if table.results == nil && !isTableFunction(table.Node) {
		return table
	}
	schema, results := table.Schema(p.ctx), p.resultsOf(table)
	for i, field := range plantree.FieldsOf(p.ctx, table.Node.(plan.TableIdNode)) {
		if id := plantree.ColumnID(field); id != 0 {
			p.note(id, p.ofColumn(schema[i].Type, results[i]), schema[i].Nullable)
		}
	}
	return table
}

// isTableFunction also takes a system table for one, which does no harm: in a plan, both are tables with such a name.
func isTableFunction(node sql.Node) bool {
	read, _ := plantree.TableUnder(node)
	return plantree.IsOfNodeType[*plan.ResolvedTable](read) && strings.HasPrefix(plantree.NameOf(read), "dolt_")
}

// Package derive works out, in one pass from the leaves of a plan, what the engine only guesses of each expression: the
// collation of every text and how strongly it holds to that, and the type of every column that a query computes.
//
// The pass leaves its results in the plan. Afterwards
//
//   - every text has a type with its collation, by which it is sorted, grouped and stored;
//   - the texts that an operation compares or puts together all have the one collation that the rule gives them, so
//     nothing that comes later has to choose;
//   - an operand that had this collation already is still bare, so its index serves;
//   - a reference has the type of its column, through any number of aliases, derived tables, views and set operations.
//
// A second run over the result changes no collation. The checks, defaults and formulas of a table are left alone, since
// their stored values must stay those that Dolt computes.
//
// collation.go has the rule, and operations.go says which operands each function applies it to. To derive more of an
// expression, add it to facts, and set it in ofResult.
package derive

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Unifier gives one type to each column that takes its values from several queries or rows.
type Unifier interface {
	// Unify is for a set operation, a recursion or VALUES. A column that becomes a text gets the collation in its place.
	Unify(ctx *sql.Context, node sql.Node, collations []sql.CollationID) (sql.Node, transform.TreeIdentity, error)
	// IsUnified reports whether Unify has cast the sides of a node already.
	IsUnified(ctx *sql.Context, node sql.Node) bool
	// Query gives a side of a set operation without the casts that the engine or Unify has put on it.
	Query(ctx *sql.Context, side sql.Node) sql.Node
}

// Plan runs the pass over a plan and its subqueries. It fails with MySQL's error for an illegal mix of collations.
func Plan(ctx *sql.Context, root sql.Node, unifier Unifier) (sql.Node, transform.TreeIdentity, error) {
	connection := ctx.GetCollation()
	p := &pass{ctx: ctx, unifier: unifier, connection: connection, literals: connection}
	derived, err := p.node(root)
	return derived.Node, transform.TreeIdentity(!derived.changed), err
}

// Watcher is told of each collation that counts: with the operation that compares texts under it and those texts as they
// were written, or with neither if it is that of a result or a key.
type Watcher func(operation string, compared []sql.Expression, collation sql.CollationID)

// Expression runs the pass over an expression that is in no plan, and has no subquery. watch may be nil.
func Expression(ctx *sql.Context, e sql.Expression, watch Watcher) (sql.Expression, error) {
	p := &pass{ctx: ctx, connection: ctx.GetCollation(), literals: ctx.GetCollation(), watch: watch}
	derived, err := p.each([]sql.Expression{e}, nil, false)
	if err != nil {
		return nil, err
	}
	return derived[0].Expression, nil
}

type pass struct {
	ctx     *sql.Context
	unifier Unifier
	// connection is the session's collation, which the engine has given to all literals. literals is the one that they should
	// have here: inside a view, its maker's. As in MySQL, a text that a function makes there has the reader's.
	connection, literals sql.CollationID
	inView               bool
	// watch may be nil.
	watch Watcher
	// columns has each column that the nodes visited so far compute.
	columns map[sql.ColumnId]column
	// recursions has the first query's results for each recursion whose later queries are being visited.
	recursions map[string][]facts
}

type column struct {
	facts
	nullable bool
}

// relation is a node whose parts have been derived.
type relation struct {
	sql.Node
	// results is nil if the node's schema says all.
	results []facts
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
	case *plan.RecursiveTable:
		return p.noted(relation{Node: n, results: p.recursions[n.Name()]}), nil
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
	switch node.(type) {
	case *plan.Project, *plan.GroupBy, *plan.Window:
		return p.computing(r)
	case *plan.Filter, *plan.Having, *plan.Sort, *plan.JoinNode, *plan.UpdateSource, *plan.Set:
		p.dropNontextSearch(&r)
		_, err = p.expressions(&r, true)
	case *plan.TableAlias:
		return p.noted(r), nil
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
			r.results = derived.results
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
	if operands, err = p.each(plantree.ExpressionsOf(r.Node), r.results, labelled); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(operands, isChanged) {
		r.Node, err = r.Node.(sql.Expressioner).WithExpressions(p.ctx, expressionsOf(operands)...)
		r.changed = true
	}
	return operands, err
}

func (p *pass) each(exprs []sql.Expression, input []facts, labelled bool) (operands []operand, err error) {
	operands = make([]operand, len(exprs))
	for i, e := range exprs {
		if operands[i].Expression = e; e == nil || !e.Resolved() {
			continue
		}
		if operands[i], err = p.expression(e, input); err != nil {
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
		derived, err := p.each(written[i:i+1], r.results, true)
		if err != nil {
			return r, err
		}
		if operands[i] = derived[0]; !plantree.IsOfType[*expression.GetField](written[i]) {
			if id := plantree.ColumnID(written[i]); id != 0 && operands[i].typ != nil {
				p.note(id, column{operands[i].facts, operands[i].IsNullable(p.ctx) || plantree.IsOfType[*aggregation.GroupConcat](written[i])})
			}
		}
	}
	var err error
	if slices.ContainsFunc(operands, isChanged) {
		r.Node, err = r.Node.(sql.Expressioner).WithExpressions(p.ctx, expressionsOf(operands)...)
		r.changed = true
	}
	r.results = make([]facts, len(r.Node.(sql.Projector).ProjectedExprs()))
	for i := range r.results {
		r.results[i] = operands[i].facts
	}
	return r, err
}

func (p *pass) note(id sql.ColumnId, known column) {
	if p.columns == nil {
		p.columns = make(map[sql.ColumnId]column)
	}
	p.columns[id] = known
}

// noted notes the columns of a table that is computed.
func (p *pass) noted(table relation) relation {
	if table.results == nil {
		return table
	}
	schema, results := table.Schema(p.ctx), p.resultsOf(table)
	for i, field := range plantree.FieldsOf(p.ctx, table.Node.(plan.TableIdNode)) {
		if id := plantree.ColumnID(field); id != 0 {
			p.note(id, column{p.ofType(schema[i].Type, implicit).under(results[i].claim), schema[i].Nullable})
		}
	}
	return table
}

// insert leaves out the checks, which are among the expressions of an INSERT.
func (p *pass) insert(insert *plan.InsertInto) (r relation, err error) {
	source := relation{Node: insert.Source}
	if values, ok := insert.Source.(*plan.Values); !ok {
		source, err = p.node(insert.Source)
	} else if ComputesAny(values) {
		_, err = p.expressions(&source, false)
	}
	if r.Node = insert; err != nil {
		return r, err
	}
	if source.changed {
		insert = insert.WithSource(source.Node)
		r.Node, r.changed = insert, true
	}
	if source.results != nil && len(insert.OnDupExprs.AllExpressions()) > 0 {
		p.noteReadBy(insert.OnDupExprs.AllExpressions(), source)
	}
	updates, err := p.each(insert.OnDupExprs.AllExpressions(), nil, false)
	if err != nil || !slices.ContainsFunc(updates, isChanged) {
		return r, err
	}
	r.Node, err = insert.WithExpressions(p.ctx, append(expressionsOf(updates), insert.Expressions()[len(updates):]...)...)
	r.changed = true
	return r, err
}

// noteReadBy notes the results of an upsert's query under the new ids by which its assignments refer to them.
func (p *pass) noteReadBy(assignments []sql.Expression, query relation) {
	schema, results := query.Schema(p.ctx), p.resultsOf(query)
	plantree.HasPart(p.ctx, expression.Tuple(assignments), func(e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok && scalar.IsText(p.ctx, field) {
			if i := schema.IndexOf(field.Name(), field.Table()); i >= 0 && results[i].isText() && field.Id() != 0 {
				p.note(field.Id(), column{results[i], true})
			}
		}
		return false
	})
}

// ComputesAny is false for rows of nothing but literals and defaults.
func ComputesAny(values *plan.Values) bool {
	return slices.ContainsFunc(values.ExpressionTuples, func(row []sql.Expression) bool {
		return slices.ContainsFunc(row, func(e sql.Expression) bool {
			return !plantree.IsOfType[*expression.Literal](e) && !plantree.IsOfType[*expression.Wrapper](e)
		})
	})
}

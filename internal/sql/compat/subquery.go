package compat

import (
	"cmp"
	"io"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine runs a correlated subquery by putting the outer row before each inner row, and many of its nodes count
// those columns wrongly. It also turns subqueries into joins, and moves their conditions out, where that changes the
// answer. So it never gets to see one. Each subquery is planned as a statement of its own, whose outer references are
// parameters, and stands in the outer plan as a function of those references.
func init() {
	register(Correction{
		Name:  "subquery",
		Order: 100, // after the corrections that carry types from an outer query into its subqueries
		Plan:  isolateSubqueries, PlansSimpleWrites: true,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"assignExecIndexes": sparingInsertSource,
		},
	})
}

// isolator takes the subqueries out of a plan.
type isolator struct {
	analyzer *analyzer.Analyzer
	flags    *sql.QueryFlags
	// runs is false for a statement that only describes its query.
	runs bool
	// updates is set among the tables of an UPDATE, where the engine looks for its own kind of join.
	updates bool
}

func isolateSubqueries(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if flags != nil && !flags.SubqueryIsSet() && !flags.JoinIsSet() {
		return root, transform.SameTree, nil
	}
	in := isolator{analyzer: a, flags: flags, runs: true}
	switch root.(type) {
	case *plan.CreateView, *plan.ShowCreateTable, *plan.ShowColumns:
		in.runs = false
	default:
		if plan.IsDDLNode(root) { // where the engine refuses a subquery, or plans the SELECT by itself
			return root, transform.SameTree, nil
		}
	}
	isolated, err := in.node(ctx, root)
	return isolated, transform.NewTree, err
}

// node works from the top down, so that a subquery finds the references to all outer queries replaced.
func (in isolator) node(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	switch n := node.(type) {
	case *plan.UpdateSource:
		in.updates = true
	case *plan.SubqueryAlias:
		in.updates = false
	case *plan.JoinNode:
		if in.updates {
			err = refuseLateralUpdate(n)
		} else {
			node, err = isolateLateral(ctx, n)
		}
	case *plan.Filter:
		node = withNarrowedIns(ctx, in.withListedKeys(ctx, n))
	}
	if err != nil {
		return nil, err
	}
	if node, err = in.expressions(ctx, node); err != nil {
		return nil, err
	}
	if filter, ok := node.(*plan.Filter); ok && in.runs {
		node = withSubqueryValues(ctx, filter)
	}
	if node, err = mapChildren(ctx, node, in.node); err != nil {
		return nil, err
	}
	if recursion, ok := node.(*plan.RecursiveCte); ok {
		return identifyWorkingColumns(ctx, recursion)
	}
	return node, nil
}

func (in isolator) expressions(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	var needed []sql.Expression
	var isolate replacer
	isolate = func(e sql.Expression) (sql.Expression, error) {
		query, test := subqueryOf(e)
		if query == nil {
			return nil, nil
		}
		call, needs, err := in.isolate(ctx, node, query)
		if err != nil {
			return nil, err
		}
		needed = append(needed, needs...)
		for i, argument := range call.arguments { // an alias that it refers to may stand for another subquery
			if call.arguments[i], _, err = isolate.in(ctx, argument); err != nil {
				return nil, err
			}
		}
		switch test := test.(type) {
		case *plan.ExistsSubquery:
			return existsCall{call}, nil
		case anyComparison:
			sought, _, err := isolate.in(ctx, test.sought)
			if err != nil {
				return nil, err
			}
			return in.newAnyCall(ctx, call, withFurtherPlaces(ctx, sought), test.operator)
		}
		return valueCall{call, wholeRow}, nil
	}
	node, err := isolate.inNode(ctx, node)
	if err != nil || len(needed) == 0 {
		return node, err
	}
	return supplyColumns(ctx, node, needed)
}

// subqueryOf returns the subquery that an expression consists of or tests, and the test if there is one.
func subqueryOf(e sql.Expression) (query *plan.Subquery, test sql.Expression) {
	switch e := e.(type) {
	case *plan.Subquery:
		return e, nil
	case *plan.ExistsSubquery:
		return e.Query, e
	case *plan.InSubquery:
		query, _ = e.RightChild.(*plan.Subquery)
		return query, anyComparison{sought: e.LeftChild, rows: query, operator: "="}
	case anyComparison:
		query, _ = e.rows.(*plan.Subquery)
		return query, e
	}
	return nil, nil
}

// isolate plans a subquery of the holder's. It also returns the columns and aggregates that the holder must be given.
func (in isolator) isolate(
	ctx *sql.Context, holder sql.Node, query *plan.Subquery,
) (call subqueryCall, needs []sql.Expression, err error) {
	body, lifted, err := liftOuterAggregates(ctx, holder, query)
	if err != nil {
		return call, nil, err
	}
	outer := query.Correlated().Copy()
	for _, input := range holder.Children() { // the planner does not note a reference that it found through an alias
		outer = outer.Union(columnsGivenBy(input))
	}
	outer.Remove(0)
	for _, aggregate := range lifted {
		outer.Add(columnID(aggregate))
	}
	p := &parameterizer{frame: &parameterFrame{}, columns: outer, rebinds: true}
	if body, err = p.node(ctx, body); err != nil {
		return call, nil, err
	}
	isolated := &isolatedQuery{
		text: query.QueryString, typ: query.Type(ctx), frame: p.frame, volatile: isVolatile(ctx, body),
		executor: in.analyzer.ExecBuilder,
	}
	if isolated.coercibilities, err = coercibilitiesOfSubquery(ctx, query.Query); err != nil {
		return call, nil, err
	}
	if isolated.plan, err = in.optimize(ctx, body); err != nil {
		return call, nil, err
	}
	for i, argument := range p.arguments {
		p.arguments[i] = throughAlias(holder, argument)
	}
	return subqueryCall{isolated, p.arguments, unknown}, slices.Concat(lifted, p.arguments), nil
}

// optimize leaves out the rules that are for a whole statement.
func (in isolator) optimize(ctx *sql.Context, body sql.Node) (_ sql.Node, err error) {
	flags := &sql.QueryFlags{}
	if in.flags != nil {
		flags.Flags = in.flags.Flags.Copy()
	}
	flags.Set(sql.QFlagScalarSubquery)
	applies := func(id analyzer.RuleId) bool {
		return id != analyzer.TrackProcessId && id.String() != "applyDefaultSelectLimit"
	}
	for _, batch := range in.analyzer.Batches {
		if body, _, err = batch.Eval(ctx, in.analyzer, body, nil, applies, flags); err != nil {
			return nil, err
		}
	}
	return body, nil
}

// isVolatile reports whether two runs with the same parameters may differ.
func isVolatile(ctx *sql.Context, node sql.Node) bool {
	if isOfNodeType[*drawnTable](node) && !dependsOnRun(ctx, node) {
		return false
	}
	return slices.ContainsFunc(expressionsOf(node), func(e sql.Expression) bool {
		return hasPart(ctx, e, isVolatileExpression)
	}) || slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return isVolatile(ctx, child) })
}

var volatileFunctions = []string{"rand", "uuid", "uuid_short", "random_bytes", "sleep"}

func isVolatileExpression(e sql.Expression) bool {
	switch e := e.(type) {
	case subqueryRunner:
		return e.query().volatile
	case sql.FunctionExpression:
		return slices.Contains(volatileFunctions, e.FunctionName())
	}
	return false
}

// SubqueryPlan returns the plan of the subquery that an expression runs, or nil.
func SubqueryPlan(e sql.Expression) sql.Node {
	switch e := e.(type) {
	case subqueryRunner:
		return e.query().plan
	case *plan.Subquery:
		return e.Query
	}
	return nil
}

// subqueryRunner is an expression that has a subqueryCall.
type subqueryRunner interface{ query() *isolatedQuery }

// isolatedQuery is the plan of a subquery. One run ends before the next begins.
type isolatedQuery struct {
	text string
	typ  sql.Type
	// coercibilities has that of each result, if any is a text.
	coercibilities []byte
	volatile       bool
	plan           sql.Node
	frame          *parameterFrame
	executor       sql.NodeExecBuilder

	// The last answer is kept, with the arguments that led to it.
	answered bool
	asked    sql.Row
	answer   any
}

// each passes the rows to visit for as long as that returns true.
func (q *isolatedQuery) each(ctx *sql.Context, arguments sql.Row, visit func(sql.Row) (bool, error)) (err error) {
	q.frame.values = arguments
	rows, err := q.executor.Build(ctx, q.plan, nil)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, rows.Close(ctx)) }()
	return eachRow(ctx, rows, func(row sql.Row) error {
		more, err := visit(row)
		if err == nil && !more {
			return io.EOF
		}
		return err
	})
}

// subqueryCall is what the expressions that run a subquery have in common. Its children are the outer references,
// so the optimizer knows which columns it needs and where it may be moved.
type subqueryCall struct {
	isolated  *isolatedQuery
	arguments []sql.Expression
	marker    sql.Expression
}

func (c subqueryCall) query() *isolatedQuery        { return c.isolated }
func (c subqueryCall) Resolved() bool               { return true }
func (c subqueryCall) IsNullable(*sql.Context) bool { return true }
func (c subqueryCall) String() string               { return "Subquery(" + c.isolated.text + ")" }

func (c subqueryCall) Children() []sql.Expression {
	return append(slices.Clip(c.arguments), c.marker)
}

func (c subqueryCall) with(children []sql.Expression) subqueryCall {
	last := len(children) - 1
	return subqueryCall{c.isolated, children[:last], children[last]}
}

// Describe shows the subquery's plan in EXPLAIN.
func (c subqueryCall) Describe(ctx *sql.Context, options sql.DescribeOptions) string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Subquery")
	_ = printer.WriteChildren(sql.Describe(ctx, c.isolated.plan, options))
	return printer.String()
}

// answerFor calls compute, unless the last answer still holds.
func (c subqueryCall) answerFor(ctx *sql.Context, row sql.Row, compute func(sql.Row) (any, error)) (any, error) {
	q := c.isolated
	arguments, err := evaluate(ctx, nil, c.arguments, row)
	if err != nil {
		return nil, err
	}
	if q.answered && slices.EqualFunc(arguments, q.asked, isSameScalar) {
		return q.answer, nil
	}
	q.answer, err = compute(arguments)
	q.asked, q.answered = arguments, err == nil && !q.volatile
	return q.answer, err
}

// isSameScalar may miss that two values are the same, but never takes different ones for the same.
func isSameScalar(a, b any) bool {
	return a == nil && b == nil || a != nil && reflect.ValueOf(a).Comparable() && a == b
}

// valueCall is a subquery that stands for a value, or for a row.
type valueCall struct {
	subqueryCall
	// column picks one value of a row, unless it is wholeRow.
	column int
}

const wholeRow = -1

func (c valueCall) Type(*sql.Context) sql.Type {
	if c.column != wholeRow {
		return c.isolated.typ.(types.TupleType)[c.column]
	}
	return c.isolated.typ
}

func (c valueCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := c.Type(ctx).CollationCoercibility(ctx)
	if !isText(ctx, c) {
		return collation, coercibility
	}
	if column := max(c.column, 0); column < len(c.isolated.coercibilities) {
		return collation, c.isolated.coercibilities[column]
	}
	return collation, ofColumn
}

func isSetOp(node sql.Node) bool {
	_, is := node.(*plan.SetOp)
	return is
}

func (c valueCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return valueCall{c.with(children), c.column}, nil
}

func (c valueCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	answer, err := c.answerFor(ctx, row, func(arguments sql.Row) (any, error) {
		only, found := make(sql.Row, types.NumColumns(c.isolated.typ)), false
		err := c.isolated.each(ctx, arguments, func(row sql.Row) (bool, error) {
			if found {
				return false, sql.ErrExpectedSingleRow.New()
			}
			copy(only, row)
			found = true
			return true, nil
		})
		if !found {
			return nil, err
		}
		if len(only) == 1 {
			return only[0], err
		}
		return []any(only), err
	})
	if c.column == wholeRow || answer == nil || err != nil {
		return answer, err
	}
	return answer.([]any)[c.column], nil
}

// existsCall is EXISTS.
type existsCall struct{ subqueryCall }

func (c existsCall) Type(*sql.Context) sql.Type   { return types.Boolean }
func (c existsCall) IsNullable(*sql.Context) bool { return false }
func (c existsCall) String() string               { return "EXISTS " + c.subqueryCall.String() }

func (c existsCall) Describe(ctx *sql.Context, options sql.DescribeOptions) string {
	return "EXISTS " + c.subqueryCall.Describe(ctx, options)
}

func (c existsCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return existsCall{c.with(children)}, nil
}

func (c existsCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return c.answerFor(ctx, row, func(arguments sql.Row) (any, error) {
		found := false
		err := c.isolated.each(ctx, arguments, func(sql.Row) (bool, error) {
			found = true
			return false, nil
		})
		return found, err
	})
}

// sparingInsertSource keeps the query of an INSERT as it was until it is planned by itself. Finding its columns'
// positions this early would only lose the ids of its aggregates.
func sparingInsertSource(assign analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		assigned, same, err := assign(ctx, a, root, scope, selector, flags)
		if insert, ok := assigned.(*plan.InsertInto); ok && !insert.LiteralValueSource && flags.SubqueryIsSet() {
			assigned = insert.WithSource(root.(*plan.InsertInto).Source)
		}
		return assigned, same, err
	}
}

package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// The engine runs a correlated subquery by putting the outer row before each inner row, and many of its nodes count
// those columns wrongly. It also turns subqueries into joins, and moves their conditions out, where that changes the
// answer. So it never gets to see one. Each subquery is planned as a statement of its own, whose outer references are
// parameters, and stands in the outer plan as a function of those references.
func Subquery() hook.Correction {
	return hook.Correction{
		Name: "subquery",
		Plan: isolateSubqueries, PlansSimpleWrites: true,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"assignExecIndexes": sparingInsertSource,
		},
	}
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
	if node, err = plantree.MapChildren(ctx, node, in.node); err != nil {
		return nil, err
	}
	if recursion, ok := node.(*plan.RecursiveCte); ok {
		return identifyWorkingColumns(ctx, recursion)
	}
	return node, nil
}

func (in isolator) expressions(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	var needed []sql.Expression
	var isolate plantree.Replacer
	isolate = func(e sql.Expression) (sql.Expression, error) {
		query, test := plantree.SubqueryOf(e)
		if query == nil {
			return in.byValuesOfRows(ctx, e, isolate)
		}
		call, needs, err := in.isolate(ctx, node, query)
		if err != nil {
			return nil, err
		}
		needed = append(needed, needs...)
		for i, argument := range call.Arguments { // an alias that it refers to may stand for another subquery
			if call.Arguments[i], _, err = isolate.In(ctx, argument); err != nil {
				return nil, err
			}
		}
		switch test := test.(type) {
		case *plan.ExistsSubquery:
			return existsCall{call}, nil
		case plantree.AnyComparison:
			sought, _, err := isolate.In(ctx, test.Sought)
			if err != nil {
				return nil, err
			}
			return in.newAnyCall(ctx, call, functions.WithFurtherPlaces(ctx, sought), test.Operator, isJoinedByMySQL(ctx, node, query, test))
		}
		return scalar.ValueCall{SubqueryCall: call, Column: scalar.WholeRow}, nil
	}
	node, err := isolate.InNode(ctx, node)
	if err != nil || len(needed) == 0 {
		return node, err
	}
	return plantree.SupplyColumns(ctx, node, needed)
}

// byValuesOfRows restates a comparison with a row subquery as one of two rows of values, whose pairs the corrections then see. It
// gives nil for any other expression.
func (in isolator) byValuesOfRows(ctx *sql.Context, e sql.Expression, isolate plantree.Replacer) (sql.Expression, error) {
	isRowSubquery := func(e sql.Expression) bool { return plantree.IsOfType[*plan.Subquery](e) && types.IsTuple(e.Type(ctx)) }
	if _, compares := e.(expression.Comparer); !compares || !slices.ContainsFunc(e.Children(), isRowSubquery) {
		return nil, nil
	}
	sides, _, err := isolate.InEach(ctx, e.Children())
	if err != nil {
		return nil, err
	}
	byValues, err := e.WithChildren(ctx, typing.AsRow(ctx, sides[0]), typing.AsRow(ctx, sides[1]))
	if err != nil {
		return nil, err
	}
	if plantree.IsOfType[*expression.NullSafeEquals](e) && isRowSubquery(e.Children()[0]) != isRowSubquery(e.Children()[1]) {
		call, _ := sides[slices.IndexFunc(e.Children(), isRowSubquery)].(scalar.ValueCall)
		if !call.Isolated.Volatile {
			byValues = expression.NewAnd(hasRow{call}, byValues)
		}
	}
	return in.planned(ctx, byValues)
}

// isolate plans a subquery of the holder's. It also returns the columns and aggregates that the holder must be given.
func (in isolator) isolate(
	ctx *sql.Context, holder sql.Node, query *plan.Subquery,
) (call scalar.SubqueryCall, needs []sql.Expression, err error) {
	body, lifted, err := liftOuterAggregates(ctx, holder, query)
	if err != nil {
		return call, nil, err
	}
	outer := query.Correlated().Copy()
	for _, input := range holder.Children() { // the planner does not note a reference that it found through an alias
		outer = outer.Union(plantree.ColumnsGivenBy(input))
	}
	outer.Remove(0)
	for _, aggregate := range lifted {
		outer.Add(plantree.ColumnID(aggregate))
	}
	p := &plantree.Parameterizer{Frame: &plantree.ParameterFrame{}, Columns: outer, Rebinds: true}
	if body, err = p.Node(ctx, body); err != nil {
		return call, nil, err
	}
	isolated := &plantree.IsolatedQuery{
		Text: query.QueryString, Typ: query.Type(ctx), Frame: p.Frame, Volatile: plantree.IsVolatile(ctx, body),
		Executor: in.analyzer.ExecBuilder,
	}
	if isolated.Plan, err = in.optimize(ctx, body); err != nil {
		return call, nil, err
	}
	for i, argument := range p.Arguments {
		p.Arguments[i] = plantree.ThroughAlias(holder, argument)
	}
	return scalar.SubqueryCall{
			Isolated:  isolated,
			Arguments: p.Arguments,
			Marker:    plantree.Unknown,
		}, slices.Concat(
			lifted,
			p.Arguments,
		), nil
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

// hasRow tells a subquery without a row from one with a row of NULLs. It shares its answer with the calls for that row's values.
type hasRow struct{ scalar.ValueCall }

func (h hasRow) Type(*sql.Context) sql.Type { return types.Boolean }

func (h hasRow) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	h.SubqueryCall = h.With(children)
	return h, nil
}

func (h hasRow) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	values, err := h.ValueCall.Eval(ctx, row)
	return values != nil, err
}

// existsCall is EXISTS.
type existsCall struct{ scalar.SubqueryCall }

func (c existsCall) Type(*sql.Context) sql.Type { return types.Boolean }

func (c existsCall) IsNullable(*sql.Context) bool { return false }

func (c existsCall) String() string { return "EXISTS " + c.SubqueryCall.String() }

func (c existsCall) Describe(ctx *sql.Context, options sql.DescribeOptions) string {
	return "EXISTS " + c.SubqueryCall.Describe(ctx, options)
}

func (c existsCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return existsCall{c.With(children)}, nil
}

func (c existsCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return c.AnswerFor(ctx, row, func(arguments sql.Row) (any, error) {
		found := false
		err := c.Isolated.Each(ctx, arguments, func(sql.Row) (bool, error) {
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

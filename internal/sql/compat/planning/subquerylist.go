package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// maxListedValues bounds the rows of a subquery that are written into a plan as a list.
const maxListedValues = 2000

// withSubqueryValues runs the uncorrelated subqueries that a filter compares a column with, and puts their values in
// their place, so that the optimizer can search an index for them. One that fails is left to fail when it is needed.
func withSubqueryValues(ctx *sql.Context, filter *plan.Filter) sql.Node {
	conditions := plantree.Conjuncts(ctx, filter.Expression)
	for i, condition := range conditions {
		switch e := condition.(type) {
		case anyCall:
			conditions[i] = e.withList(ctx, filter.Child)
		case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
			*expression.GreaterThanOrEqual:
			conditions[i] = withScalarValue(ctx, e)
		}
	}
	// The engine needs a conjunction to lean left.
	conditions = plantree.Conjuncts(ctx, expression.JoinAnd(conditions...))
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child)
}

// mayBeWrittenOut reports whether a subquery's value compares with a column just as a literal of it does.
func mayBeWrittenOut(ctx *sql.Context, call scalar.SubqueryCall, typ sql.Type, column sql.Expression) bool {
	if !call.IsConstant() || plantree.ColumnsUsedBy(ctx, column).Empty() {
		return false
	}
	return areExactlyComparable(column.Type(ctx), typ) || column.Type(ctx).Equals(typ) && scalar.IsLenient(typ)
}

func withScalarValue(ctx *sql.Context, comparison sql.Expression) sql.Expression {
	sides := slices.Clone(comparison.Children())
	for i, side := range sides {
		call, ok := side.(scalar.ValueCall)
		if !ok || !mayBeWrittenOut(ctx, call.SubqueryCall, call.Isolated.Typ, sides[1-i]) {
			continue
		}
		value, err := call.Eval(ctx, nil)
		if value == nil || err != nil {
			break
		}
		if sides[i] = literalOf(ctx, value, call.Type(ctx)); sides[i] == nil {
			break
		}
		if written, err := comparison.WithChildren(ctx, sides...); err == nil {
			return written
		}
	}
	return comparison
}

// literalOf is nil for a value that cannot be read.
func literalOf(ctx *sql.Context, value any, typ sql.Type) sql.Expression {
	value, err := sql.UnwrapAny(ctx, value)
	if err != nil {
		return nil
	}
	return expression.NewLiteral(value, typ)
}

// withList is only for a condition that must be true, where a NULL in the list changes nothing. A single value is
// sought in a list instead. A row is still tested, after one of its values that an index of the source begins with.
func (c anyCall) withList(ctx *sql.Context, source sql.Node) sql.Expression {
	for i, sought := range c.sought {
		if len(c.sought) > 1 && !beginsIndex(ctx, source, sought) {
			continue
		}
		switch list := c.listFor(ctx, i); {
		case list == nil:
		case len(c.sought) == 1:
			return list
		default:
			return expression.NewAnd(list, c)
		}
	}
	return c
}

// listFor returns the condition that a sought value is among those of its column of the subquery, or nil.
func (c anyCall) listFor(ctx *sql.Context, column int) sql.Expression {
	typ := scalar.PartsOfRow(ctx, scalar.ValueCall{SubqueryCall: c.SubqueryCall, Column: scalar.WholeRow})[column].Type(
		ctx,
	)
	if c.rightKeys == nil || !mayBeWrittenOut(ctx, c.SubqueryCall, typ, c.sought[column]) || c.keepRows(ctx) != nil ||
		len(c.kept.keyed) == 0 || len(c.kept.keyed) > maxListedValues {
		return nil
	}
	list := make(expression.Tuple, len(c.kept.keyed))
	for i, row := range c.kept.keyed {
		if list[i] = literalOf(ctx, row[column], typ); list[i] == nil {
			return nil
		}
	}
	return expression.NewInTuple(c.sought[column], list)
}

// withListedKeys lets a filter begin at a plain subquery that has few rows, where indexes serve both sides. It puts the
// subquery's keys in its place, or before it if more than one condition ties it to the outer row.
func (in isolator) withListedKeys(ctx *sql.Context, filter *plan.Filter) *plan.Filter {
	if !in.runs || !plantree.HasPart(ctx, filter.Expression, plantree.IsOfType[*plan.Subquery]) ||
		isOneRow(ctx, filter) ||
		plantree.HasExpression(ctx, filter, plantree.IsOfType[*plantree.Parameter]) {
		return filter
	}
	var conditions []sql.Expression
	for _, condition := range plantree.Conjuncts(ctx, filter.Expression) {
		var list sql.Expression
		p, plain := plainSubqueryOf(ctx, condition)
		if plain {
			list = in.listedKeys(ctx, filter.Child, p)
			if hint := in.hintedArea(ctx, filter.Child, p); hint != nil {
				conditions = append(conditions, hint)
			}
		}
		if list != nil {
			conditions = append(conditions, list)
		}
		if list == nil || len(p.ties) > 1 {
			conditions = append(conditions, condition)
		}
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child)
}

// listedKeys is nil if the keys may be many, or hard to find.
func (in isolator) listedKeys(ctx *sql.Context, outer sql.Node, p plainSubquery) sql.Expression {
	tie := slices.IndexFunc(p.ties, func(e sql.Expression) bool { return isPlainTie(ctx, e, p.columns) })
	if tie < 0 {
		return nil
	}
	sought, key := p.ties[tie].Children()[0], p.ties[tie].Children()[1]
	if p.columns.Contains(plantree.ColumnID(sought)) {
		sought, key = key, sought
	}
	source := p.source(ctx)
	narrows := func(e sql.Expression) bool { return beginsIndex(ctx, source, e) }
	if !beginsIndex(ctx, outer, sought) ||
		!slices.ContainsFunc(p.local, narrows) && sizeOf(ctx, source, nil).read >= sizeOf(ctx, outer, nil).all {
		return nil
	}
	values, few := in.valuesOf(ctx, p, key)
	var list expression.Tuple
	for _, value := range values {
		if value != nil {
			list = append(list, literalOf(ctx, value, key.Type(ctx)))
		}
	}
	switch {
	case !few || slices.Contains(list, nil):
		return nil
	case len(list) == 0:
		return expression.NewFalse()
	}
	return expression.NewInTuple(sought, list)
}

// valuesOf evaluates an expression for the rows that meet a subquery's local conditions, if they are few and none fails.
func (in isolator) valuesOf(ctx *sql.Context, p plainSubquery, e sql.Expression) (values sql.Row, few bool) {
	rows := plantree.FilteredBy(ctx, p.source(ctx), p.local)
	body, err := in.optimize(ctx, plan.NewProject(ctx, []sql.Expression{e}, rows))
	if err != nil {
		return nil, false
	}
	query := plantree.IsolatedQuery{Plan: body, Frame: &plantree.ParameterFrame{}, Executor: in.analyzer.ExecBuilder}
	err = query.Each(ctx, nil, func(row sql.Row) (bool, error) {
		values = append(values, row[0])
		return len(values) <= maxListedValues, nil
	})
	if err != nil || len(values) > maxListedValues {
		return nil, false
	}
	return values, true
}

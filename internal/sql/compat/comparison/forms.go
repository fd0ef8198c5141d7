package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// form is a way to write a comparison.
type form uint8

const (
	noForm   form = iota
	equality      // = and <=>
	order         // <, <=, > and >=
	between
	list       // IN
	engineList // an IN that the engine has hashed, which a simple write gets
	subquery   // IN, ANY or ALL of one, whose values are later compared as by = or <
	cases      // CASE value WHEN
	like
	nullIf
	formCount
)

// test is a comparison of any form: one value is sought among others.
type test struct {
	sql.Expression
	form   form
	sought sql.Expression
	// other is the second operand. BETWEEN and CASE have none.
	other sql.Expression
	// rule is the one that is being applied.
	rule *rule
}

func formOf(e sql.Expression) form {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		return equality
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
		return order
	case *expression.Between:
		return between
	case *expression.InTuple:
		return list
	case *expression.HashInTuple:
		return engineList
	case *plan.InSubquery, plantree.AnyComparison:
		return subquery
	case *expression.Like:
		return like
	case NullIf:
		return nullIf
	case *expression.Case:
		if e.Expr != nil {
			return cases
		}
	}
	return noForm
}

// testOf is for an expression that has a form.
func testOf(e sql.Expression) test {
	c := test{Expression: e, form: formOf(e)}
	switch e := e.(type) {
	case *expression.Between:
		c.sought = e.Val
	case *expression.Case:
		c.sought = e.Expr
	case expression.BinaryExpression:
		c.sought, c.other = e.Left(), e.Right()
	}
	return c
}

func (c test) isNullSafe() bool { return plantree.IsOfType[*expression.NullSafeEquals](c.Expression) }

// others are what the sought value is compared with. The caller must not change them.
func (c test) others() expression.Tuple {
	switch e := c.Expression.(type) {
	case *expression.InTuple, *expression.HashInTuple:
		items, _ := c.other.(expression.Tuple)
		return items
	case *expression.Between:
		return expression.Tuple{e.Lower, e.Upper}
	case *expression.Case:
		values := make(expression.Tuple, len(e.Branches))
		for i, branch := range e.Branches {
			values[i] = branch.Cond
		}
		return values
	}
	return expression.Tuple{c.other}
}

// with gives a comparison other operands. A CASE that seeks nil takes conditions.
func (c test) with(ctx *sql.Context, sought sql.Expression, others ...sql.Expression) (sql.Expression, error) {
	switch e := c.Expression.(type) {
	case *expression.InTuple, *expression.HashInTuple:
		return expression.NewInTuple(sought, expression.Tuple(others)), nil
	case *expression.Case:
		branches := slices.Clone(e.Branches)
		for i := range branches {
			branches[i].Cond = others[i]
		}
		return expression.NewCase(sought, branches, e.Else), nil
	}
	return c.WithChildren(ctx, append([]sql.Expression{sought}, others...)...)
}

// withPair is the result of a step for a comparison of two operands.
func (c test) withPair(ctx *sql.Context, p pair) (sql.Expression, error) {
	if !p.changed() || p.refusal != nil {
		return nil, p.refusal
	}
	return c.WithChildren(ctx, p.left, p.right)
}

// step gives what takes the place of a comparison, or nil if that stays.
type step func(ctx *sql.Context, c test) (sql.Expression, error)

// rule has a step for each form that it is about.
type rule [formCount]step

func (r *rule) apply(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	return applyFirst(ctx, e, r)
}

// unless spares some comparisons, but not the parts of any other.
func (r *rule) unless(spared func(*sql.Context, test) bool) transform.ExprFunc {
	return func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if r[formOf(e)] == nil || spared(ctx, testOf(e)) {
			return e, transform.SameTree, nil
		}
		return r.apply(ctx, e)
	}
}

func firstOf(rules ...*rule) transform.ExprFunc {
	return func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		return applyFirst(ctx, e, rules...)
	}
}

// applyFirst stops at the first rule that changes the expression.
func applyFirst(ctx *sql.Context, e sql.Expression, rules ...*rule) (sql.Expression, transform.TreeIdentity, error) {
	written := formOf(e)
	for _, r := range rules {
		if restate := r[written]; restate != nil {
			c := testOf(e)
			c.rule = r
			if restated, err := restate(ctx, c); restated != nil || err != nil {
				return restated, transform.NewTree, err
			}
		}
	}
	return e, transform.SameTree, nil
}

func when(holds func(*sql.Context, test) bool, restate step) step {
	return func(ctx *sql.Context, c test) (sql.Expression, error) {
		if !holds(ctx, c) {
			return nil, nil
		}
		return restate(ctx, c)
	}
}

// byOperands is for a comparison of two operands, and takes rows whole.
func byOperands(convert pairRule) step {
	return func(ctx *sql.Context, c test) (sql.Expression, error) {
		return c.withPair(ctx, convert(ctx, c.sought, c.other))
	}
}

// byPairs converts the sought value and each other one in turn, and so keeps the form.
func byPairs(convert pairRule) step {
	return func(ctx *sql.Context, c test) (sql.Expression, error) { return c.converted(ctx, convert) }
}

func (c test) converted(ctx *sql.Context, convert pairRule) (sql.Expression, error) {
	if c.form == equality || c.form == order {
		return c.withPair(ctx, inRows(ctx, c.sought, c.other, convert))
	}
	sought, others, changed := c.sought, c.others(), false
	for i, other := range others {
		if p := inRows(ctx, sought, other, convert); p.refusal != nil {
			return nil, p.refusal
		} else if p.changed() {
			if !changed {
				others, changed = slices.Clone(others), true
			}
			sought, others[i] = p.left, p.right
		}
	}
	if !changed {
		return nil, nil
	}
	return c.with(ctx, sought, others...)
}

// apart replaces a BETWEEN, an IN or a CASE by the comparisons that it is made of, if the rule changes one of them.
func apart(ctx *sql.Context, c test) (sql.Expression, error) {
	switch e := c.Expression.(type) {
	case *expression.Between:
		return c.byParts(ctx, expression.JoinAnd,
			expression.NewGreaterThanOrEqual(e.Val, e.Lower), expression.NewLessThanOrEqual(e.Val, e.Upper))
	case *expression.Case:
		return c.byParts(ctx, func(conditions ...sql.Expression) sql.Expression {
			spelt, _ := c.with(ctx, nil, conditions...) // which cannot fail for a CASE
			return spelt
		}, Equalities(c.sought, c.others())...)
	}
	return c.byParts(ctx, AnyOf, Equalities(c.sought, c.others())...)
}

func (c test) byParts(
	ctx *sql.Context, join func(...sql.Expression) sql.Expression, parts ...sql.Expression,
) (sql.Expression, error) {
	allSame := transform.SameTree
	for i, part := range parts {
		restated, same, err := c.rule.apply(ctx, part)
		if err != nil {
			return nil, err
		}
		parts[i], allSame = restated, allSame && same
	}
	if allSame == transform.SameTree {
		return nil, nil
	}
	return join(parts...), nil
}

func Equalities(left sql.Expression, items []sql.Expression) []sql.Expression {
	parts := make([]sql.Expression, len(items))
	for i := range items {
		parts[i] = expression.NewEquals(left, items[i])
	}
	return parts
}

// anyRowOf is AnyOf for equalities, but keeps those of one row a list, which can be hashed.
func anyRowOf(conditions ...sql.Expression) sql.Expression {
	row, _ := conditions[0].Children()[0].(expression.Tuple)
	items := make(expression.Tuple, len(conditions))
	for i, condition := range conditions {
		e, ok := condition.(*expression.Equals)
		if !ok || row == nil || len(conditions) == 1 || !slices.EqualFunc(ColumnsOfRow(e.Left()), row, isSamePart) {
			return AnyOf(conditions...)
		}
		items[i] = e.Right()
	}
	return expression.NewInTuple(row, items)
}

func isSamePart(a, b sql.Expression) bool { return plantree.IsSameScalar(a, b) }

// AnyOf builds a balanced tree of ORs, so that a long list needs no deep stack.
func AnyOf(conditions ...sql.Expression) sql.Expression {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return expression.NewOr(AnyOf(conditions[:len(conditions)/2]...), AnyOf(conditions[len(conditions)/2:]...))
}

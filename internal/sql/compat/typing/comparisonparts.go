package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// inEveryForm changes each pair of operands that an expression compares: as =, < and their kin do, alone or in rows, and as
// BETWEEN, IN and CASE do. Those are spelt out as plain comparisons if a pair changes.
func inEveryForm(
	ctx *sql.Context, e sql.Expression,
	change func(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity),
) (sql.Expression, transform.TreeIdentity, error) {
	inPart := func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		return inEveryForm(ctx, part, change)
	}
	switch e := e.(type) {
	case *expression.Between:
		return byParts(ctx, e, inPart, AllOf, boundsOf(e))
	case *expression.Case:
		if e.Expr != nil {
			return byBranches(ctx, e, inPart)
		}
	case *expression.InTuple:
		if list, _ := e.Right().(expression.Tuple); len(list) > 0 && !plantree.Draws(e.Left()) {
			return byParts(ctx, e, inPart, anyOf, Equalities(e.Left(), list))
		}
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		sides := e.Children()
		left, right, same := EachPair(AsRow(ctx, sides[0]), AsRow(ctx, sides[1]),
			func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
				return change(ctx, left, right)
			})
		if same == transform.NewTree {
			changed, err := e.WithChildren(ctx, left, right)
			return changed, same, err
		}
	}
	return e, transform.SameTree, nil
}

// byParts replaces an expression by the comparisons that it is made of, if a correction changes one of them.
func byParts(
	ctx *sql.Context, whole sql.Expression, correct transform.ExprFunc, join func(...sql.Expression) sql.Expression,
	parts []sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	allSame := transform.SameTree
	for i, part := range parts {
		corrected, same, err := correct(ctx, part)
		if err != nil {
			return nil, same, err
		}
		parts[i], allSame = corrected, allSame && same
	}
	if allSame == transform.SameTree {
		return whole, allSame, nil
	}
	return join(parts...), allSame, nil
}

// byBranches is byParts for a CASE that compares one value.
func byBranches(
	ctx *sql.Context, c *expression.Case, correct transform.ExprFunc,
) (sql.Expression, transform.TreeIdentity, error) {
	values := make([]sql.Expression, len(c.Branches))
	for i, branch := range c.Branches {
		values[i] = branch.Cond
	}
	return byParts(ctx, c, correct, func(conditions ...sql.Expression) sql.Expression {
		branches := slices.Clone(c.Branches)
		for i := range branches {
			branches[i].Cond = conditions[i]
		}
		return expression.NewCase(nil, branches, c.Else)
	}, Equalities(c.Expr, values))
}

func Equalities(left sql.Expression, list []sql.Expression) []sql.Expression {
	parts := make([]sql.Expression, len(list))
	for i := range list {
		parts[i] = expression.NewEquals(left, list[i])
	}
	return parts
}

func boundsOf(e *expression.Between) []sql.Expression {
	return []sql.Expression{
		expression.NewGreaterThanOrEqual(e.Val, e.Lower), expression.NewLessThanOrEqual(e.Val, e.Upper),
	}
}

func AllOf(conditions ...sql.Expression) sql.Expression { return expression.JoinAnd(conditions...) }

// anyRowOf is anyOf for equalities, but keeps those of one row a list, which can be hashed.
func anyRowOf(conditions ...sql.Expression) sql.Expression {
	row, _ := conditions[0].Children()[0].(expression.Tuple)
	list := make(expression.Tuple, len(conditions))
	for i, condition := range conditions {
		e, ok := condition.(*expression.Equals)
		if !ok || row == nil || len(conditions) == 1 || !slices.EqualFunc(ColumnsOfRow(e.Left()), row, isSamePart) {
			return anyOf(conditions...)
		}
		list[i] = e.Right()
	}
	return expression.NewInTuple(row, list)
}

func isSamePart(a, b sql.Expression) bool { return plantree.IsSameScalar(a, b) }

// anyOf builds a balanced tree of ORs, so that a long list needs no deep stack.
func anyOf(conditions ...sql.Expression) sql.Expression {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return expression.NewOr(anyOf(conditions[:len(conditions)/2]...), anyOf(conditions[len(conditions)/2:]...))
}

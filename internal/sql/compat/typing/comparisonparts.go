package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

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

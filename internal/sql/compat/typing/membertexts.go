package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL compares a text with the name of an ENUM's or a SET's value. The engine converts it as for a write, where '2'
// may be the second member and 'b,a' is 'a,b'. The two agree only on a text that is such a name, and that one keeps
// the column's index.
func MemberTexts() hook.Correction {
	return hook.Correction{
		Name: "membertexts", Plan: overConditions(compareMembersByName),
		PlansSimpleWrites: true, Expression: compareMembersByName,
	}
}

func compareMembersByName(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch n := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		sides := e.Children()
		left, right, same := EachPair(sides[0], sides[1], namedPair(ctx))
		if same == transform.NewTree {
			named, err := e.WithChildren(ctx, left, right)
			return named, same, err
		}
	case *expression.Case:
		if n.Expr != nil {
			return byBranches(ctx, n, compareMembersByName)
		}
	case *expression.InTuple:
		return seekMembersByName(ctx, n)
	}
	return e, transform.SameTree, nil
}

func namedPair(ctx *sql.Context) pairChange {
	return func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if isStrayText(ctx, left, right) {
			return asName(ctx, left), right, transform.NewTree
		} else if isStrayText(ctx, right, left) {
			return left, asName(ctx, right), transform.NewTree
		}
		return left, right, transform.SameTree
	}
}

// seekMembersByName keeps a list whole where it can, since a long one is hashed.
func seekMembersByName(ctx *sql.Context, in *expression.InTuple) (sql.Expression, transform.TreeIdentity, error) {
	list, _ := in.Right().(expression.Tuple)
	if !slices.ContainsFunc(partsOf(in.Left()), func(e sql.Expression) bool { return isMember(ctx, e) }) &&
		!slices.ContainsFunc(list, func(e sql.Expression) bool { return isMember(ctx, e) }) {
		return in, transform.SameTree, nil
	}
	sought, same := slices.Clone(partsOf(in.Left())), transform.SameTree
	for i, part := range sought {
		stray, onlyTexts := false, isMember(ctx, part)
		for _, item := range list {
			if parts := partsOf(item); len(parts) == len(sought) {
				stray = stray || isStrayText(ctx, part, parts[i]) || isStrayText(ctx, parts[i], part)
				onlyTexts = onlyTexts && parts[i].Resolved() &&
					(scalar.IsText(ctx, parts[i]) || types.IsNull(ctx, parts[i]))
			}
		}
		if stray && !onlyTexts {
			return byParts(ctx, in, compareMembersByName, anyOf, Equalities(in.Left(), list))
		} else if stray {
			sought[i], same = asName(ctx, part), transform.NewTree
		}
	}
	if same == transform.SameTree {
		return in, same, nil
	} else if len(sought) == 1 {
		return expression.NewInTuple(sought[0], list), same, nil
	}
	return expression.NewInTuple(expression.Tuple(sought), list), same, nil
}

func partsOf(e sql.Expression) []sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		return row
	}
	return []sql.Expression{e}
}

func isMember(ctx *sql.Context, e sql.Expression) bool {
	return e.Resolved() && KindOf(e.Type(ctx)) == memberKind
}

func asName(ctx *sql.Context, member sql.Expression) sql.Expression {
	return Converted{member, comparedAs(member.Type(ctx), types.LongText)}
}

// isStrayText reports whether a constant text beside an ENUM or a SET may be other than the name of one of its values.
func isStrayText(ctx *sql.Context, member, constant sql.Expression) bool {
	if !isMember(ctx, member) || !constant.Resolved() || KindOf(constant.Type(ctx)) != textKind ||
		!scalar.IsConstant(ctx, constant) {
		return false
	} else if plantree.Draws(constant) {
		return true
	}
	text, err := constant.Eval(ctx, nil)
	if text == nil || err != nil {
		return false
	}
	typ := member.Type(ctx)
	number, _, err := typ.Convert(ctx, text)
	if err != nil {
		return true
	}
	named := asName(ctx, expression.NewLiteral(number, typ))
	name, err := named.Eval(ctx, nil)
	if err != nil {
		return true
	}
	order, err := named.Type(ctx).Compare(ctx, name, text)
	return order != 0 || err != nil
}

package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// In CASE and NULLIF, the engine converts a number beside an ENUM or a SET to that type, so that 2.1 is the second member.
// A table's definition keeps that meaning, by which its values and keys were stored: see RoundsToMember.
func MemberFractions() hook.Correction {
	return hook.Correction{
		Name: "memberfractions",
		Expression: func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if _, ofStatement := ctx.Session.(hook.Session); !ofStatement {
				return e, transform.SameTree, nil
			}
			return numberMembers(ctx, e)
		},
	}
}

func numberMembers(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Case:
		if e.Expr != nil && slices.ContainsFunc(e.Branches, func(b expression.CaseBranch) bool {
			_, _, same := numberedPair(ctx, e.Expr, b.Cond)
			return same == transform.NewTree
		}) {
			return byBranches(ctx, e, func(ctx *sql.Context, test sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				left, right, same := numberedPair(ctx, test.Children()[0], test.Children()[1])
				return expression.NewEquals(left, right), same, nil
			})
		}
	case nullIf:
		if _, _, same := numberedPair(ctx, e.LeftChild, e.RightChild); same == transform.NewTree && !e.numbersMember {
			e.numbersMember = true
			return e, same, nil
		}
	}
	return e, transform.SameTree, nil
}

// numberedPair leaves a constant to FitConstants.
func numberedPair(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	needsNumber := func(member, other sql.Expression) bool {
		return member.Resolved() && other.Resolved() && coerce.IsMember(member.Type(ctx)) &&
			(types.IsDecimal(other.Type(ctx)) || types.IsFloat(other.Type(ctx))) && !isFixed(ctx, other)
	}
	switch {
	case needsNumber(left, right):
		return Converted{left, types.Float64}, right, transform.NewTree
	case needsNumber(right, left):
		return left, Converted{right, types.Float64}, transform.NewTree
	}
	return left, right, transform.SameTree
}

// RoundsToMember reports whether a definition has a CASE or a NULLIF that a statement would compute otherwise.
func RoundsToMember(ctx *sql.Context, definition sql.Expression) bool {
	return plantree.HasPart(ctx, definition, func(e sql.Expression) bool {
		_, same, _ := numberMembers(ctx, e) // which cannot fail
		return same == transform.NewTree
	})
}

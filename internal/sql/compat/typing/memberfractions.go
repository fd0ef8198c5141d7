package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// RoundsToMember reports whether a definition has a CASE or a NULLIF that a statement would compute otherwise. In those, the
// engine converts a number beside an ENUM or a SET to that type, so that 2.1 is the second member. A definition keeps that
// meaning, but for a constant, which FitConstants has seen to.
func RoundsToMember(ctx *sql.Context, definition sql.Expression) bool {
	isRounded := func(member, number sql.Expression) bool {
		return member.Resolved() && number.Resolved() && coerce.IsMember(member.Type(ctx)) &&
			(types.IsDecimal(number.Type(ctx)) || types.IsFloat(number.Type(ctx))) && !isFixed(ctx, number)
	}
	rounds := func(a, b sql.Expression) bool { return isRounded(a, b) || isRounded(b, a) }
	return plantree.HasPart(ctx, definition, func(e sql.Expression) bool {
		switch e := e.(type) {
		case *expression.Case:
			return e.Expr != nil && slices.ContainsFunc(e.Branches, func(b expression.CaseBranch) bool { return rounds(e.Expr, b.Cond) })
		case nullIf:
			return rounds(e.LeftChild, e.RightChild)
		}
		return false
	})
}

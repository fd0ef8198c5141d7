package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// Coercibility is MySQL's: of two texts, the one with the lower number decides the collation.
const (
	OfClause = 0
	OfColumn = 2
	OfNull   = 6
)

func IsText(ctx *sql.Context, e sql.Expression) bool { return types.IsTextOnly(e.Type(ctx)) }

// Stronger picks one of two collations by their coercibility. At a tie the engine compares utf8mb3 with utf8mb4 as
// bytes, where MySQL takes the latter, which has all characters of the former.
func Stronger(a sql.CollationID, ofA byte, b sql.CollationID, ofB byte) (sql.CollationID, byte) {
	if ofA == ofB && a != sql.Collation_Unspecified && b != sql.Collation_Unspecified {
		switch [2]sql.CharacterSetID{a.CharacterSet(), b.CharacterSet()} {
		case [2]sql.CharacterSetID{sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3}:
			return a, ofA
		case [2]sql.CharacterSetID{sql.CharacterSet_utf8mb3, sql.CharacterSet_utf8mb4}:
			return b, ofB
		}
	}
	return sql.ResolveCoercibility(a, ofA, b, ofB)
}

// CoercibilityOf also takes an expression that the engine has rebuilt only to print it. The stand-ins for its
// subqueries panic at this question.
func CoercibilityOf(ctx *sql.Context, e sql.Expression) (sql.CollationID, byte) {
	if query, ok := e.(*plan.Subquery); ok && !plantree.IsOfNodeType[*plan.StrExpr](query.Query) && IsText(ctx, e) {
		return TextCollation(e.Type(ctx)), OfColumn // the engine looks at all that the query reads
	}
	if transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) (standsIn bool) {
		if query, ok := part.(*plan.Subquery); ok {
			_, standsIn = query.Query.(*plan.StrExpr)
		}
		return standsIn
	}) {
		return e.Type(ctx).CollationCoercibility(ctx)
	}
	return sql.GetCoercibility(ctx, e)
}

// More of MySQL's numbers of coercibility.
const (
	OfLiteral = 4
	OfNumber  = 5
)

// Resolve picks the collation that the texts among some expressions are compared under, by what the engine reports of
// them. That decides only in a table's definition: in a plan, package derive has given them all the same.
func Resolve(ctx *sql.Context, exprs ...sql.Expression) (collation sql.CollationID, coercibility byte) {
	collation, coercibility = sql.Collation_binary, OfNull
	for _, e := range exprs {
		if IsText(ctx, e) {
			next, strength := CoercibilityOf(ctx, e)
			collation, coercibility = Stronger(collation, coercibility, next, strength)
		}
	}
	return collation, coercibility
}

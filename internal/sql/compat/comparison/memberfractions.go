package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine converts a number beside an ENUM or a SET to that type, so that 2.1 is the second member. MySQL compares it
// with the member's number.

var numberBesideFraction = eitherWay(memberAsNumber)

func memberAsNumber(ctx *sql.Context, member, fraction sql.Expression) pair {
	if !isMember(ctx, member) || !mayBeFraction(ctx, fraction) {
		return pair{}
	}
	return pairOf(Converted{member, types.Float64}, fraction)
}

func mayBeFraction(ctx *sql.Context, e sql.Expression) bool {
	return e.Resolved() && (types.IsDecimal(e.Type(ctx)) || types.IsFloat(e.Type(ctx)))
}

// numberCases takes apart a CASE that seeks a member, which is still a name beside a text.
func numberCases(ctx *sql.Context, c test) (sql.Expression, error) {
	if isMember(ctx, c.sought) {
		c.rule = &rule{equality: byOperands(numberBesideFraction)}
		return apart(ctx, c)
	}
	return c.converted(ctx, numberBesideFraction)
}

func numberNullIf(ctx *sql.Context, c test) (sql.Expression, error) {
	call := c.Expression.(NullIf)
	if call.numbersMember || !numberBesideFraction(ctx, c.sought, c.other).changed() {
		return nil, nil
	}
	call.numbersMember = true
	return call, nil
}

func hasOnlyFixedFractions(ctx *sql.Context, c test) bool {
	varies := func(e sql.Expression) bool { return mayBeFraction(ctx, e) && !isFixed(ctx, e) }
	return !varies(c.sought) && !slices.ContainsFunc(c.others(), varies)
}

package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A cast makes NULL of a text that is no time, such as an empty one. As in MySQL, a TIME is compared with it as a text,
// but an end of a BETWEEN is midnight.

var timeBesideNoTime = eitherWay(func(ctx *sql.Context, clock, text sql.Expression) pair {
	if !isTime(ctx, clock) || !text.Resolved() || !isNoTime(ctx, text) {
		return pair{}
	}
	return pairOf(asTextBeside(ctx, clock, text), text)
})

func endsAtMidnight(ctx *sql.Context, c test) (sql.Expression, error) {
	ends := c.others()
	if !isTime(ctx, c.sought) || !c.Resolved() || !isNoTime(ctx, ends[0]) && !isNoTime(ctx, ends[1]) {
		return nil, nil
	}
	return c.with(ctx, c.sought, orMidnight(ctx, ends[0]), orMidnight(ctx, ends[1]))
}

func seekTimeAmongTexts(ctx *sql.Context, c test) (sql.Expression, error) {
	isDoubtful := func(item sql.Expression) bool {
		return scalar.IsText(ctx, item) && !scalar.IsConstant(ctx, item) || isNoTime(ctx, item)
	}
	if !isTime(ctx, c.sought) || !c.Resolved() || !slices.ContainsFunc(c.others(), isDoubtful) {
		return nil, nil
	}
	var equalities []sql.Expression
	for _, item := range c.others() {
		if isDoubtful(item) {
			equalities = append(equalities, timeIsSpelt.Of(ctx, c.sought, item))
		} else {
			equalities = append(equalities, equalAsDates(ctx, c.sought, item)...)
		}
	}
	return AnyOf(equalities...), nil
}

func isTime(ctx *sql.Context, e sql.Expression) bool {
	return e.Resolved() && coerce.IsTimespan(e.Type(ctx))
}

// isNoTime picks a constant text that cannot be read as a time.
func isNoTime(ctx *sql.Context, e sql.Expression) bool {
	if !scalar.IsText(ctx, e) {
		return false
	}
	constant, known := scalar.ConstantOperand(ctx, e)
	if !known || constant.Value == nil {
		return false
	}
	_, valid := constant.ParseTime(ctx)
	return !valid
}

func orMidnight(ctx *sql.Context, end sql.Expression) sql.Expression {
	if isNoTime(ctx, end) {
		return expression.NewLiteral(scalar.TimeValue(0), types.Time)
	}
	return end
}

// timeIsSpelt is the equality of a TIME and a text, which is false if that is no time.
var timeIsSpelt = functions.Formula{
	Names: "time_is_spelt", Fewest: 2, Most: 2, Result: functions.AlwaysOf(types.Boolean),
	Evaluate: func(c *functions.Evaluation) (any, error) {
		clock, _ := c.Args[0].Time(c.Ctx)
		spelt, valid := c.Args[1].Time(c.Ctx)
		return valid && spelt == clock, nil
	},
}

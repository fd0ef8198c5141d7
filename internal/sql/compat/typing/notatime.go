package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// compareTimeWithNoTime is for a TIME beside a text that is no time, such as an empty one, of which a cast makes NULL. As in
// MySQL the two are compared as texts, but an end of a BETWEEN is midnight.
func compareTimeWithNoTime(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	isTime := func(operand sql.Expression) bool {
		return operand.Resolved() && coerce.IsTimespan(operand.Type(ctx)) && e.Resolved()
	}
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		operands := [2]sql.Expression{e.(expression.Comparer).Left(), e.(expression.Comparer).Right()}
		for i, operand := range operands {
			if text := operands[1-i]; isTime(operand) && isNoTime(ctx, text) {
				operands[i] = asTextBeside(ctx, operand, text)
				compared, err := e.WithChildren(ctx, operands[0], operands[1])
				return compared, transform.NewTree, err
			}
		}
	case *expression.Between:
		if isTime(e.Val) && (isNoTime(ctx, e.Lower) || isNoTime(ctx, e.Upper)) {
			return expression.NewBetween(e.Val, orMidnight(ctx, e.Lower), orMidnight(ctx, e.Upper)), transform.NewTree, nil
		}
	case *expression.InTuple:
		isDoubtful := func(item sql.Expression) bool {
			return scalar.IsText(ctx, item) && !scalar.IsConstant(ctx, item) || isNoTime(ctx, item)
		}
		if list, _ := e.Right().(expression.Tuple); isTime(e.Left()) && slices.ContainsFunc(list, isDoubtful) {
			equalities := Equalities(e.Left(), list)
			for i, item := range list {
				var err error
				if isDoubtful(item) {
					equalities[i] = timeIsSpelt.Of(ctx, e.Left(), item)
				} else if equalities[i], _, err = compareAsDates(ctx, equalities[i], false); err != nil {
					return nil, transform.SameTree, err
				}
			}
			return anyOf(equalities...), transform.NewTree, nil
		}
	}
	return e, transform.SameTree, nil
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

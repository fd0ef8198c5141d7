package functions

import (
	"cmp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's GREATEST and LEAST ignore collations, make a DOUBLE of any number but a small integer, and skip a text
// that stands beside a number.
func Greatest() hook.Correction {
	return hook.Correction{Name: "greatest", Functions: formulaFunctions(
		Formula{
			Names: "greatest", Fewest: 1, Most: anyNumberOfArguments, Result: extremeType, compute: extremeArgument(1),
		},
		Formula{
			Names: "least", Fewest: 1, Most: anyNumberOfArguments, Result: extremeType, compute: extremeArgument(-1),
		},
	)}
}

func extremeType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if slices.ContainsFunc(
		args,
		func(e sql.Expression) bool { return scalar.IsText(ctx, e) || types.IsJSON(e.Type(ctx)) },
	) {
		return textFrom(0)(ctx, args)
	}
	return cmp.Or(typeOfChoice(ctx, args), args[0].Type(ctx))
}

func extremeArgument(sign int) func(*formulaArgs) any {
	return func(a *formulaArgs) (best any) {
		typ, comparedAs := a.call.typ, a.call.typ
		if amongDates := a.call.isAmongDates(); !amongDates || a.call.isDefined {
			if amongDates && a.areAllMoments() {
				comparedAs = types.DatetimeMaxPrecision
			}
		} else if dates := a.asDates(); dates != nil {
			date := slices.MaxFunc(dates, func(x, y time.Time) int { return sign * x.Compare(y) })
			return scalar.Operand{Value: date, Typ: a.call.typeOfDates(a.ctx)}.Text(a.ctx)
		}
		for i := range a.values {
			value, err := scalar.CastValue(a.ctx, a.values[i], a.call.argTypes[i], typ)
			if err != nil {
				return a.fail(err)
			}
			order, err := scalar.Comparing(comparedAs).Compare(a.ctx, value, best)
			if a.fail(err); best == nil || order*sign > 0 || order == 0 && sign > 0 {
				best = value
			}
		}
		return best
	}
}

// areAllMoments reads the arguments as a definition does, where the text that wins stays as it is.
func (a *formulaArgs) areAllMoments() bool {
	for i := range a.values {
		if _, _, err := types.DatetimeMaxPrecision.Convert(a.ctx, a.text(i)); err != nil {
			return false
		}
	}
	return true
}

// asDates is nil unless all arguments can be read as dates.
func (a *formulaArgs) asDates() (dates []time.Time) {
	for i := range a.values {
		r, ok := calendar.ParseDate(a.text(i))
		if !ok || r.Truncated {
			return nil
		}
		dates = append(dates, r.Date)
	}
	return dates
}

func (c *FormulaCall) isAmongDates() bool {
	return types.IsText(c.typ) && slices.ContainsFunc(c.argTypes, types.IsTime)
}

// typeOfDates has the parts that the dates among the arguments have.
func (c *FormulaCall) typeOfDates(ctx *sql.Context) sql.Type {
	if slices.ContainsFunc(c.argTypes, func(typ sql.Type) bool { return types.IsTime(typ) && !types.IsDateType(typ) }) {
		return scalar.DatetimeLike(ctx, c.args)
	}
	return types.Date
}

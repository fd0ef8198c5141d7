package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// SpellAsInQuery restates a call that has another value in a table's definition than in a query: see hook.IsDefining. The
// new spelling has the query's value in both, and is left alone in its turn.
func SpellAsInQuery(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	var spelt sql.Expression
	var err error
	if call, ours := e.(*FormulaCall); ours && (call.Name == "least" || call.Name == "greatest") {
		spelt, err = call.overDatesOfOneType(ctx)
	} else if ours {
		spelt, err = call.overRoundedCounts(ctx)
	} else if isCallOf(e, "coalesce") {
		spelt, err = overFloatsAlone(ctx, e.Children())
	}
	if spelt == nil {
		return e, transform.SameTree, err
	}
	return spelt, transform.NewTree, err
}

// These give nil for a call that stays as it is.

func (c *FormulaCall) overRoundedCounts(ctx *sql.Context) (_ sql.Expression, err error) {
	args, changed := slices.Clone(c.args), false
	for _, i := range c.counts {
		if IsFloatWithFraction(ctx, args[i]) {
			if args[i], err = builtIn(ctx, "round", args[i]); err != nil {
				return nil, err
			}
			changed = true
		}
	}
	if !changed {
		return nil, nil
	}
	return c.WithChildren(ctx, args...)
}

func (c *FormulaCall) overDatesOfOneType(ctx *sql.Context) (_ sql.Expression, err error) {
	if !c.isAmongDates() {
		return nil, nil
	}
	typ, args, changed := c.typeOfDates(ctx), slices.Clone(c.args), false
	for i, arg := range args {
		if !isSpeltAs(ctx, arg, typ) {
			if args[i], err = Cast(ctx, arg, typ); err != nil {
				return nil, err
			}
			changed = true
		}
	}
	if !changed {
		return nil, nil
	}
	extreme, err := c.WithChildren(ctx, args...)
	if err != nil || types.IsText(extreme.Type(ctx)) {
		return extreme, err
	}
	return builtIn(ctx, "concat", extreme)
}

// isSpeltAs reports whether an expression has the text that its date has in a type.
func isSpeltAs(ctx *sql.Context, e sql.Expression, typ sql.Type) bool {
	if literal, ok := scalar.ConstantOperand(ctx, e); ok && literal.IsText() {
		r, valid := calendar.ParseDate(literal.Text(ctx))
		return valid && literal.Text(ctx) == scalar.Operand{Value: r.Date, Typ: typ}.Text(ctx)
	}
	own, isDate := e.Type(ctx).(sql.DatetimeType)
	return isDate && types.IsDateType(own) == types.IsDateType(typ) && own.Precision() == typ.(sql.DatetimeType).Precision()
}

func overFloatsAlone(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	known := slices.DeleteFunc(slices.Clone(args), func(e sql.Expression) bool {
		if cast, ok := e.(*scalar.Cast); ok {
			e = cast.Child
		}
		return types.IsNullType(e.Type(ctx))
	})
	if len(known) == len(args) || !slices.ContainsFunc(known, func(e sql.Expression) bool { return e.Type(ctx) == types.Float32 }) {
		return nil, nil
	}
	return builtIn(ctx, "coalesce", known...)
}

// IsFloatWithFraction picks a FLOAT or a DOUBLE that has not been made whole.
func IsFloatWithFraction(ctx *sql.Context, e sql.Expression) bool {
	return types.IsFloat(e.Type(ctx)) && !(len(e.Children()) == 1 && isCallOf(e, "round", "floor", "ceil", "ceiling"))
}

func isCallOf(e sql.Expression, names ...string) bool {
	call, ok := e.(sql.FunctionExpression)
	return ok && slices.Contains(names, call.FunctionName())
}

// builtIn calls a function that exists.
func builtIn(ctx *sql.Context, name string, args ...sql.Expression) (sql.Expression, error) {
	i := slices.IndexFunc(function.BuiltIns, func(f sql.Function) bool { return f.FunctionName() == name })
	return function.BuiltIns[i].NewInstance(ctx, args)
}

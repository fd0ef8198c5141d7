package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// In an IN or a BETWEEN that has a date and no number, all values are dates to MySQL. In any other IN, in a list of rows
// and in a CASE, a text is sought among the texts of the dates and times.

func betweenAsDates(ctx *sql.Context, c test) (sql.Expression, error) {
	if !c.Resolved() || !kindsIn(ctx, c.sought, c.others()...).areDates() {
		return nil, nil
	}
	return textsAsDates(ctx, c)
}

func seekTextAmongMoments(ctx *sql.Context, c test) (sql.Expression, error) {
	if !c.Resolved() || types.IsNumber(c.sought.Type(ctx)) {
		return nil, nil
	}
	has := kindsIn(ctx, c.sought, c.others()...)
	isEquality := len(c.others()) == 1 && (!has.time || scalar.IsConstant(ctx, c.sought))
	if isEquality || !has.date && !has.time && !types.IsTuple(c.sought.Type(ctx)) {
		return nil, nil
	} else if has.areDates() {
		return textsAsDates(ctx, c)
	}
	return momentsAsTexts(ctx, c)
}

// textsAsDates leaves a constant that stands against dates alone to datePair, which keeps it fit for an index.
func textsAsDates(ctx *sql.Context, c test) (sql.Expression, error) {
	isText := func(e sql.Expression) bool { return kindsIn(ctx, e).text }
	sought, others, changed := c.sought, slices.Clone(c.others()), false
	if isText(sought) && (!scalar.IsConstant(ctx, sought) || slices.ContainsFunc(others, isText)) {
		sought, changed = operandAsDate.Of(ctx, sought), true
	}
	for i, other := range others {
		if isText(other) && !scalar.IsConstant(ctx, other) {
			others[i], changed = operandAsDate.Of(ctx, other), true
		}
	}
	if !changed {
		return nil, nil
	}
	return c.with(ctx, sought, others...)
}

// listedKinds says which kinds of value a comparison has.
type listedKinds struct{ date, time, text, number bool }

func (has listedKinds) areDates() bool { return has.date && !has.number }

func kindsIn(ctx *sql.Context, sought sql.Expression, list ...sql.Expression) (has listedKinds) {
	note := func(e sql.Expression) {
		switch typ := e.Type(ctx); {
		case scalar.HasCollation(typ), scalar.IsBytes(typ):
			has.text = true
		case types.IsNumber(typ):
			has.number = true
		case types.IsTime(typ):
			has.date = true
		case coerce.IsTimespan(typ):
			has.time = true
		}
	}
	note(sought)
	for _, item := range list {
		note(item)
	}
	return has
}

// momentsAsTexts casts the dates and times of a list, or of its rows, that stand against a text.
func momentsAsTexts(ctx *sql.Context, c test) (sql.Expression, error) {
	if !c.Resolved() {
		return nil, nil
	}
	return c.converted(ctx, func(ctx *sql.Context, text, value sql.Expression) pair {
		if !scalar.IsMoment(value.Type(ctx)) || !scalar.HasCollation(text.Type(ctx)) {
			return pair{}
		}
		return pairOf(text, asTextBeside(ctx, value, text))
	})
}

func asTextBeside(ctx *sql.Context, moment, text sql.Expression) sql.Expression {
	return scalar.CastTo(moment, types.CreateLongText(scalar.TextCollation(text.Type(ctx))))
}

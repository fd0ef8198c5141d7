package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// ConvertTextsAndMoments spells out the conversions between texts and dates or times that only a query has. A table's
// definition goes without, since its stored values must not change.
func ConvertTextsAndMoments(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if compared, same, err := compareTimeWithNoTime(ctx, e); same == transform.NewTree || err != nil {
		return compared, same, err
	}
	if compared, same, err := compareMemberWithMoment(ctx, e); same == transform.NewTree || err != nil {
		return compared, same, err
	}
	compared, same := seekTextAmongMoments(ctx, e)
	return compared, same, nil
}

// compareMemberWithMoment goes by the name of an ENUM or a SET, where the engine takes its number. As in MySQL, the name is
// read as a date beside a date, and a time as a text. A moment that is not constant is left to kinds.go.
func compareMemberWithMoment(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if in, ok := e.(*expression.InTuple); ok {
		if list, _ := in.Right().(expression.Tuple); len(list) == 1 {
			if equality, same, err := compareMemberWithMoment(ctx, expression.NewEquals(in.Left(), list[0])); same == transform.NewTree {
				return equality, same, err
			}
		}
		return e, transform.SameTree, nil
	}
	comparison, ok := e.(expression.Comparer)
	if !ok || !e.Resolved() {
		return e, transform.SameTree, nil
	}
	left, right, same := EachPair(comparison.Left(), comparison.Right(),
		func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
			member, moment := &left, &right
			if !coerce.IsMember(left.Type(ctx)) {
				member, moment = moment, member
			}
			if !coerce.IsMember((*member).Type(ctx)) || !scalar.IsMoment((*moment).Type(ctx)) || !scalar.IsConstant(ctx, *moment) {
				return left, right, transform.SameTree
			}
			if *member = memberAsText(ctx, *member); coerce.IsTimespan((*moment).Type(ctx)) {
				*moment = asTextBeside(ctx, *moment, *member)
			}
			return left, right, transform.NewTree
		})
	if same == transform.SameTree {
		return e, same, nil
	}
	compared, err := e.WithChildren(ctx, left, right)
	return compared, same, err
}

// seekTextAmongMoments is for a comparison of several values, among which are a text and a date or a time. MySQL does not
// take those pair by pair. In an IN or a BETWEEN that has a date and no number, all are dates. In any other IN, in a list of
// rows and in a CASE, a text is sought among the texts of the dates and times. A CASE of a time takes the
// time of day from a date.
func seekTextAmongMoments(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity) {
	switch e := e.(type) {
	case *expression.Between:
		if e.Resolved() && isTimeAmongDates(ctx, e.Val, e.Lower, e.Upper) {
			return expression.NewBetween(scalar.CastTo(e.Val, types.DatetimeMaxPrecision), e.Lower, e.Upper), transform.NewTree
		}
		if e.Resolved() && kindsIn(ctx, e.Val, e.Lower, e.Upper).areDates() {
			if sought, ends, same := textsAsDates(ctx, e.Val, expression.Tuple{e.Lower, e.Upper}); same == transform.NewTree {
				return expression.NewBetween(sought, ends[0], ends[1]), same
			}
		}
	case *expression.InTuple:
		if list, _ := e.Right().(expression.Tuple); e.Resolved() && !types.IsNumber(e.Left().Type(ctx)) {
			if sought, list, same := seekInList(ctx, e.Left(), list); same == transform.NewTree {
				return expression.NewInTuple(sought, list), same
			}
		}
	case *expression.Case:
		if e.Expr != nil && e.Resolved() {
			branches, allSame := slices.Clone(e.Branches), transform.SameTree
			for i := range branches {
				value, same := momentsAsTexts(ctx, e.Expr, expression.Tuple{branches[i].Cond})
				if coerce.IsTimespan(e.Expr.Type(ctx)) && types.IsTime(value[0].Type(ctx)) {
					value[0], same = asTimeOf(calendar.MaxDigits).Of(ctx, value[0]), transform.NewTree
				}
				branches[i].Cond, allSame = value[0], allSame && same
			}
			if allSame == transform.NewTree {
				return expression.NewCase(e.Expr, branches, e.Else), allSame
			}
		}
	}
	return e, transform.SameTree
}

// afterConvertingTexts is for a correction of a query that takes a list apart into pairs.
func afterConvertingTexts(correct transform.ExprFunc) transform.ExprFunc {
	return func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		e, sameKinds, err := ConvertTextsAndMoments(ctx, e)
		if err != nil {
			return nil, sameKinds, err
		}
		e, same, err := correct(ctx, e)
		return e, sameKinds && same, err
	}
}

func seekInList(ctx *sql.Context, sought sql.Expression, list expression.Tuple) (sql.Expression, expression.Tuple, transform.TreeIdentity) {
	has := kindsIn(ctx, sought, list...)
	if len(list) > 1 && isTimeAmongDates(ctx, sought, list...) {
		return scalar.CastTo(sought, types.DatetimeMaxPrecision), list, transform.NewTree
	}
	isEquality := len(list) == 1 && (!has.time || scalar.IsConstant(ctx, sought))
	if isEquality || !has.date && !has.time && !types.IsTuple(sought.Type(ctx)) {
		return sought, list, transform.SameTree
	} else if has.areDates() {
		return textsAsDates(ctx, sought, list)
	}
	texts, same := momentsAsTexts(ctx, sought, list)
	return sought, texts, same
}

// isTimeAmongDates picks a TIME that goes on today's date, though in a pair it would take a constant's time of day.
func isTimeAmongDates(ctx *sql.Context, sought sql.Expression, list ...sql.Expression) bool {
	has := kindsIn(ctx, sought, list...)
	return coerce.IsTimespan(sought.Type(ctx)) && has.areDates() && !has.text
}

// textsAsDates leaves a constant that stands against dates alone to datePair, which keeps it fit for an index.
func textsAsDates(
	ctx *sql.Context, sought sql.Expression, list expression.Tuple,
) (sql.Expression, expression.Tuple, transform.TreeIdentity) {
	isText := func(e sql.Expression) bool { return kindsIn(ctx, e).text }
	dates, same := slices.Clone(list), transform.SameTree
	for i, item := range list {
		if isText(item) && !scalar.IsConstant(ctx, item) {
			dates[i], same = operandAsDate.Of(ctx, item), transform.NewTree
		}
	}
	if isText(sought) && (!scalar.IsConstant(ctx, sought) || slices.ContainsFunc(list, isText)) {
		sought, same = operandAsDate.Of(ctx, sought), transform.NewTree
	}
	return sought, dates, same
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
func momentsAsTexts(ctx *sql.Context, sought sql.Expression, list expression.Tuple) (expression.Tuple, transform.TreeIdentity) {
	cast := func(text, value sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if !scalar.IsMoment(value.Type(ctx)) || !scalar.HasCollation(text.Type(ctx)) {
			return text, value, transform.SameTree
		}
		return text, asTextBeside(ctx, value, text), transform.NewTree
	}
	allSame := transform.SameTree
	for i, item := range list {
		if _, item, same := EachPair(sought, item, cast); same == transform.NewTree {
			if allSame == transform.SameTree {
				list, allSame = slices.Clone(list), same
			}
			list[i] = item
		}
	}
	return list, allSame
}

func asTextBeside(ctx *sql.Context, moment, text sql.Expression) sql.Expression {
	return scalar.CastTo(moment, types.CreateLongText(scalar.TextCollation(text.Type(ctx))))
}

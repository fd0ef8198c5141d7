package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Where MySQL makes a join of an IN, it compares a DATE with only the day of a text, as we always do. Elsewhere the text's time
// of day may count, by the plan that it chooses. So there a text that has one is refused.

// isJoinedByMySQL picks an IN that a filter needs to be true, and that compares columns with those of plain tables. No
// condition beside it or in it may make a constant of one.
func isJoinedByMySQL(ctx *sql.Context, holder sql.Node, query *plan.Subquery, in plantree.AnyComparison) bool {
	isThisOne := func(condition sql.Expression) bool {
		own, _ := plantree.SubqueryOf(condition)
		return own == query
	}
	isConstant := func(e sql.Expression) bool { return scalar.IsConstant(ctx, e) }
	if in.Operator != "=" || !slices.ContainsFunc(plantree.ConditionsOf(ctx, holder), isThisOne) {
		return false
	}
	project, ok := withoutNeedlessNodes(query.Query, false).(*plan.Project)
	if !ok || !isInnerJoinOfTables(ctx, project.Child) {
		return false
	}
	_, inner := innerJoinParts(ctx, project.Child)
	_, outer := innerJoinParts(ctx, holder)
	return !slices.ContainsFunc(slices.Concat(scalar.PartsOfRow(ctx, in.Sought), project.Projections), isConstant) &&
		!slices.ContainsFunc(slices.Concat(inner, outer, plantree.ConditionsOf(ctx, holder)), func(e sql.Expression) bool {
			return isEquality(e) && slices.ContainsFunc(e.Children(), isConstant)
		})
}

// isEquality picks the conditions by which MySQL may make a constant of a column, or of a whole row through its key.
func isEquality(condition sql.Expression) bool {
	switch e := condition.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		return true
	case *expression.InTuple:
		list, isList := e.Right().(expression.Tuple)
		return !isList || len(list) == 1
	}
	return false
}

// besideDate guards a text that is compared with a DATE.
func besideDate(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if typ := e.Type(ctx); types.IsDateType(other.Type(ctx)) && (types.IsText(typ) || coerce.IsMember(typ)) {
		return wholeDay.Of(ctx, e)
	}
	return e
}

var wholeDay = functions.Formula{
	Names: "whole_day", Fewest: 1, Most: 1, Result: functions.AlwaysOf(types.LongText),
	Evaluate: func(c *functions.Evaluation) (any, error) {
		text := c.Args[0].Text(c.Ctx)
		if r, ok := calendar.ParseDate(text); ok && !r.Date.Equal(calendar.Midnight(r.Date)) {
			return nil, hook.Unsupported("a DATE is compared through a subquery with the text '%.40s', which has a time of day; "+
				"CAST the text to DATE or DATETIME", text)
		}
		return text, nil
	},
}

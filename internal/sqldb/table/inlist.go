package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/collate"
	"github.com/relaychain/relaychain/internal/sqldb/gather"
)

// exactIn makes an IN list agree with = and with an index. The engine's ignores the collation of its left side,
// compares times as text, and rounds a list's numbers to the type of the first.
func exactIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity) {
	_, hashed := e.(*expression.HashInTuple)
	if _, plain := e.(*expression.InTuple); !plain && !hashed {
		return e, transform.SameTree
	}
	left := e.(expression.Comparer).Left()
	list, _ := e.(expression.Comparer).Right().(expression.Tuple)
	isFraction := func(e sql.Expression) bool { return types.IsDecimal(e.Type(ctx)) || types.IsFloat(e.Type(ctx)) }
	switch typ := left.Type(ctx); {
	case len(list) > 0 && holdsLenient(typ):
		return anyEqual(left, list), transform.NewTree
	case hashed && (types.IsTimespan(typ) || types.IsNumber(typ) && slices.ContainsFunc(list, isFraction)):
		return expression.NewInTuple(left, list), transform.NewTree
	default:
		return e, transform.SameTree
	}
}

func holdsLenient(typ sql.Type) bool {
	row, _ := typ.(types.TupleType)
	return collate.IsLenient(typ) || slices.ContainsFunc(row, holdsLenient)
}

func anyEqual(left sql.Expression, list []sql.Expression) sql.Expression {
	equalities := make([]sql.Expression, len(list))
	for i := range list {
		equalities[i] = expression.NewEquals(left, list[i])
	}
	return collate.AnyOf(equalities...)
}

// keepSubqueries stops the engine from turning `x IN (subquery)` into a join that answers differently. Wrapped in
// IS TRUE, the condition stays a hashed subquery.
func keepSubqueries(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, ok := node.(*plan.Filter)
		if !ok {
			return node, transform.SameTree, nil
		}
		conditions, same := expression.SplitConjunction(ctx, filter.Expression), transform.SameTree
		for i, condition := range conditions {
			if joinsWrongly(ctx, condition) {
				conditions[i], same = expression.NewIsTrue(condition), transform.NewTree
			}
		}
		return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child), same, nil
	})
}

// joinsWrongly knows three cases. The join drops repeats of the subquery's texts without their collation, and of its
// decimals by their digits; it does not bring values of different kinds to one; and for NOT IN,
// merge and lookup joins forget that a NULL makes the condition unknown.
func joinsWrongly(ctx *sql.Context, e sql.Expression) bool {
	not, negated := e.(*expression.Not)
	if negated {
		e = not.Child
	}
	in, ok := e.(*plan.InSubquery)
	if !ok {
		return false
	}
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok || subquery.Type(ctx) == types.Null { // the hashed subquery gets a bare NULL wrong, and the join does not
		return false
	}
	if _, _, same, err := gather.SidesOfIn(ctx, in.LeftChild, subquery); same == transform.NewTree || err != nil {
		return true
	}
	return negated && in.LeftChild.IsNullable(ctx) || slices.ContainsFunc(subquery.Query.Schema(ctx), func(c *sql.Column) bool {
		return negated && c.Nullable || collate.IsLenient(c.Type) || types.IsDecimal(c.Type)
	})
}

package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

func init() {
	register(Correction{Name: "inlist", Order: orderOfInLists, Expression: exactIn})
}

// exactIn makes an IN list agree with = and with an index. The engine's ignores the collation of its left side,
// compares times as text, and rounds a list's numbers to the type of the first.
func exactIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	_, hashed := e.(*expression.HashInTuple)
	if _, plain := e.(*expression.InTuple); !plain && !hashed {
		return e, transform.SameTree, nil
	}
	left := e.(expression.Comparer).Left()
	list, _ := e.(expression.Comparer).Right().(expression.Tuple)
	isFraction := func(e sql.Expression) bool { return types.IsDecimal(e.Type(ctx)) || types.IsFloat(e.Type(ctx)) }
	switch typ := left.Type(ctx); {
	case len(list) > 0 && holdsLenient(typ):
		return anyEqual(left, list), transform.NewTree, nil
	case hashed && (coerce.IsTimespan(typ) || types.IsNumber(typ) && slices.ContainsFunc(list, isFraction)):
		return expression.NewInTuple(left, list), transform.NewTree, nil
	default:
		return e, transform.SameTree, nil
	}
}

func holdsLenient(typ sql.Type) bool {
	row, _ := typ.(types.TupleType)
	return IsLenient(typ) || slices.ContainsFunc(row, holdsLenient)
}

func anyEqual(left sql.Expression, list []sql.Expression) sql.Expression {
	return anyOf(equalities(left, list)...)
}

package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// ConcatClauses is a constant to the engine.
type ConcatClauses struct {
	sql.Expression
	Distinct bool
	// Directions has a sign for each expression of the ORDER BY.
	Directions, Separator string
}

func (c *ConcatClauses) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

// Concatenated lists the expressions whose values a call puts together.
func Concatenated(call *aggregation.GroupConcat) []sql.Expression {
	return slices.DeleteFunc(slices.Clone(call.OutputExpressions()), plantree.IsOfType[ConcatClauses])
}

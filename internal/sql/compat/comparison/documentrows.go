package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
)

// compareDocumentsAlone is needed since in a row, the engine takes a NULL beside a document for the JSON value null.
func compareDocumentsAlone(ctx *sql.Context, c test) (sql.Expression, error) {
	if c.isNullSafe() || !types.IsTuple(c.sought.Type(ctx)) {
		return nil, nil
	}
	left, right := ColumnsOfRow(asRow(ctx, c.sought)), ColumnsOfRow(asRow(ctx, c.other))
	if len(left) < 2 || len(left) != len(right) || !functions.HasDocument(ctx, slices.Concat(left, right)) {
		return nil, nil
	}
	var byValues sql.Expression
	for i := range slices.Backward(left) {
		decides, err := c.with(ctx, left[i], right[i])
		switch {
		case err != nil:
			return nil, err
		case byValues == nil:
			byValues = decides
		case c.form == equality:
			byValues = expression.NewAnd(decides, byValues)
		default: // the first values that are not equal decide
			equal := expression.CaseBranch{Cond: expression.NewEquals(left[i], right[i]), Value: byValues}
			byValues = expression.NewCase(nil, []expression.CaseBranch{equal}, decides)
		}
	}
	return byValues, nil
}

package derive

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// mendValues casts the rows of VALUES as the sides of a UNION are. The engine gives a column the type of its first row, and
// clamps the others to that.
func mendValues(ctx *sql.Context, table *plan.ValueDerivedTable, claims []claim) (sql.Node, transform.TreeIdentity, error) {
	var columns []sql.Type
	for _, row := range table.ExpressionTuples {
		for i, value := range row {
			if i == len(columns) {
				columns = append(columns, value.Type(ctx))
			}
			columns[i] = commonTypeUnder(columns[i], value.Type(ctx), claims[i].collation)
		}
	}
	values, same := table.Expressions(), transform.SameTree
	for i, value := range values {
		if typ := columns[i%len(columns)]; !typ.Equals(value.Type(ctx)) {
			if scalar.IsBytes(value.Type(ctx)) && types.IsTextOnly(typ) {
				value = AsText(ctx, value, scalar.TextCollation(typ))
			}
			values[i], same = scalar.CastTo(value, typ), transform.NewTree
		}
	}
	mended, err := table.WithExpressions(ctx, values...)
	return mended, same, err
}

// readValues leaves out the engine's conversion, which panics on a NULL among decimals.
func readValues(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, outer sql.Row) (_ sql.RowIter, err error) {
	table, ok := node.(*plan.ValueDerivedTable)
	if !ok {
		return nil, nil
	}
	rows := make([]sql.Row, len(table.ExpressionTuples))
	for i, values := range table.ExpressionTuples {
		if rows[i], err = plantree.Evaluate(ctx, nil, values, outer); err != nil {
			return nil, err
		}
	}
	return sql.RowsToRowIter(rows...), nil
}

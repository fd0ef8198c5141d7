package execution

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// For ORDER BY with LIMIT 1, the engine ignores an error in a key and returns any row. Its way to find two does not.
func TopRow() hook.Correction {
	return hook.Correction{Name: "toprow", Node: firstOfTwo}
}

func firstOfTwo(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	top, ok := node.(*plan.TopN)
	if !ok {
		return node, transform.SameTree, nil
	}
	if limit, err := iters.GetInt64Value(ctx, top.Limit); limit != 1 || err != nil {
		return node, transform.SameTree, err
	}
	two := *top
	two.Limit = expression.NewLiteral(int64(2), types.Int64)
	return plan.NewLimit(top.Limit, &two), transform.NewTree, nil
}

package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine fills a new AUTO_INCREMENT column with 1, 2, 3, whatever step the session has asked for.
func AddCounter() hook.Correction {
	return hook.Correction{Name: "addcounter", Node: refuseSteppedCounter}
}

func refuseSteppedCounter(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if add, ok := node.(*plan.AddColumn); ok && add.Column().AutoIncrement {
		value, _ := ctx.GetSessionVariable(ctx, "auto_increment_increment")
		if step, _ := coerce.Int64(value); step > 1 {
			return nil, transform.SameTree,
				hook.Unsupported("set auto_increment_increment to 1 to add an AUTO_INCREMENT column")
		}
	}
	return node, transform.SameTree, nil
}

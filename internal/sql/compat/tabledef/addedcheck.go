package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine tests a table's rows against a new check without the corrections that later writes get, and even if the
// check is NOT ENFORCED. So it is told to leave that to the table.
func AddedCheck() hook.Correction {
	return hook.Correction{Name: "addedcheck", Node: leaveCheckToTable}
}

func leaveCheckToTable(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	create, ok := node.(*plan.CreateCheck)
	if !ok || create.Check.IsNotValid {
		return node, transform.SameTree, nil
	}
	untested, check := *create, *create.Check
	check.IsNotValid, untested.Check = true, &check
	return &untested, transform.NewTree, nil
}

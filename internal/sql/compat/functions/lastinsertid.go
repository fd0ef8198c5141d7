package functions

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine's LAST_INSERT_ID takes a date for its seconds since 1970, and fails on a text that only begins as a
// number.
func LastInsertID() hook.Correction {
	return hook.Correction{Name: "lastinsertid", Functions: []sql.Function{
		sql.FunctionN{Name: "last_insert_id", Fn: newLastInsertID},
	}}
}

var asInsertID = Formula{
	Names: "as_id", Fewest: 1, Most: 1, Result: AlwaysOf(types.Int64), format: laidOut("%s"),
	compute: func(a *formulaArgs) any { return int64(a.bits(0)) }, //nolint:gosec // the bits are wanted
}

func newLastInsertID(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) == 1 {
		return function.NewLastInsertId(ctx, asInsertID.Of(ctx, args[0]))
	}
	return function.NewLastInsertId(ctx, args...)
}

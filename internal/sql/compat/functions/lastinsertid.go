package functions

import (
	"context"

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
		return insertIDSetter{}.WithChildren(ctx, asInsertID.Of(ctx, args[0]))
	}
	return function.NewLastInsertId(ctx, args...)
}

type insertIDKey struct{}

// NotingInsertID returns a context in which a call of LAST_INSERT_ID with an argument sets called.
func NotingInsertID(ctx *sql.Context, called *bool) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, insertIDKey{}, called))
}

// insertIDSetter is LAST_INSERT_ID with an argument.
type insertIDSetter struct{ *function.LastInsertId }

func (s insertIDSetter) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if called, noted := ctx.Value(insertIDKey{}).(*bool); noted {
		*called = true
	}
	return s.LastInsertId.Eval(ctx, row)
}

func (insertIDSetter) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := function.NewLastInsertId(ctx, children...)
	if err != nil {
		return nil, err
	}
	return insertIDSetter{call.(*function.LastInsertId)}, nil
}

package literals

import (
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/fit"
)

// once puts off working out a value that is the same in all rows. Any goroutine may ask for it.
func once(
	ctx *sql.Context, column *sql.Column, compute func(*sql.Context, *sql.Column) (any, error),
) func() (any, error) {
	return sync.OnceValues(func() (any, error) {
		ctx, aside := fit.StepAside(ctx)
		value, err := compute(ctx, column)
		if aside.Warned() > 0 {
			return nil, ErrDeclined
		}
		return value, err
	})
}

func defaultOf(ctx *sql.Context, column *sql.Column) (any, error) {
	if column.Generated != nil || !fit.IsSteady(column.Default) {
		return nil, ErrDeclined
	}
	return fit.Steady(ctx, column.Default)
}

func nowFor(ctx *sql.Context, column *sql.Column) (any, error) {
	call, err := function.NewNow(ctx)
	if err != nil {
		return nil, err
	}
	if call, err = compat.AsItRuns(ctx, call); err != nil {
		return nil, err
	}
	value, err := call.Eval(ctx, nil)
	if err != nil {
		return nil, err
	}
	return compat.ForColumn(ctx, value, call.Type(ctx), column.Type)
}

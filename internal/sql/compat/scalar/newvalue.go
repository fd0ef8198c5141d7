package scalar

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// NewValue is a column of the row that an INSERT is putting together, as in SET k = 20, v = k + 1.
type NewValue struct{ Column *sql.Column }

// NewRow gives the value that a column has so far.
type NewRow func(ctx *sql.Context, column string) (any, error)

type newRowKey struct{}

// WithNewRow gives the context in which a NewValue can be evaluated.
func WithNewRow(ctx *sql.Context, row NewRow) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, newRowKey{}, row))
}

func (v NewValue) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	row, inserting := ctx.Value(newRowKey{}).(NewRow)
	if !inserting {
		return nil, hook.Unsupported("a value of an INSERT cannot read the column %s in this place", v.Column.Name)
	}
	return row(ctx, v.Column.Name)
}

// WithResolvedChildren implements sqlparser.Injectable, for the planner.
func (v NewValue) WithResolvedChildren(context.Context, []any) (any, error) { return v, nil }

func (v NewValue) Resolved() bool { return true }

func (v NewValue) String() string { return "NEW." + v.Column.Name }

func (v NewValue) Type(*sql.Context) sql.Type { return v.Column.Type }

func (v NewValue) IsNullable(*sql.Context) bool { return true }

func (v NewValue) Children() []sql.Expression { return nil }

func (v NewValue) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return v, nil
}

func (v NewValue) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, _ := v.Column.Type.CollationCoercibility(ctx)
	return collation, OfColumn
}

package functions

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
)

const (
	InsertedFunction = "relaychain_inserted"
	DefaultFunction  = "relaychain_default"
)

// Inserted stands for VALUES(column) until its upsert runs.
type Inserted struct{ sql.Expression }

func NewInserted(_ *sql.Context, column sql.Expression) sql.Expression { return &Inserted{column} }

func (i *Inserted) String() string { return fmt.Sprintf("VALUES(%s)", i.Expression) }

func (i *Inserted) IsNullable(*sql.Context) bool { return true }

func (i *Inserted) Children() []sql.Expression { return []sql.Expression{i.Expression} }

func (i *Inserted) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Inserted{children[0]}, nil
}

func (i *Inserted) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, i.Expression)
}

package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine's ROW_COUNT and FOUND_ROWS read what the session knows at each row, and any scan of their own statement
// that has ended by then has overwritten it.
func init() { register(Correction{Name: "rowcounts", Expression: readCountsFirst}) }

func readCountsFirst(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case *function.RowCount, *function.FoundRows:
		count, err := e.Eval(ctx, nil)
		return expression.NewLiteral(count, e.Type(ctx)), transform.NewTree, err
	}
	return e, transform.SameTree, nil
}

package table

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// checkCollations refuses a new check, default or formula that a query would compute otherwise. One that the old layout has
// stays, so that its table can still be changed, unless a column that it reads turns Turkish. old is nil for a new table.
func checkCollations(ctx *sql.Context, old, next *layout.Layout) error {
	known := old.Expressions()
	for _, text := range next.Expressions() {
		err := tabledef.CheckCollations(ctx, next.PlainColumns(), text)
		if err != nil && (!slices.Contains(known, text) || errors.Is(err, tabledef.ErrTurkishCases) &&
			!errors.Is(tabledef.CheckCollations(ctx, old.PlainColumns(), text), tabledef.ErrTurkishCases)) {
			return err
		}
	}
	return nil
}

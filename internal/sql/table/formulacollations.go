package table

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// checkCollations refuses a new check, default or formula that a query would compute otherwise. One that the old layout has
// stays, so that its table can still be changed, unless a column that it reads turns Turkish. old is nil for a new table.
func checkCollations(ctx *sql.Context, old, next *layout.Layout) error {
	known := expressionsOf(old)
	for _, text := range expressionsOf(next) {
		err := tabledef.CheckCollations(ctx, next.PlainColumns(), text)
		if err != nil && (!slices.Contains(known, text) || errors.Is(err, tabledef.ErrTurkishCases) &&
			!errors.Is(tabledef.CheckCollations(ctx, old.PlainColumns(), text), tabledef.ErrTurkishCases)) {
			return err
		}
	}
	return nil
}

func expressionsOf(l *layout.Layout) (texts []string) {
	if l == nil {
		return nil
	}
	for _, column := range l.Columns {
		if column.Generated || strings.HasPrefix(column.Default, "(") {
			texts = append(texts, column.Default)
		}
	}
	for _, check := range l.Message.Checks {
		texts = append(texts, check.Expression)
	}
	return texts
}

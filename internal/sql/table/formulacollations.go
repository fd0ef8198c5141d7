package table

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// checkAgainstQueries refuses a new check, default or formula that a query would compute otherwise. One that the old layout has
// stays, so that its table can still be changed, unless the new type of a column makes the difference. old is nil for a new table.
func checkAgainstQueries(ctx *sql.Context, old, next *layout.Layout) error {
	known := expressionsOf(old)
	for _, e := range expressionsOf(next) {
		before := slices.IndexFunc(known, func(other storedExpression) bool { return other.text == e.text })
		err := tabledef.CheckCollations(ctx, next.PlainColumns(), e.text)
		if err != nil && (before < 0 || errors.Is(err, tabledef.ErrTurkishCases) &&
			!errors.Is(tabledef.CheckCollations(ctx, old.PlainColumns(), e.text), tabledef.ErrTurkishCases)) {
			return err
		}
		differed := func(other storedExpression) bool { return other.text == e.text && other.checkValues(ctx, old) != nil }
		err = e.checkValues(ctx, next)
		isCopied := before < 0 && errors.Is(err, tabledef.ErrStaleSpelling) // since one that is given has been spelt anew
		if err != nil && !isCopied && !slices.ContainsFunc(known, differed) {
			return err
		}
	}
	return nil
}

type storedExpression struct {
	text string
	// to is the type of the column that gets the value, and nil for a check.
	to sql.Type
}

func (e storedExpression) checkValues(ctx *sql.Context, l *layout.Layout) error {
	return tabledef.CheckValues(ctx, boundedColumns(l), e.text, e.to)
}

// boundedColumns are the plain ones, with the places of their floats.
func boundedColumns(l *layout.Layout) sql.Schema {
	columns := l.PlainColumns()
	for i, column := range columns {
		column.Extra = string(l.Columns[i].Bounds)
	}
	return columns
}

func expressionsOf(l *layout.Layout) (found []storedExpression) {
	if l == nil {
		return nil
	}
	for _, column := range l.Columns {
		if hasExpression(column) {
			found = append(found, storedExpression{column.Default, column.Codec.Type})
		}
	}
	for _, check := range l.Message.Checks {
		found = append(found, storedExpression{text: check.Expression})
	}
	return found
}

func hasExpression(column layout.Column) bool {
	return column.Generated || strings.HasPrefix(column.Default, "(")
}

// asShown gives a stored expression as the running statement is to see it: see tabledef.AsComputed.
func (t *Table) asShown(ctx *sql.Context, l *layout.Layout, e storedExpression) string {
	if !isShowing(ctx) {
		return e.text
	}
	columns := boundedColumns(l)
	for _, column := range columns {
		column.Source = t.name // which an older text may have before them
	}
	return tabledef.AsComputed(ctx, columns, e.text, e.to)
}

// shownSchema is the layout's, with its expressions asShown.
func (t *Table) shownSchema(ctx *sql.Context, l *layout.Layout) sql.Schema {
	schema := l.Schema(t.database, t.name)
	for i, column := range schema {
		if value := cmp.Or(column.Generated, column.Default); value != nil && hasExpression(l.Columns[i]) {
			*value = *sql.NewUnresolvedColumnDefaultValue(t.asShown(ctx, l, storedExpression{l.Columns[i].Default, column.Type}))
		}
	}
	return layout.InSessionZone(ctx, schema)
}

func isShowing(ctx *sql.Context) bool {
	_, shows := hook.StatementOf(ctx).(*sqlparser.Show)
	return shows
}

package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// ErrStaleSpelling is for a definition that would be spelt otherwise if it were given now.
var ErrStaleSpelling = hook.Unsupported("with these types, a formula or a check of the table would have another value than in a " +
	"query; drop it, change the column, and add it again")

var errFloatAsYear = hook.Unsupported("a table's definition would round a float to a YEAR, and a statement cuts it; " +
	"say which with ROUND or FLOOR")

var errTextOfPlaces = hook.Unsupported("a table's definition would spell this float with other places than " +
	"a query; CAST it to a DECIMAL")

// CheckValues is CheckCollations for numbers and dates. to is the type of the column that gets the value, or nil.
func CheckValues(ctx *sql.Context, columns sql.Schema, text string, to sql.Type) error {
	ctx = ForDefinitions(ctx)
	stored := reread(ctx, columns, text)
	if stored == nil || !stored.Resolved() {
		return nil // which fails when it is used
	}
	written, err := asWritten(ctx, stored)
	switch {
	case err != nil:
		return err
	case to != nil && types.IsYear(to) && functions.IsFloatWithFraction(ctx, written):
		return errFloatAsYear
	case typing.SpellsPlacesOtherwise(ctx, columns, written):
		return errTextOfPlaces
	}
	if _, same, err := transform.Expr(ctx, written, functions.SpellAsInQuery); err != nil || same == transform.SameTree {
		return err
	}
	return ErrStaleSpelling
}

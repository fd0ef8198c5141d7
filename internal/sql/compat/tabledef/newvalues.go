package tabledef

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// ErrStaleSpelling is for a definition that would be spelt otherwise if it were given now.
var ErrStaleSpelling = hook.Unsupported("with these types, a formula or a check of the table would have another value than in a " +
	"query; drop it, change the column, and add it again")

// CheckValues is CheckCollations for numbers and dates. to is the type of the column that gets the value, or nil.
func CheckValues(ctx *sql.Context, columns sql.Schema, text string, to sql.Type) error {
	ctx = ForDefinitions(ctx)
	stored := reread(ctx, columns, text)
	if stored == nil || !stored.Resolved() {
		return nil // which fails when it is used
	}
	written, err := asWritten(ctx, stored)
	if err != nil {
		return err
	}
	if _, same, err := spellAsInQuery(ctx, columns, written, to); err != nil || same == transform.SameTree {
		return err
	}
	return ErrStaleSpelling
}

// spellAsInQuery restates a definition so that it has the value which a query gives it.
func spellAsInQuery(ctx *sql.Context, columns sql.Schema, e sql.Expression, to sql.Type) (sql.Expression, transform.TreeIdentity, error) {
	e, sameCalls, err := transform.Expr(ctx, e, functions.SpellAsInQuery)
	if err != nil {
		return nil, sameCalls, err
	}
	e, sameFloats, err := typing.SpellFloatsAsInQuery(ctx, columns, e)
	if err != nil || !roundsToYear(ctx, e, to) {
		return e, sameCalls && sameFloats, err
	}
	e, err = functions.BuiltIn(ctx, "floor", e)
	return e, transform.NewTree, err
}

// roundsToYear picks a float that a statement would cut.
func roundsToYear(ctx *sql.Context, e sql.Expression, to sql.Type) bool {
	return to != nil && types.IsYear(to) && functions.IsFloatWithFraction(ctx, bare(e))
}

// spellGivenAsInQuery is for a definition of the running statement. column names the one that gets its value, if any.
func spellGivenAsInQuery(ctx *sql.Context, given sql.Expression, column string) (spelt sql.Expression, err error) {
	var columns sql.Schema
	if plantree.HasPart(ctx, given, func(e sql.Expression) bool { return types.IsFloat(e.Type(ctx)) }) {
		if columns, err = columnsBeingDefined(ctx); err != nil {
			return nil, err
		}
	}
	var to sql.Type
	if i := columns.IndexOfColName(column); i >= 0 {
		to = columns[i].Type
	}
	spelt, _, err = spellAsInQuery(ctx, columns, given, to)
	return spelt, err
}

// columnsBeingDefined has the columns that the running statement declares, before those that its table has already. The
// planner does not tell an expression their places.
func columnsBeingDefined(ctx *sql.Context) (columns sql.Schema, err error) {
	session, ours := ctx.Session.(hook.Session)
	if !ours {
		return nil, nil
	}
	syntax.EachSyntaxNode(session.Statement(), func(declared *sqlparser.ColumnDefinition) {
		if typ, err := types.ColumnTypeToType(&declared.Type); err == nil { // or the planner refuses it
			columns = append(columns, &sql.Column{Name: declared.Name.String(), Type: typ, Extra: string(DeclaredBounds(&declared.Type, typ))})
		}
	})
	alter, ok := session.Statement().(*sqlparser.AlterTable)
	if !ok {
		return columns, nil
	}
	table, _, err := session.Catalog().Table(ctx, cmp.Or(alter.Table.DbQualifier.String(), ctx.GetCurrentDatabase()), alter.Table.Name.String())
	if err != nil {
		return nil, err
	}
	return append(columns, table.Schema(ctx)...), nil
}

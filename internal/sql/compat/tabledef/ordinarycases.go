package tabledef

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// WithOrdinaryCases gives a stored definition in a spelling that says what it computes. One of Dolt's or of an earlier
// release may have UPPER or LOWER of a Turkish text, with the ordinary letters. The new spelling has those in a query too,
// and may be given to a new table, as a dump does.
func WithOrdinaryCases(ctx *sql.Context, columns sql.Schema, text string) string {
	isTurkish := func(column *sql.Column) bool { return functions.HasTurkishCases(column.Type) }
	if !slices.ContainsFunc(columns, isTurkish) || !errors.Is(CheckCollations(ctx, columns, text), ErrTurkishCases) {
		return text
	}
	ctx = ForDefinitions(ctx)
	spelt, _, err := transform.Expr(ctx, reread(ctx, columns, text), spellOrdinaryCase)
	if err != nil {
		return text
	}
	named, _, err := withStoredNames(ctx, spelt)
	if err != nil {
		return text
	}
	return "(" + named.String() + ")"
}

func spellOrdinaryCase(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if !functions.ChangesCase(e) {
		return e, transform.SameTree, nil
	}
	text := e.Children()[0]
	asInQuery, err := asWritten(ctx, text)
	if err == nil {
		asInQuery, err = derive.Expression(ctx, asInQuery, nil)
	}
	if err != nil || !functions.HasTurkishCases(asInQuery.Type(ctx)) {
		return e, transform.SameTree, err
	}
	turkish := scalar.TextCollation(asInQuery.Type(ctx))
	if inner, ok := text.(*expression.CollatedExpression); ok {
		text = inner.Children()[0]
	}
	call, err := e.WithChildren(ctx, expression.NewCollatedExpression(text, turkish.CharacterSet().BinaryCollation()))
	return expression.NewCollatedExpression(call, turkish), transform.NewTree, err
}

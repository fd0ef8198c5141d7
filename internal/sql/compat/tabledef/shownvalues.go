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
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// AsComputed gives a stored definition in a spelling that says what it computes. One of Dolt's or of an earlier release may
// round or spell a float otherwise than a query, or have UPPER or LOWER of a Turkish text, with the ordinary letters. The new
// spelling has the stored values in a query too, and keeps them in a new table, as a dump makes. to is as for CheckValues.
func AsComputed(ctx *sql.Context, columns sql.Schema, text string, to sql.Type) string {
	ctx = ForDefinitions(ctx)
	stored := reread(ctx, columns, text)
	if stored == nil || !stored.Resolved() {
		return text
	}
	spelt, same, err := spellNumbersAsStored(ctx, columns, stored, to)
	isTurkish := func(column *sql.Column) bool { return functions.HasTurkishCases(column.Type) }
	if err == nil && slices.ContainsFunc(columns, isTurkish) && errors.Is(CheckCollations(ctx, columns, text), ErrTurkishCases) {
		spelt, _, err = transform.Expr(ctx, spelt, spellOrdinaryCase)
		same = transform.NewTree
	}
	if err != nil || same == transform.SameTree {
		return text
	}
	named, _, err := withStoredNames(ctx, spelt)
	if err != nil {
		return text
	}
	return "(" + named.String() + ")"
}

// spellNumbersAsStored is the reverse of spellAsInQuery.
func spellNumbersAsStored(ctx *sql.Context, columns sql.Schema, e sql.Expression, to sql.Type) (sql.Expression, transform.TreeIdentity, error) {
	e, sameCalls, err := transform.Expr(ctx, e, functions.SpellCountsAsStored)
	if err != nil {
		return nil, sameCalls, err
	}
	e, sameFloats, err := typing.SpellFloatsAsStored(ctx, columns, e)
	if err != nil || !roundsToYear(ctx, e, to) {
		return e, sameCalls && sameFloats, err
	}
	e, err = functions.BuiltIn(ctx, "round", e)
	return e, transform.NewTree, err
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

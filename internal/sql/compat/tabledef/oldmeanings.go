package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// HasOldMeaning reports whether a query may compute another value than a stored expression does. Only Dolt or an earlier
// release can have stored such a text.
func HasOldMeaning(columns sql.Schema, text string) bool {
	ctx := ForDefinitions(sql.NewEmptyContext())
	stored := reread(ctx, columns, text)
	return stored != nil && !plantree.HasPart(ctx, stored, changesByItself) &&
		(CheckCollations(ctx, columns, text) != nil || refuseUnpaddedDocuments(ctx, stored) != nil)
}

func changesByItself(e sql.Expression) bool {
	call, ok := e.(sql.NonDeterministicExpression)
	return ok && call.IsNonDeterministic()
}

// AsInQuery gives a stored expression the meaning that it has in a query, and the context in which to finish it.
func AsInQuery(ctx *sql.Context, stored sql.Expression) (*sql.Context, sql.Expression, error) {
	written, err := asWritten(ctx, stored)
	if err != nil {
		return nil, nil, err
	}
	if written, _, err = transform.Expr(ctx, written, functions.WithCasesOfQueries); err != nil {
		return nil, nil, err
	}
	asked, err := withLiteralsUnder(ctx, []sql.Expression{written}, clientCollation)
	if err != nil {
		return nil, nil, err
	}
	ctx = forClient(ctx)
	e, err := derive.Expression(ctx, asked[0], nil)
	if err != nil {
		return nil, nil, err
	}
	for _, convert := range []transform.ExprFunc{comparison.ConvertMembers, comparison.ConvertTextsAndMoments} {
		if e, _, err = transform.Expr(ctx, e, convert); err != nil {
			return nil, nil, err
		}
	}
	if defined, ok := asDefinedComparison(ctx, e).(*definedComparison); ok {
		e = defined.corrected
	}
	return ctx, e, nil
}

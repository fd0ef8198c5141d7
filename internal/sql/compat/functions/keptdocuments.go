package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// KeepingDocuments is for a value that is assigned to a JSON column. A choice between a text and a document gives a
// text, from which the document's decimals would be read again as doubles. So each branch is converted by itself.
func KeepingDocuments(ctx *sql.Context, value sql.Expression) sql.Expression {
	if kept, hasDocument := branchesAsDocuments(ctx, value); hasDocument {
		return kept
	}
	return value
}

// branchesAsDocuments reports whether some branch of e was a document before.
func branchesAsDocuments(ctx *sql.Context, e sql.Expression) (_ sql.Expression, hasDocument bool) {
	if cast, ok := e.(*scalar.Cast); ok {
		e = cast.Child
	}
	convert := func(branch sql.Expression) sql.Expression {
		converted, was := branchesAsDocuments(ctx, branch)
		hasDocument = hasDocument || was
		return converted
	}
	if types.IsJSON(e.Type(ctx)) {
		return e, true
	}
	switch choice := e.(type) {
	case *expression.Case:
		branches, otherwise := slices.Clone(choice.Branches), choice.Else
		for i := range branches {
			branches[i].Value = convert(branches[i].Value)
		}
		if otherwise != nil {
			otherwise = convert(otherwise)
		}
		return expression.NewCase(choice.Expr, branches, otherwise), hasDocument
	case *function.If:
		args := choice.Children()
		branch := expression.CaseBranch{Cond: args[0], Value: convert(args[1])}
		otherwise := convert(args[2])
		return expression.NewCase(nil, []expression.CaseBranch{branch}, otherwise), hasDocument
	case *function.IfNull, *function.Coalesce, firstKnown:
		args := slices.Clone(choice.Children())
		for i := range args {
			args[i] = convert(args[i])
		}
		first, _ := newCoalesce(ctx, args) // which fails only without arguments
		return first, hasDocument
	}
	return textAsDocument.Of(ctx, e), false
}

var textAsDocument = Formula{
	Names: "as_document", Fewest: 1, Most: 1, Result: AlwaysOf(types.JSON),
	Evaluate: func(c *Evaluation) (any, error) {
		return scalar.ForColumn(c.Ctx, c.Args[0].Text(c.Ctx), types.LongText, types.JSON)
	},
}

package tabledef

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// documentCollation is that of doc->>'$.member' in a query, and ignores trailing spaces. In a stored definition that text has
// the default collation, which heeds them. So a new definition is stored with a COLLATE where they count.
const documentCollation = sql.Collation_utf8mb4_bin

// padDocuments adds the clauses. It adds none if one would decide another comparison too, through the result of a NULLIF.
// refuseUnpaddedDocuments finds what is left.
func padDocuments(ctx *sql.Context, defined sql.Expression) (sql.Expression, error) {
	deciding := func(e sql.Expression) (collations []sql.CollationID) {
		watchAsClient(ctx, e, func(_ string, _ []sql.Expression, collation sql.CollationID) {
			collations = append(collations, collation)
		})
		return collations
	}
	padded, same, err := transform.Expr(ctx, defined, padComparison)
	if err != nil || same == transform.SameTree || !slices.Equal(deciding(defined), deciding(padded)) {
		return defined, err
	}
	return padded, nil
}

// padComparison adds the clause to one operand. That is never a literal, which the engine and Dolt would then refuse to read
// for a connection of another character set.
func padComparison(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if refuseUnpaddedDocuments(ctx, e) == nil {
		return e, transform.SameTree, nil
	}
	for i, operand := range e.Children() {
		if !scalar.IsText(ctx, operand) || !readsDocument(ctx, operand) {
			continue
		}
		operands := slices.Clone(e.Children())
		operands[i] = expression.NewCollatedExpression(operand, documentCollation)
		if padded, err := e.WithChildren(ctx, operands...); err != nil || refuseUnpaddedDocuments(ctx, padded) == nil {
			return padded, transform.NewTree, err
		}
	}
	return e, transform.SameTree, nil
}

// refuseUnpaddedDocuments looks for a comparison that lacks the clause.
func refuseUnpaddedDocuments(ctx *sql.Context, defined sql.Expression) (refusal error) {
	watchAsClient(ctx, defined, func(operation string, compared []sql.Expression, collation sql.CollationID) {
		if collation == documentCollation && refusal == nil {
			stored, err := withLiteralsUnder(ctx, compared, sql.Collation_Default)
			refusal = cmp.Or(err, refuseOtherCollation(ForDefinitions(ctx), operation, stored, collation))
		}
	})
	return refusal
}

// watchAsClient derives a definition that reads a document, as the query of a usual client would be. Errors, such as an
// illegal mix, are left to CheckCollations.
func watchAsClient(ctx *sql.Context, defined sql.Expression, watch derive.Watcher) {
	if !defined.Resolved() || !readsDocument(ctx, defined) || plantree.HasPart(ctx, defined, isRefusedAnyway) {
		return
	}
	written, err := asWritten(ctx, defined)
	if err != nil {
		return
	}
	if asked, err := withLiteralsUnder(ctx, []sql.Expression{written}, clientCollation); err == nil {
		_, _ = derive.Expression(forClient(ctx), asked[0], watch)
	}
}

func readsDocument(ctx *sql.Context, defined sql.Expression) bool {
	return plantree.HasPart(ctx, defined, func(e sql.Expression) bool {
		call, ok := e.(sql.FunctionExpression)
		return types.IsJSON(e.Type(ctx)) || ok && strings.HasPrefix(call.FunctionName(), "json_")
	})
}

// clientCollation stands for that of any connection that yields to a document's text, as the default collation does not.
const clientCollation = sql.Collation_utf8mb4_0900_ai_ci

type clientSession struct{ sql.Session }

func (clientSession) GetCollation() sql.CollationID { return clientCollation }

func forClient(ctx *sql.Context) *sql.Context {
	copied := *ctx
	copied.Session = clientSession{ctx.Session}
	return &copied
}

func withLiteralsUnder(ctx *sql.Context, exprs []sql.Expression, collation sql.CollationID) ([]sql.Expression, error) {
	exprs, _, err := transform.Exprs(ctx, exprs, func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if literal, ok := e.(*expression.Literal); ok && scalar.IsText(ctx, e) {
			return expression.NewLiteral(literal.Value(), scalar.WithCollation(e.Type(ctx), collation)), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	return exprs, err
}

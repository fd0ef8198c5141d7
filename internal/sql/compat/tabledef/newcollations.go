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
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// ErrTurkishCases refuses a definition that would store other letters than a query computes.
var ErrTurkishCases = hook.Unsupported("a table's definition cannot have UPPER or LOWER of a text under a _turkish_ci " +
	"collation, since Dolt would compute other letters than a query; REPLACE the letters i first, and give the text " +
	"another collation, as in UPPER(REPLACE(name, 'i', 'İ') COLLATE utf8mb4_0900_bin)")

// CheckCollations refuses an expression that has another value in a table's definition than in a query. text is how it is
// stored, and columns are its table's.
func CheckCollations(ctx *sql.Context, columns sql.Schema, text string) (refusal error) {
	ctx = ForDefinitions(ctx)
	stored := reread(ctx, columns, text)
	if stored == nil || !stored.Resolved() {
		return nil // which fails when it is used
	}
	written, _, err := transform.Expr(ctx, stored, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch e.(type) {
		case printed, plantree.Tagged, *definedComparison:
			return bare(e), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	if err != nil {
		return err
	}
	asInQuery, err := derive.Expression(ctx, written, func(compared []sql.Expression, collation sql.CollationID) {
		if refusal == nil && readsBytesLeniently(ctx, compared, collation) {
			refusal = hook.Unsupported("a table's definition would compare a function's bytes as they are, and a query under %s; "+
				"make a text of them, as in CONVERT(CHAR(10) USING %s) COLLATE %[1]s", collation.Name(), collation.CharacterSet().Name())
		}
		for i := 1; i < len(compared) && refusal == nil; i++ {
			if own := storedCollation(ctx, compared[0], compared[i]); own != collation &&
				own != sql.Collation_binary && !areOfDocument(ctx, compared, own, collation) {
				refusal = hook.Unsupported("a table's definition would compare %.80s with %.80s under %s, and a query under %s; "+
					"say which with COLLATE", compared[0], compared[i], own.Name(), collation.Name())
			}
		}
	})
	if err == nil && plantree.HasPart(ctx, asInQuery, func(e sql.Expression) bool { return functions.ChangesTurkishCase(ctx, e) }) {
		return ErrTurkishCases
	}
	return cmp.Or(err, refusal)
}

// readsBytesLeniently reports whether a query takes computed bytes for a text that equals other texts too.
func readsBytesLeniently(ctx *sql.Context, compared []sql.Expression, collation sql.CollationID) bool {
	return collation != sql.Collation_binary && !strings.HasSuffix(collation.Name(), "_bin") &&
		slices.ContainsFunc(compared, func(e sql.Expression) bool {
			return plantree.IsOfType[sql.FunctionExpression](e) && scalar.IsBytes(e.Type(ctx))
		})
}

// storedCollation is the one under which a definition compares two texts.
func storedCollation(ctx *sql.Context, a, b sql.Expression) sql.CollationID {
	operands := []sql.Expression{a, b}
	for i, e := range operands {
		if e, _, err := transform.Expr(ctx, e, inheritCollation); err == nil {
			operands[i] = e
		}
	}
	if slices.ContainsFunc(operands, func(e sql.Expression) bool { return !scalar.IsText(ctx, e) }) {
		collation, _ := functions.SharedCollation(ctx, operands)
		return collation
	}
	collation, _ := scalar.Resolve(ctx, operands...)
	return collation
}

// areOfDocument lets pass that a document's text has the default collation in a definition, and utf8mb4_bin in a query.
// Only trailing spaces tell the two apart.
func areOfDocument(ctx *sql.Context, compared []sql.Expression, a, b sql.CollationID) bool {
	const own, other = sql.Collation_Default, sql.Collation_utf8mb4_bin
	return (a == own && b == other || a == other && b == own) && plantree.HasPart(ctx, expression.Tuple(compared),
		func(e sql.Expression) bool {
			call, ok := e.(sql.FunctionExpression)
			return types.IsJSON(e.Type(ctx)) || ok && strings.HasPrefix(call.FunctionName(), "json_")
		})
}

package tabledef

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// ErrTurkishCases refuses a definition that would store other letters than a query computes.
var ErrTurkishCases = hook.Unsupported("a table's definition cannot have UPPER or LOWER of a text under a _turkish_ci " +
	"collation, since Dolt would compute other letters than a query; REPLACE the letters i first, and give the text " +
	"another collation, as in UPPER(REPLACE(name, 'i', 'İ') COLLATE utf8mb4_0900_bin)")

var errTextAmongMoments = hook.Unsupported("a table's definition would compare these texts with dates or times otherwise than a query; " +
	"CAST them all to one type")

var errRoundsToMember = hook.Unsupported("in a table's definition, CASE and NULLIF would round a number to a member of an ENUM " +
	"or a SET; compare them with =, as in CASE WHEN member = number")

// CheckCollations refuses an expression that has another value in a table's definition than in a query. text is how it is
// stored, and columns are its table's.
func CheckCollations(ctx *sql.Context, columns sql.Schema, text string) (refusal error) {
	ctx = ForDefinitions(ctx)
	stored := reread(ctx, columns, text)
	if stored == nil || !stored.Resolved() {
		return nil // which fails when it is used
	}
	written, err := asWritten(ctx, stored)
	if err != nil {
		return err
	}
	asInQuery, err := derive.Expression(ctx, written, func(operation string, compared []sql.Expression, collation sql.CollationID) {
		refusal = cmp.Or(refusal, refuseBytes(ctx, operation, compared, collation), refuseOtherCollation(ctx, operation, compared, collation))
	})
	if err == nil && plantree.HasPart(ctx, asInQuery, func(e sql.Expression) bool { return functions.ChangesTurkishCase(ctx, e) }) {
		return ErrTurkishCases
	}
	if _, same, err := transform.Expr(ctx, written, typing.ConvertTextsAndMoments); err == nil && same == transform.NewTree {
		return errTextAmongMoments
	}
	if typing.RoundsToMember(ctx, written) {
		return errRoundsToMember
	}
	return cmp.Or(err, refusal)
}

// asWritten gives a definition as a query would have it.
func asWritten(ctx *sql.Context, defined sql.Expression) (sql.Expression, error) {
	written, _, err := transform.Expr(ctx, defined, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch e.(type) {
		case printed, plantree.Tagged, *definedComparison:
			return bare(e), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	return written, err
}

// checkBytes is the part of CheckCollations that cannot wait until a definition is stored. By then the planner has put
// BINARY before a column that is compared with bytes.
func checkBytes(ctx *sql.Context, defined sql.Expression) (refusal error) {
	written, err := asWritten(ctx, defined)
	if err != nil {
		return err
	}
	_, _ = derive.Expression(ctx, written, func(operation string, compared []sql.Expression, collation sql.CollationID) {
		if collation != sql.Collation_Unspecified { // that of a new column, which has yet to take its table's
			refusal = cmp.Or(refusal, refuseBytes(ctx, operation, compared, collation))
		}
	}) // an illegal mix is left to CheckCollations, which knows the columns' final types
	return refusal
}

// refuseBytes is for bytes, other than a literal's, that a query takes for a text that equals other texts too.
func refuseBytes(ctx *sql.Context, operation string, compared []sql.Expression, collation sql.CollationID) error {
	isBytes := func(e sql.Expression) bool {
		return e != nil && !plantree.IsOfType[*expression.Literal](e) && scalar.IsBytes(e.Type(ctx))
	}
	if collation == sql.Collation_binary && operation != "like" && slices.ContainsFunc(compared, func(e sql.Expression) bool {
		return e != nil && coerce.IsMember(e.Type(ctx)) && scalar.IsLenient(types.CreateLongText(scalar.TextCollation(e.Type(ctx))))
	}) {
		return hook.Unsupported("a table's definition would seek bytes among the members of an ENUM or a SET, and a query compares " +
			"their bytes; CAST the column AS BINARY")
	}
	if collation == sql.Collation_binary || areAlike(operation, collation, sql.Collation_Default) || !slices.ContainsFunc(compared, isBytes) {
		return nil
	}
	return hook.Unsupported("a table's definition would compare bytes as they are, and a query under %s; "+
		"make a text of them, as in CONVERT(CHAR(10) USING %s) COLLATE %[1]s", collation.Name(), collation.CharacterSet().Name())
}

// refuseOtherCollation is for texts that a query compares under a collation.
func refuseOtherCollation(ctx *sql.Context, operation string, compared []sql.Expression, collation sql.CollationID) error {
	for i := 1; i < len(compared); i++ {
		if own := storedCollation(ctx, compared[0], compared[i]); own != sql.Collation_binary && !areAlike(operation, own, collation) {
			return hook.Unsupported("a table's definition would compare %.80s with %.80s under %s, and a query under %s; "+
				"say which with COLLATE", compared[0], compared[i], own.Name(), collation.Name())
		}
	}
	return nil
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

// areAlike reports whether an operation answers the same under two collations. Only trailing spaces tell the default one
// from a document's, and some operations always heed those.
func areAlike(operation string, a, b sql.CollationID) bool {
	heedsSpaces := operation == "like" || operation == "find_in_set" || strings.HasPrefix(operation, "regexp_")
	return a == b || heedsSpaces &&
		(a == sql.Collation_Default && b == documentCollation || a == documentCollation && b == sql.Collation_Default)
}

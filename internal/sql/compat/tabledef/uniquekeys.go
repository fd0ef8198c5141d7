package tabledef

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// longestKey is the most characters that MySQL's indexes hold.
const longestKey = 3072

// CollationInQuery gives the collation under which a query compares the texts that a stored expression computes, on a
// connection that has the given one.
func CollationInQuery(columns sql.Schema, text string, ofConnection sql.CollationID) (collation sql.CollationID, known bool) {
	ctx := definingUnder(sql.NewEmptyContext(), ofConnection)
	key := reread(ctx, columns, text)
	if key == nil || !key.Resolved() || !scalar.IsText(ctx, key) {
		return collation, false
	} else if lacksDocumentCollation(ctx, key) {
		return documentCollation, true
	}
	written, err := asWritten(ctx, inComparison(key))
	if err == nil { // the outermost comparison is the last to be watched
		_, err = derive.Expression(ctx, written, func(_ string, _ []sql.Expression, c sql.CollationID) { collation = c })
	}
	return collation, err == nil && collation != sql.Collation_Unspecified && collation != sql.Collation_binary &&
		collation.Sorter() != nil
}

func inComparison(key sql.Expression) sql.Expression {
	return expression.NewEquals(key, expression.NewLiteral("", types.LongText))
}

func lacksDocumentCollation(ctx *sql.Context, key sql.Expression) bool {
	var outermost sql.CollationID
	watchAsClient(ctx, inComparison(key), func(_ string, _ []sql.Expression, c sql.CollationID) { outermost = c })
	return outermost == documentCollation && refuseUnpaddedDocuments(ctx, inComparison(key)) != nil
}

// asUniqueKey gives the text that a unique index is on its collation, so that duplicates are found by a seek, and makes a
// VARCHAR of a short one. The engine takes most computed texts for a LONGTEXT under the default collation.
func asUniqueKey(ctx *sql.Context, key sql.Expression) sql.Expression {
	if !key.Resolved() || !scalar.IsText(ctx, key) {
		return key
	}
	if lacksDocumentCollation(ctx, key) {
		key = expression.NewCollatedExpression(key, documentCollation)
	}
	derived, _, err := transform.Expr(ctx, key, inheritCollation)
	if err != nil {
		return key
	}
	typ := derived.Type(ctx)
	if types.IsTextBlob(typ) && scalar.IsLenient(typ) {
		if length := max(mostCharacters(ctx, key), 1); length <= longestKey {
			typ = types.MustCreateString(sqltypes.VarChar, length, scalar.TextCollation(typ))
		}
	} else if scalar.TextCollation(typ) == scalar.TextCollation(key.Type(ctx)) {
		return key
	}
	return collated{key, typ, scalar.OfColumn}
}

// mostCharacters bounds the length of a value as a text. It is above longestKey if no bound is known.
func mostCharacters(ctx *sql.Context, e sql.Expression) int64 {
	const unknown, longestNumber = longestKey + 1, 100
	switch e := bare(e).(type) {
	case *expression.CollatedExpression:
		return mostCharacters(ctx, e.Children()[0])
	case *expression.Literal:
		if text, ok := e.Value().(string); ok {
			return min(int64(len(text)), unknown)
		}
	case *expression.GetField:
		if text, ok := e.Type(ctx).(sql.StringType); ok && !types.IsTextBlob(text) {
			return min(text.MaxCharacterLength(), unknown)
		}
	case sql.FunctionExpression:
		if length := functions.CastLength(e); length > 0 && scalar.IsText(ctx, e) {
			return min(int64(length), unknown)
		} else if length, known := mostOfCall(ctx, strings.ToLower(e.FunctionName()), e.Children()); known {
			return min(length, unknown)
		}
	}
	if typ := e.Type(ctx); types.IsNumber(typ) || scalar.IsMoment(typ) {
		return longestNumber
	}
	return unknown
}

func mostOfCall(ctx *sql.Context, name string, args []sql.Expression) (length int64, known bool) {
	switch name {
	case "left", "right", "substring", "substr", "mid":
		if cut, constant := scalar.ConstantOperand(ctx, args[len(args)-1]); constant && types.IsInteger(cut.Typ) &&
			(len(args) == 3 || name == "left" || name == "right") {
			return max(cut.Integer(ctx), 0), true
		}
		return mostCharacters(ctx, args[0]), true
	case "lower", "lcase", "upper", "ucase", "ltrim", "rtrim", "reverse":
		return mostCharacters(ctx, args[0]), true
	case "replace":
		return mostCharacters(ctx, args[0]) * max(mostCharacters(ctx, args[2]), 1), true
	case "concat_ws":
		length = mostCharacters(ctx, args[0]) * int64(len(args))
		fallthrough
	case "concat", "coalesce", "ifnull":
		for _, arg := range args {
			length += mostCharacters(ctx, arg)
		}
		return length, true
	}
	if strings.HasPrefix(name, functions.TrimFunction) {
		return mostCharacters(ctx, args[0]), true
	}
	return 0, false
}

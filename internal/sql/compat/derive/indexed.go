package derive

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The planner finds an index on an expression by the shape of that expression, of which a pin is a part. In a table's
// definition, the text of a document and a digest have the default collation. In a query they have another.

// AsIndexed gives a pinned text of a document, or a digest, as an index on it has it. It is nil for any other expression.
func AsIndexed(ctx *sql.Context, e sql.Expression) sql.Expression {
	if bare, found := unpinned(ctx, e); found && plantree.HasPart(ctx, e, plantree.IsOfType[*pinned]) {
		return bare
	}
	return nil
}

// WithoutPins gives the expression whose value e has, if e only settles the collation of that text.
func WithoutPins(e sql.Expression) sql.Expression {
	if p, ok := e.(*pinned); ok && types.IsTextOnly(p.from) {
		return WithoutPins(p.Child)
	}
	return e
}

// unpinned goes through the functions that an index may be searched for. Their values do not depend on the collation.
func unpinned(ctx *sql.Context, e sql.Expression) (_ sql.Expression, found bool) {
	switch e := e.(type) {
	case *pinned:
		return unpinned(ctx, e.Child)
	case *expression.Literal:
		if scalar.IsText(ctx, e) {
			return pinnedTo(ctx, e, claim{sql.Collation_Default, coercible}, false), false
		}
	case sql.FunctionExpression:
		switch e.FunctionName() {
		case "json_unquote", digestFunction:
			return e, true
		case "lower", "lcase", "upper", "ucase", "concat":
			arguments := slices.Clone(e.Children())
			for i := range arguments {
				var within bool
				arguments[i], within = unpinned(ctx, arguments[i])
				found = found || within
			}
			bare, _ := e.WithChildren(ctx, arguments...) // which fails only for another count of them
			return bare, found && !functions.HasTurkishCases(e.Type(ctx))
		}
	}
	return e, false
}

const digestFunction = "md5"

// IsDigest recognises the one digest whose index is searched.
func IsDigest(e sql.Expression) bool {
	call, ok := e.(sql.FunctionExpression)
	return ok && call.FunctionName() == digestFunction
}

// fitIndex lets an index serve a compared text exactly if its keys have the collation of the comparison.
func (o *operand) fitIndex(ctx *sql.Context) {
	bare, found := unpinned(ctx, o.Expression)
	switch {
	case !found:
	case o.collation != sql.Collation_Default && !plantree.HasPart(ctx, o.Expression, plantree.IsOfType[*pinned]):
		o.replace(pinnedTo(ctx, o.Expression, o.claim, true))
	case o.collation == sql.Collation_Default && plantree.HasPart(ctx, o.Expression, plantree.IsOfType[*pinned]) &&
		shows(ctx, bare, o.collation):
		o.replace(bare)
	}
}

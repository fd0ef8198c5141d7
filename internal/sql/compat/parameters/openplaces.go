package parameters

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// decidingPlaces finds the parameters whose places decide where a result is rounded: those in a dividend, and those that
// start a recursion. The value is true for the first of `? / ?`.
func decidingPlaces(statement sqlparser.Statement) map[string]bool {
	found := make(map[string]bool)
	note := func(e sqlparser.SQLNode, isAlone bool) {
		syntax.EachSyntaxNode(e, func(value *sqlparser.SQLVal) {
			if name := syntax.ParameterName(value); name != "" {
				found[name] = isAlone
			}
		})
	}
	isParameter := func(argument sqlparser.SelectExpr) bool {
		e, ok := argument.(*sqlparser.AliasedExpr)
		return ok && syntax.ParameterName(e.Expr) != ""
	}
	syntax.WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.FuncExpr:
			if len(n.Exprs) == 2 && n.Name.EqualString(functions.Operators[sqlparser.DivStr].Names) {
				note(n.Exprs[0], isParameter(n.Exprs[0]) && isParameter(n.Exprs[1]))
			}
		case *sqlparser.With:
			if n.Recursive {
				syntax.EachSyntaxNode(n, func(op *sqlparser.SetOp) {
					if first, ok := syntax.WithoutSelectParentheses(op.Left).(*sqlparser.Select); ok {
						note(first.SelectExprs, false)
					}
				})
			}
		}
		return true
	})
	return found
}

// withOpenPlaces is for such a parameter, once it has been converted for its place.
func withOpenPlaces(binding sqlparser.Expr, place Place, isAlone bool) sqlparser.Expr {
	var number *apd.Decimal
	isUntyped := isAlone && place.Type == nil
	if value := TypedOf(binding); value != nil {
		number, _ = value.literal.Value().(*apd.Decimal)
	} else if whole, ok := binding.(*sqlparser.SQLVal); ok && whole.Type == sqlparser.IntVal && (isUntyped || types.IsDecimal(place.Type)) {
		number, _ = coerce.LeadingNumber(string(whole.Val))
	}
	switch {
	case number == nil || place.IsCompared:
		return binding
	case isUntyped:
		return double(number)
	}
	binding = typed(number, types.InternalDecimalType)
	TypedOf(binding).hasOpenPlaces = true
	return binding
}

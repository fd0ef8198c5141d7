package functions

import (
	"slices"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Under the _turkish_ci collations the capital of i is İ, and that of ı is I. The 0900 collations have no such rule. Nor
// has a table's definition, whose stored values and keys must be those that Dolt and earlier releases compute.
func TurkishCases() hook.Correction {
	return hook.Correction{
		Name: "turkishcases", Definition: keepOrdinaryCases,
		Functions: append(formulaFunctions(upperCase, lowerCase),
			sql.Function1{Name: ordinaryCasesFunction, Fn: withOrdinaryCases}),
	}
}

const ordinaryCasesFunction = "relaychain_ordinary_cases"

var (
	upperCase = caseFormula("upper ucase", strings.ToUpper, strings.ToUpperSpecial)
	lowerCase = caseFormula("lower lcase", strings.ToLower, strings.ToLowerSpecial)
)

func caseFormula(names string, ordinary func(string) string, special func(unicode.SpecialCase, string) string) Formula {
	return Formula{
		Names: names, Fewest: 1, Most: 1, Result: likeFirstText, heedsLanguage: true,
		compute: func(a *formulaArgs) any {
			switch {
			case coerce.IsBinary(a.call.typ):
				return a.text(0)
			case a.call.isTurkish():
				return special(unicode.TurkishCase, a.text(0))
			}
			return ordinary(a.text(0))
		},
	}
}

func (c *FormulaCall) isTurkish() bool { return c.heedsLanguage && HasTurkishCases(c.typ) }

// HasTurkishCases reports whether the capital of i is İ under a type.
func HasTurkishCases(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && strings.HasSuffix(text.Collation().Name(), "_turkish_ci")
}

func keepOrdinaryCases(definition sqlparser.SQLNode) {
	_ = syntax.RewriteSyntax(&definition, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		call, ok := node.(*sqlparser.FuncExpr)
		if ok && slices.Contains(caseFunctions, call.Name.Lowered()) {
			return syntax.Apply(ordinaryCasesFunction, call), nil
		}
		return node, nil
	}) // it fails only over a replacement that does not fit
}

// withOrdinaryCases looks at every part of the call, since the type of an IF or its like is settled later.
func withOrdinaryCases(ctx *sql.Context, e sql.Expression) sql.Expression {
	call, ok := e.(sql.FunctionExpression)
	isTurkishText := func(part sql.Expression) bool { return part.Resolved() && HasTurkishCases(part.Type(ctx)) }
	if !ok || !plantree.HasPart(ctx, e, isTurkishText) {
		return e
	}
	ordinary := lowerCase
	if slices.Contains(strings.Fields(upperCase.Names), call.FunctionName()) {
		ordinary = upperCase
	}
	ordinary.heedsLanguage = false
	return ordinary.callOf(ctx, call.FunctionName(), e.Children())
}

// ChangesTurkishCase recognises an UPPER or a LOWER whose letters a query and a definition disagree on.
func ChangesTurkishCase(ctx *sql.Context, e sql.Expression) bool {
	return ChangesCase(e) && HasTurkishCases(e.Children()[0].Type(ctx))
}

// ChangesCase recognises UPPER and LOWER.
func ChangesCase(e sql.Expression) bool { return isCallOf(e, caseFunctions...) }

var caseFunctions = []string{"upper", "ucase", "lower", "lcase"}

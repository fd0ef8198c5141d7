package functions

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/text/unicode/rangetable"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// LetterCases has UPPER and LOWER pair only the letters that their collation pairs. Under the _turkish_ci collations the capital of
// i is İ, and that of ı is I. A table's definition has the ordinary cases of today's Unicode, since its stored values and keys must
// be those that Dolt and earlier releases compute.
func LetterCases() hook.Correction {
	return hook.Correction{
		Name: "lettercases", Definition: keepOrdinaryCases, Plan: hook.OverPlan(agreeWithFormulas), PlansSimpleWrites: true,
		Functions: append(formulaFunctions(upperCase, lowerCase),
			sql.Function1{Name: ordinaryCasesFunction, Fn: withOrdinaryCases}),
	}
}

const ordinaryCasesFunction = "relaychain_ordinary_cases"

// A caseRule says which letters a call pairs.
type caseRule uint8

const (
	casesOfCollation caseRule = iota
	// casesOfLanguage has all of today's letters, and the Turkish rule.
	casesOfLanguage
	ordinaryCases
)

var (
	upperCase = caseFormula("upper ucase", unicode.UpperCase)
	lowerCase = caseFormula("lower lcase", unicode.LowerCase)
)

func caseFormula(names string, wanted int) Formula {
	return Formula{
		Names: names, Fewest: 1, Most: 1, Result: likeFirstText,
		compute: func(a *formulaArgs) any {
			if coerce.IsBinary(a.call.typ) {
				return a.text(0)
			}
			var language unicode.SpecialCase
			if a.call.cases != ordinaryCases && HasTurkishCases(a.call.typ) {
				language = unicode.TurkishCase
			}
			convert := language.ToLower
			if wanted == unicode.UpperCase {
				convert = language.ToUpper
			}
			return strings.Map(func(r rune) rune {
				other := convert(r)
				if other == r || a.call.cases != casesOfCollation || max(r, other) < utf8.RuneSelf {
					return other
				}
				return pairedUnder(scalar.TextCollation(a.call.typ), r, other)
			}, a.text(0))
		},
	}
}

// pairedUnder gives a letter's other case if the collation has both, and else the letter.
func pairedUnder(collation sql.CollationID, letter, other rune) rune {
	both := func(known *unicode.RangeTable) bool { return unicode.Is(known, letter) && unicode.Is(known, other) }
	var isPaired bool
	switch name := collation.Name(); {
	case strings.Contains(name, "_0900_"):
		isPaired = both(rangetable.Assigned("9.0.0"))
	case strings.Contains(name, "_520_"):
		isPaired = both(rangetable.Assigned("5.2.0"))
	case collation.CharacterSet() == sql.CharacterSet_latin1:
		isPaired = max(letter, other) <= unicode.MaxLatin1
	case letter == 'ϲ':
		return 'Σ'
	default:
		isPaired = both(rangetable.Assigned("4.1.0")) && !unicode.Is(pairedAfterUnicode3, letter)
	}
	if isPaired {
		return other
	}
	return letter
}

// pairedAfterUnicode3 has the letters of Unicode 4.1 that have only one case under MySQL's older collations.
var pairedAfterUnicode3 = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x19A, Hi: 0x19E, Stride: 4}, {Lo: 0x220, Hi: 0x220, Stride: 1}, {Lo: 0x23B, Hi: 0x23D, Stride: 1},
		{Lo: 0x3D8, Hi: 0x3D9, Stride: 1}, {Lo: 0x3F4, Hi: 0x3FB, Stride: 1}, {Lo: 0x48A, Hi: 0x48B, Stride: 1},
		{Lo: 0x4C5, Hi: 0x4C6, Stride: 1}, {Lo: 0x4C9, Hi: 0x4CA, Stride: 1}, {Lo: 0x4CD, Hi: 0x4CE, Stride: 1},
		{Lo: 0x4F6, Hi: 0x4F7, Stride: 1}, {Lo: 0x500, Hi: 0x50F, Stride: 1}, {Lo: 0x10A0, Hi: 0x10C5, Stride: 1},
		{Lo: 0x2C00, Hi: 0x2D25, Stride: 1},
	},
	R32: []unicode.Range32{{Lo: 0x10400, Hi: 0x1044F, Stride: 1}},
}

// agreeWithFormulas gives a whole statement the letters of the formulas, defaults and checks in the tables that it names. Otherwise
// UPPER(?) would miss the rows that a column or an index has under UPPER(name).
func agreeWithFormulas(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	hasCall := func(node sql.Node) bool {
		return slices.ContainsFunc(plantree.ExpressionsOf(node), func(e sql.Expression) bool { return plantree.HasPart(ctx, e, ChangesCase) })
	}
	if !inStatement(ctx, root, hasCall) || !inStatement(ctx, root, func(node sql.Node) bool { return definesCases(ctx, node) }) {
		return root, transform.SameTree, nil
	}
	widened, err := withTodaysLetters(ctx, root)
	return widened, transform.TreeIdentity(plantree.IsSameScalar(widened, root)), err
}

// inStatement is plantree.HasNode for subqueries and the source of an INSERT too.
func inStatement(ctx *sql.Context, root sql.Node, is func(sql.Node) bool) bool {
	return plantree.HasNode(root, func(node sql.Node) bool {
		if insert, ok := node.(*plan.InsertInto); is(node) || ok && inStatement(ctx, insert.Source, is) {
			return true
		}
		return slices.ContainsFunc(plantree.ExpressionsOf(node), func(e sql.Expression) bool {
			return e != nil && transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
				query, ok := e.(*plan.Subquery)
				return ok && inStatement(ctx, query.Query, is)
			})
		})
	})
}

func definesCases(ctx *sql.Context, node sql.Node) bool {
	table, ok := node.(*plan.ResolvedTable)
	if !ok {
		return false
	}
	var checks []sql.CheckDefinition
	if checked, ok := table.UnderlyingTable().(sql.CheckTable); ok {
		checks, _ = checked.GetChecks(ctx) // a table that cannot list them takes no write
	}
	return slices.ContainsFunc(checks, func(check sql.CheckDefinition) bool { return callOfCase.MatchString(check.CheckExpression) }) ||
		slices.ContainsFunc(table.Schema(ctx), func(column *sql.Column) bool {
			formula := cmp.Or(column.Generated, column.Default)
			return formula != nil && callOfCase.MatchString(formula.String())
		})
}

func withTodaysLetters(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	var widen plantree.Replacer
	widen = func(e sql.Expression) (sql.Expression, error) {
		if query, ok := e.(*plan.Subquery); ok {
			body, err := withTodaysLetters(ctx, query.Query)
			if err != nil || plantree.IsSameScalar(body, query.Query) {
				return nil, err
			}
			return query.WithQuery(body), nil
		}
		if call, ok := e.(*FormulaCall); !ChangesCase(e) || ok && call.cases != casesOfCollation {
			return nil, nil
		}
		arguments, _, err := widen.InEach(ctx, e.Children())
		return underRule(ctx, e.(sql.FunctionExpression).FunctionName(), arguments, casesOfLanguage), err
	}
	if insert, ok := node.(*plan.InsertInto); ok {
		source, err := withTodaysLetters(ctx, insert.Source)
		if err != nil {
			return nil, err
		} else if !plantree.IsSameScalar(source, insert.Source) {
			node = insert.WithSource(source)
		}
	}
	if node, err = widen.InNode(ctx, node); err != nil {
		return nil, err
	}
	return plantree.MapChildren(ctx, node, withTodaysLetters)
}

var callOfCase = regexp.MustCompile(`(?i)\b(` + strings.Join(caseFunctions, "|") + `)\(`)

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

func withOrdinaryCases(ctx *sql.Context, e sql.Expression) sql.Expression {
	if call, ok := e.(sql.FunctionExpression); ok {
		return underRule(ctx, call.FunctionName(), e.Children(), ordinaryCases)
	}
	return e
}

func underRule(ctx *sql.Context, name string, arguments []sql.Expression, rule caseRule) sql.Expression {
	formula := lowerCase
	if slices.Contains(strings.Fields(upperCase.Names), name) {
		formula = upperCase
	}
	formula.cases = rule
	return formula.callOf(ctx, name, arguments)
}

// ChangesTurkishCase recognises an UPPER or a LOWER whose letters a query and a definition disagree on.
func ChangesTurkishCase(ctx *sql.Context, e sql.Expression) bool {
	return ChangesCase(e) && HasTurkishCases(e.Children()[0].Type(ctx))
}

// ChangesCase recognises UPPER and LOWER.
func ChangesCase(e sql.Expression) bool { return isCallOf(e, caseFunctions...) }

var caseFunctions = []string{"upper", "ucase", "lower", "lcase"}

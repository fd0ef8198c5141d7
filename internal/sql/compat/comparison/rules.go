// Package comparison decides how two operands compare, whether by =, <, BETWEEN, IN, CASE or NULLIF. It restates each
// comparison with its conversions spelt out, so that the engine's filters, indexes, hashes and merges all give MySQL's answer.
//
// This file has every rule, and says when each applies. forms.go takes comparisons apart, and pairs.go their rows. Each
// other file knows some kinds of operand.
package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// A rule leaves alone the forms that it does not name.
var (
	// An ENUM or a SET is compared by its name with a text that is no member's.
	members = rule{equality: byPairs(nameBesideStrayText), list: seekMembersByName, cases: apart}

	// An ENUM or a SET is its number beside a float or a DECIMAL. In the other forms, kinds and constants see to that.
	fractions = rule{cases: numberCases, nullIf: numberNullIf}

	// A procedure's variable is a name or a number, by what stands beside it.
	variables = rule{
		equality: when(hasVariable, byPairs(variablePair)), order: when(hasVariable, byPairs(variablePair)),
		between: when(hasHeldMember, apart), list: when(hasHeldMember, apart), cases: when(hasHeldMember, apart),
		nullIf: byOperands(eitherWay(heldMemberBesideText)),
	}

	// A TIME is a text beside a text that is no time.
	noTimes = rule{
		equality: byOperands(timeBesideNoTime), order: byOperands(timeBesideNoTime),
		between: endsAtMidnight, list: seekTimeAmongTexts,
	}

	// Several values, with a text and a date or a time among them, are not taken pair by pair.
	textsAmongMoments = rule{between: betweenAsDates, list: seekTextAmongMoments, cases: momentsAsTexts}

	// Two values of different kinds, of which neither is constant, are converted to one.
	kinds = rule{
		equality: compareAsOneKind, order: orderAsOneKind, between: apart, list: when(hasVaryingItem, apart),
	}

	// A constant is read as the date or the time beside it. Only = and < refuse one that is no date.
	dates = rule{
		equality: equateDatesOrDocuments, order: byPairs(strictDatePair), between: byPairs(datePair),
		list: compareListAsDates, cases: compareCasesAsDates,
	}

	// A constant gets the type in which it is compared with a number, a YEAR or a BIT.
	constants = rule{
		equality: byPairs(fitPair), order: byPairs(fitPair), between: fitEnds, list: fitItems, cases: fitCases,
	}

	// BINARY beats a column's collation.
	binaries = rule{
		equality: castToBytes, order: castToBytes, between: castToBytes, list: castToBytes, engineList: castToBytes,
		like: castToBytes,
	}

	// Rows that have a document are compared value by value.
	documentRows = rule{equality: compareDocumentsAlone, order: compareDocumentsAlone}

	// A list is hashed so that it agrees with =.
	lists          = rule{list: exactList, engineList: exactList}
	listsOfColumns = rule{list: hashListOfColumn}

	// A DECIMAL rounds nothing.
	digits = rule{
		equality: compareAllDigits, order: compareAllDigits, between: compareAllDigits, list: compareAllDigits,
		cases: compareAllDigits,
	}

	// <=> and rows heed their collation.
	weights = rule{equality: weighRows, order: weighRows}

	// Texts are in MySQL's order, where that is not the order of their keys. No index can serve the result.
	texts = rule{
		equality: byPairs(orderedTexts), order: byPairs(orderedTexts), between: apart,
		list: when(seeksText, apart), engineList: when(seeksText, apart), cases: apart,
	}

	// What the engine still cannot compare is cast to what it can.
	engineTypes = rule{equality: equateAsEngineTypes, order: byOperands(asEngineTypes)}
)

// HexNumbers makes a number or a text of 0x41, by what stands beside it. It applies to every form, while a plan is built.
func HexNumbers() hook.Correction {
	return hook.Correction{Name: "hexnumbers", Syntax: markComparedHex, Functions: []sql.Function{
		sql.Function1{Name: hexMark, Fn: newHexMark}, sql.Function1{Name: hexComparison, Fn: settleHex},
	}}
}

// SpellsTime reports whether a comparison reads a TIME as a text, beside a text that depends on a column.
// MySQL reads only a constant, or an item of a list, as a time. It is asked while a plan's types are derived.
func SpellsTime(ctx *sql.Context, e, clock, text sql.Expression) bool {
	written := formOf(e)
	return (written == equality || written == order || written == like) && isTime(ctx, clock) && !plantree.ColumnsUsedBy(ctx, text).Empty()
}

// ToPlaces compares a float that has places with an exact number, or with another of its kind, to those places. It too applies
// while a plan's types are derived. The operands are the children of e.
func ToPlaces(ctx *sql.Context, e sql.Expression, operands []Placed, inCondition bool) (sql.Expression, transform.TreeIdentity, error) {
	if formOf(e) == noForm {
		return e, transform.SameTree, nil
	}
	p := placed{operands[0], operands[1], inCondition}
	return applyFirst(ctx, e, &rule{
		equality: p.round, order: p.round, between: p.roundOnlyValue, list: p.roundOnlyItem, subquery: p.roundResults,
		nullIf: p.roundNullIf,
	})
}

// BeforeIndexes spells out the conversions that decide whether an index may be searched, and for what.
func BeforeIndexes() hook.Correction {
	return hook.Correction{
		Name: "beforeindexes", PlansSimpleWrites: true,
		Plan: overNodes(inValues(members.apply), inValues(variables.apply), inStatements(fractions.apply),
			planKinds, planDates, inValues(constants.apply)),
		SimpleWritePlan: overNodes(inValues(members.apply), inStatements(fractions.apply), planDates, inValues(constants.apply)),
	}
}

// PlannedTexts settles the comparisons of texts that the optimizer would otherwise decide by itself. It follows the
// passes that make texts of other values.
func PlannedTexts() hook.Correction {
	return hook.Correction{
		Name: "plannedtexts", PlansSimpleWrites: true,
		Plan: overNodes(everywhere(binaries.apply), inConditions(texts.unless(leftToAnIndex))),
	}
}

// BeforeRunning settles the comparisons of a node that is about to run, and so has its indexes.
func BeforeRunning() hook.Correction {
	return hook.Correction{
		Name:       "beforerunning",
		Expression: firstOf(&members, &variables, &documentRows, &lists, &kinds, &digits, &weights),
		Syntax:     keepComparedDigits,
		Functions: []sql.Function{
			sql.Function1{Name: constantFunction, Fn: hideDecimal}, sql.Function2{Name: "nullif", Fn: newNullIf},
		},
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"applyHashIn": func(analyzer.RuleFunc) analyzer.RuleFunc { return hook.OverPlan(hashLists) },
		},
	}
}

// TextOrder ends what BeforeRunning began, once the texts of a table's definition have their collations.
func TextOrder() hook.Correction {
	return hook.Correction{Name: "textorder", Expression: firstOf(&texts, &engineTypes), Node: sortInTextOrder}
}

// InDefinitions lists the passes over a comparison in a check, a default or a formula, around two sets that give it its
// collations. Stored values and keys were computed by just these, so a rule that is added here changes what they mean.
func InDefinitions(ofLists transform.ExprFunc, ofResults ...transform.ExprFunc) []transform.ExprFunc {
	return slices.Concat(
		[]transform.ExprFunc{
			binaries.apply, inTurn(functions.ConvertOperands, functions.ReplaceNow, dates.apply), ofLists, constants.apply, lists.apply,
		},
		ofResults,
		[]transform.ExprFunc{weights.apply, texts.apply})
}

// ConvertTextsAndMoments spells out the conversions between texts and dates or times that only a query has.
func ConvertTextsAndMoments(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	return applyFirst(ctx, e, &noTimes, &textsAmongMoments)
}

// ConvertMembers spells out the conversions of an ENUM or a SET that only a query has. A definition has those beside constants.
func ConvertMembers(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	return fractions.unless(hasOnlyFixedFractions)(ctx, e)
}

// pairOfNullIf is asked for each row, since NULLIF returns its first operand as it was.
func pairOfNullIf(ctx *sql.Context, left, right sql.Expression) pair {
	for _, convert := range []pairRule{nameBesideStrayText, orderedTexts, fitPair, datePair} {
		if p := convert(ctx, left, right); p.changed() {
			return p
		}
	}
	return pair{}
}

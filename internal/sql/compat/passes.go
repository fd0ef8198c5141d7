package compat

import (
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/planning"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// passes lists all corrections. A statement passes the hooks in the order of the fields of hook.Correction, and at each
// hook the corrections in this order. An extension is one that another package gives to Install.
func passes(extension func(name string) hook.Correction) []hook.Correction {
	return []hook.Correction{
		// These see a statement as it was written. The uses of one WITH still share their nodes, and the first plan of
		// CREATE TABLE AS is still there.
		naming.BareVariables(),
		planning.RandomConditions(),
		planning.DrawnOnce(),
		functions.MemberOf(),
		syntax.TableOptions(),
		syntax.Unconsumed(),
		tabledef.CreateSelect(),
		naming.AliasCase(),
		naming.Namesakes(),
		planning.TableIDs(),

		// HAVING and positions are put in their places, where the later ones should see them.
		syntax.Bounds(),
		extension("conditions"),
		naming.HavingColumns(),
		naming.Positions(),

		// Types and collations are carried through the plan, and literals get their types.
		typing.FloatPlaces(),
		typing.Derivation(),
		typing.MemberTexts(),
		typing.ProcedureVariables(),
		syntax.AlterView(),
		typing.PlannedKinds(),
		syntax.DoStatement(),
		syntax.ExistsOperand(),
		syntax.IndexHints(),
		syntax.Synonyms(),
		syntax.AddedList(),
		typing.BitLiterals(),
		functions.DateArithmetic(),
		functions.DateCasts(),
		typing.DocumentBounds(),
		typing.DateComparison(),
		typing.ExpressionIndexes(),
		typing.FittedConstants(),
		typing.FloatResults(),
		typing.HexNumbers(),
		functions.JSONFunctions(),
		syntax.TableSyntax(),
		syntax.WriteSyntax(),

		// Most corrections rely on no other. A new one goes here, by its name, unless it does.
		tabledef.AddCounter(),
		tabledef.AddedCheck(),
		functions.AggregateTypes(),
		tabledef.TangledClauses(),
		syntax.AnyValue(),
		typing.BinaryOperands(),
		tabledef.ByteDefaults(),
		typing.ChosenFloats(),
		functions.CountNull(),
		tabledef.CreateSelectOrder(),
		functions.DateFormats(),
		functions.DateParts(),
		syntax.DefinedAggregates(),
		show.Diagnostics(),
		syntax.DropTemporary(),
		extension("dropunwritable"),
		syntax.FlushLocal(),
		planning.FullGrouping(),
		extension("fulltext"),
		functions.Greatest(),
		tabledef.HiddenChecks(),
		planning.IndexOrder(),
		planning.JoinRows(),
		execution.JSONTable(),
		typing.JSONType(),
		planning.LargeLimits(),
		functions.LastInsertID(),
		functions.LoadedVariables(),
		syntax.Locking(),
		naming.LongUnions(),
		syntax.Members(),
		tabledef.NameCase(),
		functions.Neighbours(),
		typing.NullIf(),
		tabledef.NumberAttributes(),
		functions.NumberFunctions(),
		typing.OuterJoinNulls(),
		naming.ParentDatabase(),
		planning.Planner(),
		syntax.QuerySyntax(),
		functions.RareFunctions(),
		execution.RowCounts(),
		execution.SearchKeys(),
		functions.SeededRandom(),
		planning.SelectLimit(),
		syntax.SetOpLimit(),
		show.Columns(),
		show.Create(),
		show.Filters(),
		show.IndexParts(),
		show.Descending(),
		show.Programs(),
		show.Routine(),
		planning.Simplify(),
		execution.SortedAlias(),
		functions.Spatial(),
		syntax.Spellings(),
		extension("statement"),
		tabledef.StoredText(),
		planning.SubqueryAggregate(),
		planning.SubquerySyntax(),
		tabledef.TableExpressions(),
		tabledef.TextSize(),
		functions.TimeZone(),
		syntax.TransactionSyntax(),
		syntax.TwoPrimaryKeys(),
		functions.Unchecked(),
		typing.ValuesTable(),
		functions.Variance(),
		show.ViewStatus(),
		show.ViewText(),
		extension("virtual"),
		typing.WholeConditions(),
		tabledef.WholeTime(),
		functions.WindowAggregates(),
		syntax.WindowArguments(),
		naming.WithNames(),
		execution.Writes(),

		// How two operands compare: lists, then kinds, digits, collations and the order of texts. Each relies on those
		// before it.
		typing.DocumentRows(),
		typing.InList(),
		functions.LetterCases(),
		typing.Kinds(),
		typing.DecimalDigits(),
		tabledef.Definitions(),
		typing.WeighedRows(),
		tabledef.StoredCollations(),
		functions.RoundedParameters(),
		typing.TextOrder(),

		// Operators and casts become calls, late, so that the others have seen them as they were written.
		functions.AlikeCalls(),
		functions.Arithmetic(),
		functions.Casts(),
		functions.Choices(),
		execution.GroupConcat(),
		typing.NumberPairs(),
		typing.OperandKinds(),
		functions.Regexps(),
		functions.TextFunctions(),

		// "tables" changes no answer, and so must see the nodes as they will run.
		extension("tables"),
		tabledef.TextLength(),

		// These gather rows, or need the expressions in their last form.
		functions.AverageDigits(),
		execution.Distinct(),
		execution.GroupBy(),
		functions.Like(),
		typing.MemberNames(),
		execution.Sorts(),
		execution.Window(),

		// Subqueries are cut off once the types of the outer query have been carried into them.
		planning.Subquery(),
		typing.UserVariables(),

		// The search of a write follows all corrections of its conditions, as the engine's rules do.
		planning.WriteSearch(),
	}
}

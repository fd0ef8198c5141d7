package compat

import (
	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/planning"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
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
		naming.Namesakes(),
		planning.TableIDs(),

		// HAVING and positions are put in their places, where the later ones should see them.
		syntax.Bounds(),
		extension("conditions"),
		naming.HavingColumns(),
		naming.Positions(),

		// Every expression gets its type, and then comparisons get their conversions.
		derive.Derivation(),
		syntax.AlterView(),
		syntax.DoStatement(),
		syntax.ExistsOperand(),
		syntax.IndexHints(),
		syntax.Synonyms(),
		syntax.AddedList(),
		functions.BitLiterals(),
		functions.DateArithmetic(),
		functions.DateCasts(),
		comparison.BeforeIndexes(),
		planning.ExpressionIndexes(),
		comparison.PlannedTexts(),
		comparison.HexNumbers(),
		functions.JSONFunctions(),
		syntax.TableSyntax(),
		syntax.WriteSyntax(),

		// Most corrections rely on no other. A new one goes here, by its name, unless it does.
		tabledef.AddCounter(),
		tabledef.AddedCheck(),
		functions.AggregateTypes(),
		tabledef.TangledClauses(),
		syntax.AnyValue(),
		functions.CountNull(),
		tabledef.CreateSelectOrder(),
		functions.DateFormats(),
		functions.DateParts(),
		syntax.DefinedAggregates(),
		syntax.DropTemporary(),
		extension("dropunwritable"),
		syntax.FlushLocal(),
		planning.FullGrouping(),
		extension("fulltext"),
		functions.Greatest(),
		tabledef.HiddenChecks(),
		syntax.IDKey(),
		planning.IndexOrder(),
		planning.JoinRows(),
		execution.JSONTable(),
		planning.LargeLimits(),
		functions.LastInsertID(),
		syntax.Locking(),
		naming.LongUnions(),
		syntax.Members(),
		tabledef.NameCase(),
		functions.Neighbours(),
		tabledef.NumberAttributes(),
		functions.NumberFunctions(),
		naming.ParentDatabase(),
		planning.Planner(),
		syntax.QuerySyntax(),
		execution.RandomOrder(),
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
		show.Programs(),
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
		execution.TopRow(),
		syntax.TransactionSyntax(),
		syntax.TwoPrimaryKeys(),
		functions.Unchecked(),
		functions.Variance(),
		show.ViewStatus(),
		show.ViewText(),
		extension("virtual"),
		tabledef.WholeTime(),
		syntax.WindowArguments(),
		naming.WithNames(),
		execution.Writes(),

		// The comparisons that are about to run. Their rules, and the order of those, are in comparison/rules.go.
		functions.TurkishCases(),
		comparison.BeforeRunning(),
		tabledef.Definitions(),
		tabledef.StoredCollations(),
		functions.Parameters(),
		comparison.TextOrder(),

		// Operators and casts become calls, late, so that the others have seen them as they were written.
		functions.AlikeCalls(),
		functions.Arithmetic(),
		functions.Casts(),
		functions.Choices(),
		execution.GroupConcat(),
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
		functions.MemberNames(),
		execution.StoppableSort(),
		execution.Window(),

		// Subqueries are cut off once the types of the outer query have been carried into them.
		planning.Subquery(),

		// The search of a write follows all corrections of its conditions, as the engine's rules do.
		planning.WriteSearch(),
	}
}

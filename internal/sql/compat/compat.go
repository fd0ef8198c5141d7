// Package compat corrects what go-mysql-server, called the engine here, answers differently from MySQL.
//
// Each fault has one file, which declares a hook.Correction, one line in passes.go, and one test in this package, which
// fails once the engine no longer needs it (see package compattest). A correction either gives MySQL's answer or
// refuses the statement. It never takes the text of a statement for its meaning, and never reads the engine's private
// fields.
//
// A correction lives in the package of the stage that it is mostly about, and may use the hooks of others too. Each
// package imports only those before it here:
//
//	lex        tokens, and patterns of them
//	hook       what a correction is, and how it is applied
//	syntax     the parser, and what it lacks or misreads
//	plantree   walks over plans, and the nodes that several stages make
//	scalar     single values: their types, and how they are cast, ordered and hashed
//	naming     which column, table or variable a name means
//	functions  functions and operators
//	parameters the values of prepared statements, and the types that their places give them
//	derive     the collation of every text, and the types of computed columns
//	typing     how operands of different types compare, and the types of set operations
//	execution  grouping, sorting, windows and the rows of writes
//	planning   joins, searches of indexes and subqueries
//	tabledef   CREATE TABLE and ALTER TABLE
//	show       SHOW, and the texts of views
package compat

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Install makes the corrections take effect, and changes the engine's globals. A process calls it once, before its first
// engine. The extensions are how other packages use the hooks, for what only they know of their tables. Each has its
// place in passes.go.
func Install(extensions ...hook.Correction) {
	unplaced := slices.Clone(extensions)
	ordered := passes(func(name string) (found hook.Correction) {
		if i := slices.IndexFunc(unplaced, func(c hook.Correction) bool { return c.Name == name }); i >= 0 {
			found = unplaced[i]
			unplaced = slices.Delete(unplaced, i, i+1)
		}
		return found
	})
	if len(unplaced) > 0 {
		panic(fmt.Sprintf("the extension %q has no place in the list of passes", unplaced[0].Name))
	}
	hook.Install(ordered)
}

// NewAnalyzer builds an analyzer that applies the corrections. Those of syntax go around the parser of overrides.
// The executor's priority builder must call hook.Build.
func NewAnalyzer(builder *analyzer.Builder, overrides sql.EngineOverrides) *analyzer.Analyzer {
	overrides.Builder.Parser = syntax.NewParser(sql.GetParser(overrides))
	overrides.SchemaFormatter = show.TableFormatter{SchemaFormatter: sql.GetSchemaFormatter(overrides)}
	return hook.BuildAnalyzer(builder.AddOverrides(overrides))
}

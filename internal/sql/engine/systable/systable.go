// Package systable has the read-only tables that are computed from refs and history: those with fixed names such as
// dolt_log, those of a user's table such as dolt_diff_T, and the table functions.
package systable

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Host is the session whose statement reads a table.
type Host interface {
	// Tx is the statement's transaction.
	Tx() *vcs.Tx
	// Locate gives the database and revision that a name means in the session.
	Locate(database string) vcs.Name
	Analyzer() *analyzer.Analyzer
	// Gathers says that the statement begins to hold rows in memory.
	Gathers()
	// CloseLater has rows closed at the end of the statement, unless Closed is called for them first.
	CloseLater(rows sql.RowIter)
	Closed(rows sql.RowIter)
}

// IsFixedName reports whether every database has a system table of this name.
func IsFixedName(name string) bool { return findSystemTable(name) != nil }

// Find returns nil if there is no such table. The database is named as the statement names it.
func Find(ctx *sql.Context, host Host, database string, checkout *vcs.Checkout, name string) (sql.Table, error) {
	if system := findSystemTable(name); system != nil {
		return system.bind(host, database, checkout), nil
	}
	history, err := findHistoryTable(ctx, host, checkout, name)
	if history == nil || err != nil {
		return nil, err
	}
	return history.called(host, database, name), nil
}

// FindFunction finds a table function.
func FindFunction(host Host, name string) (_ sql.TableFunction, found bool) {
	name = strings.ToLower(name)
	return tableFunction{host: host, name: name}, tableFunctions[name] != nil
}

// MergeBase finds the best common ancestor of two revisions, which are named as in a table function.
func MergeBase(ctx *sql.Context, host Host, database, a, b string) (*commit.Commit, error) {
	return (&call{ctx: ctx, host: host, at: host.Locate(database)}).mergeBase(a, b)
}

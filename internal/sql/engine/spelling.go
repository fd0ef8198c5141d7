package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// spelling restores the letter case of a branch's name. Branches are case-sensitive, and for some kinds of statement
// go-mysql-server lowers the name of the database. Each of those names only one, so nothing can be confused.
func (st *statementState) spelling(name, currentDatabase string) string {
	if !strings.Contains(name, "/") {
		return name
	}
	written, lowered := loweredDatabase(st.meant.AST)
	written = cmp.Or(written, currentDatabase)
	if lowered && strings.ToLower(written) == name {
		return written
	}
	return name
}

// loweredDatabase gives the database of a statement for which go-mysql-server lowers it; empty means the current one.
func loweredDatabase(ast sqlparser.Statement) (name string, lowered bool) {
	switch ast := ast.(type) {
	case *sqlparser.Load:
		return ast.Table.DbQualifier.String(), true
	case *sqlparser.AlterTable:
		return ast.Table.DbQualifier.String(), true
	case *sqlparser.Analyze:
		return ast.Tables[0].DbQualifier.String(), len(ast.Tables) == 1
	case *sqlparser.Use:
		return ast.DBName.String(), true
	case *sqlparser.DBDDL:
		return ast.DBName, true
	case *sqlparser.Show:
		if ast.ShowTablesOpt != nil && ast.ShowTablesOpt.DbName != "" {
			return ast.ShowTablesOpt.DbName, true
		}
		return cmp.Or(ast.Database, ast.Table.DbQualifier.String()), true
	}
	return "", false
}

// tableSpelling restores the İ in the name of a table, which the engine lowers to the i that another's name may have.
func (st *statementState) tableSpelling(name string) string {
	if st.meant.AST == nil || !strings.Contains(st.meant.Text, "İ") {
		return name
	}
	var spellings []string
	note := func(table sqlparser.TableName) {
		if strings.ToLower(table.Name.String()) == name {
			spellings = append(spellings, table.Name.String())
		}
	}
	switch ast := st.meant.AST.(type) {
	case *sqlparser.DDL:
		for _, table := range append(sqlparser.TableNames{ast.Table}, ast.FromTables...) {
			note(table)
		}
	case *sqlparser.AlterTable:
		note(ast.Table)
	case *sqlparser.Insert:
		note(ast.Table)
	case *sqlparser.Load:
		note(ast.Table)
	case *sqlparser.Show:
		note(ast.Table)
	}
	syntax.EachSyntaxNode(st.meant.AST, note)
	if spellings = slices.CompactFunc(spellings, strings.EqualFold); len(spellings) == 1 {
		return spellings[0]
	}
	return name
}

// searchesRows picks the statements for which the engine chooses indexes.
func (st *statementState) searchesRows() bool {
	switch ast := st.meant.AST.(type) {
	case *sqlparser.Show, *sqlparser.AlterTable:
		return false
	case *sqlparser.DDL:
		return ast.OptSelect != nil || ast.ViewSpec != nil
	}
	return true
}

// noteDatabase records a revision that the statement uses, for shownSpelling.
func (st *statementState) noteDatabase(name string) {
	if strings.Contains(name, "/") && !slices.Contains(st.revisions, name) {
		st.revisions = append(st.revisions, name)
	}
}

// shownSpelling restores the letter case of the database in the description of a result's column.
func (st *statementState) shownSpelling(name string) string {
	i := slices.IndexFunc(st.revisions, func(used string) bool { return reflog.SameName(used, name) })
	if i < 0 || slices.Contains(st.revisions, name) {
		return name
	}
	return st.revisions[i]
}

package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The statements around every transaction have nothing to plan, and on cold caches finding that out took longer than a write.

// parseBoundary knows the usual spellings by heart. It gives nil for any other text.
func parseBoundary(text string) sqlparser.Statement {
	switch {
	case strings.EqualFold(text, "begin"), strings.EqualFold(text, "start transaction"):
		return &sqlparser.Begin{}
	case strings.EqualFold(text, "commit"):
		return &sqlparser.Commit{}
	case strings.EqualFold(text, "rollback"):
		return &sqlparser.Rollback{}
	}
	return nil
}

// runUnplanned does what a statement's plan would, and reports whether it could. It leaves any error to the planner.
func (s executor) runUnplanned(ctx *sql.Context, ast sqlparser.Statement) bool {
	if s.plansEveryWrite {
		return false
	}
	switch ast := ast.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback: // which crossBoundary has seen to
	case *sqlparser.Use:
		name := ast.DBName.String()
		if name == "" || strings.EqualFold(name, sql.InformationSchemaDatabaseName) {
			return false
		}
		db, err := provider{}.Database(ctx, name)
		if err != nil || s.UseDatabase(ctx, db) != nil {
			return false
		}
		s.SetCurrentDatabase(db.Name())
	default:
		return false
	}
	s.ClearWarnings()
	last := s.GetLastQueryInfo()
	last.RowCount.Store(-1)
	last.FoundRows.Store(0)
	return true
}

package engine

import (
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/literals"
)

// abridgement is what a Statement has besides its syntax tree, if that has only the first row of an INSERT.
type abridgement struct {
	rows *literals.Rows
	// mode is the one in which the statement was written.
	mode sqlMode
}

// parseAbridged reports false for anything but an INSERT that lists rows of constants.
func (s *Session) parseAbridged(text string, multi bool) (_ Statement, rest string, ok bool) {
	mode := s.settings.mode
	split, ok := literals.Scan(text, mode.parser.AnsiQuotes)
	if !ok {
		return Statement{}, "", false
	}
	statement, rest, err := s.parseWhole(split.Head+split.Tail, multi, mode)
	insert, isInsert := statement.AST.(*sqlparser.Insert)
	if err != nil || !isInsert || insert.Returning != nil || insert.With != nil {
		return Statement{}, "", false
	}
	values, isList := insert.Rows.(*sqlparser.AliasedValues)
	// The parser may have restated the text. A parameter after the rows would have got the wrong number.
	tail, isAsWritten := strings.CutPrefix(statement.Text, strings.TrimLeft(split.Head, " \t\r\n"))
	if !isList || len(values.Values) != 1 || !isAsWritten || !strings.HasPrefix(split.Tail, tail) ||
		strings.Contains(tail, "?") || !canDoWithoutText(insert.OnDup) {
		return Statement{}, "", false
	}
	statement.Text = strings.TrimSpace(text[:len(text)-len(split.Tail)+len(tail)])
	statement.abridged = &abridgement{split.Rows, mode}
	return statement, rest, true
}

// canDoWithoutText is false for a subquery, of which the planner takes the text by its offsets.
func canDoWithoutText(assignments sqlparser.OnDup) bool {
	found := false
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		_, isSubquery := node.(*sqlparser.Subquery)
		found = found || isSubquery
		return !found, nil
	}, assignments)
	return !found
}

// unabridged returns the statement with all its rows in the syntax tree.
func (s *Session) unabridged(statement Statement) (whole Statement, err error) {
	if statement.abridged == nil {
		return statement, nil
	}
	defer s.contain(&err)
	whole, _, err = s.parseWhole(statement.Text, false, statement.abridged.mode)
	return whole, err
}

// runAbridged plans the first row of an INSERT, and leaves the others for the table to take.
func (s executor) runAbridged(
	ctx *sql.Context, statement Statement, bindings Bindings,
) (sql.Schema, sql.RowIter, error) {
	var first Bindings
	s.current.literals, first = statement.abridged.rows.Bind(ctx, s.engine.gms.Analyzer.Catalog, bindings)
	schema, rows, err := s.query(ctx, statement, first)
	if untaken := s.TakeLiterals(); untaken != nil && err == nil {
		err = errors.Join(literals.ErrDeclined, rows.Close(ctx))
	}
	if !errors.Is(err, literals.ErrDeclined) {
		return schema, rows, err
	}
	if statement, err = s.unabridged(statement); err != nil {
		return nil, nil, err
	}
	if len(bindings) > 0 {
		s.PrepareQuery(statement.Text, statement.AST) // where the engine looks for a tree that has parameters
	}
	s.ClearWarnings()
	return s.query(ctx, statement, bindings)
}

// TakeLiterals implements literals.Session.
func (s *Session) TakeLiterals() *literals.Insert {
	taken := s.current.literals
	s.current.literals = nil
	return taken
}

// NoteEncodedAhead implements table.Importer.
func (s *Session) NoteEncodedAhead(rows uint64) { s.current.encodedAhead = rows }

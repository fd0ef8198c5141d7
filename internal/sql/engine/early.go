package engine

import (
	"errors"
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// A voter must hear from a majority before it knows that its view is the latest. A write that is a transaction of its
// own is planned and run meanwhile. In the rare case that its view was behind it runs again, as it would after a clash.
//
// The commit itself may be what shows that. Between distant voters a client's transaction relies on this too, for as long as it
// only writes: all that it learns until then is how many rows it would change, and it cannot commit if the view was behind.

// mayRunEarly picks the statements that leave no trace until they submit a change or give a result.
func mayRunEarly(ast sqlparser.Statement, scope repo.EarlyScope) bool {
	return isRowWrite(ast) || scope == repo.ForStatement && (isCallOf(ast, "dolt_branch") || isCallOf(ast, "dolt_merge"))
}

func isRowWrite(ast sqlparser.Statement) bool {
	switch ast.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
		return true
	}
	return false
}

func isCallOf(ast sqlparser.Statement, procedure string) bool {
	call, isCall := ast.(*sqlparser.Call)
	return isCall && strings.EqualFold(call.ProcName.Name.String(), procedure)
}

// confirmUnlessWriting comes before each statement. A transaction that began on an early view goes on unconfirmed only to write
// more rows at that position, or to end. One that was behind takes a new view, if its client has been shown nothing.
func (s *Session) confirmUnlessWriting(ctx *sql.Context) error {
	ast := s.current.meant.AST
	_, commits := ast.(*sqlparser.Commit)
	if _, rollsBack := ast.(*sqlparser.Rollback); rollsBack || commits && !s.tx.unread || isCallOf(ast, "dolt_commit") {
		return nil
	}
	s.current.unconfirmed = s.tx.IsUnconfirmed() && isRowWrite(ast) && !s.followsCommits() && !s.current.previews
	if s.current.unconfirmed {
		return nil
	}
	err := s.tx.ConfirmEarly(ctx)
	if errors.Is(err, vcs.ErrBehind) && s.tx.unread {
		s.tx.ForgetEarly()
		return nil
	}
	return err
}

// executeEarly is execute, without the wait for a majority if the statement can do without it.
func (s executor) executeEarly(
	ctx *sql.Context, statement Statement, bindings Bindings, consume Consumer,
) (sql.Schema, *[]sql.Row, error) {
	scope := repo.ForStatement
	if s.spansStatements() {
		scope = repo.ForTransaction
	}
	runs := &s.current.runs
	isFirst := s.locks == nil && runs.cause != behindInRun && mayRunEarly(s.current.meant.AST, scope) &&
		s.tx.ReadEarly(ctx, scope)
	if !isFirst && !s.current.unconfirmed {
		return s.execute(ctx, statement, bindings, consume)
	}
	// A result may be worked out only as it is read, so all of it is read before any is given.
	var schema sql.Schema
	var streamed []sql.Row
	held := func(ctx *sql.Context, of sql.Schema, rows sql.RowIter) error {
		for schema = of; ; {
			row, err := rows.Next(ctx)
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			streamed = append(streamed, row)
		}
	}
	of, rows, err := s.execute(ctx, statement, bindings, held)
	if rows == nil {
		of, rows = schema, &streamed
	}
	if s.current.wrote != "" || mayHaveWritten(err) { // which it did only on a confirmed view
		return of, rows, err
	}
	showsNoData := s.endsWithStatement() || types.IsOkResultSchema(of) // until the commit, that is
	if err == nil && s.current.failure == nil && showsNoData && s.tx.IsUnconfirmed() && !s.tx.Finished() && s.tx.Edited() != nil {
		return of, rows, nil
	}
	refusal := s.tx.ConfirmEarly(ctx)
	if refusal == nil {
		return of, rows, err
	}
	if isFirst {
		if s.tx.ForgetEarly(); errors.Is(refusal, vcs.ErrBehind) {
			runs.due = behindInRun
		}
	}
	return nil, nil, refusal
}

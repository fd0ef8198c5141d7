package engine

import (
	"errors"
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A voter must hear from a majority before it knows that its view is the latest. A write that is a transaction of its
// own is planned and run meanwhile. In the rare case that its view was behind it runs again, as it would after a clash.

// mayRunEarly picks the statements that leave no trace until they submit a change or give a result.
func mayRunEarly(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete:
		return true
	case *sqlparser.Call:
		return strings.EqualFold(ast.ProcName.Name.String(), "dolt_branch")
	}
	return false
}

// executeEarly is execute, without the wait for a majority if the statement can do without it.
func (s executor) executeEarly(
	ctx *sql.Context, statement Statement, bindings Bindings, consume Consumer,
) (sql.Schema, *[]sql.Row, error) {
	if s.spansStatements() || s.locks != nil || !mayRunEarly(s.current.meant.AST) {
		return s.execute(ctx, statement, bindings, consume)
	}
	early := s.tx.ReadEarly()
	if early == nil {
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
	latest, refusal := early.Confirm(ctx)
	if refusal != nil {
		return nil, nil, refusal
	}
	if latest {
		return of, rows, err
	}
	s.tx.ForgetEarly()
	s.forgetRun()
	return s.execute(ctx, statement, bindings, consume)
}

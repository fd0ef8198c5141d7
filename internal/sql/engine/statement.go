package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// Bindings are the values of a prepared statement's parameters, named v1, v2 and so on.
type Bindings = map[string]sqlparser.Expr

// Consumer takes a statement's result. It need not read every row, and does not close rows.
type Consumer func(ctx *sql.Context, schema sql.Schema, rows sql.RowIter) error

// Query runs a statement. A statement that fails changes nothing. If it writes and so ends a transaction, its result
// reaches consume only after the commit; other results are streamed.
func (s *Session) Query(ctx context.Context, statement Statement, bindings Bindings, consume Consumer) error {
	return s.inTransaction(ctx, statement, func(ctx *sql.Context) error {
		if prepare, ok := statement.AST.(*sqlparser.Prepare); ok {
			return executor{s}.prepare(ctx, statement, prepare, consume)
		}
		if err := s.settings.guards.check(s.current.meant.AST); err != nil {
			return err
		}
		if err := (boundaries{s}).crossBoundary(ctx, s.current.meant); err != nil {
			return err
		}
		for {
			if err := (admission{s}).admit(ctx, s.current.meant.AST); err != nil {
				return err
			}
			schema, rows, err := executor{s}.executeEarly(ctx, statement, bindings, consume)
			if rows == nil {
				return err
			}
			alone := s.endsWithStatement() && isRepeatable(s.current.meant.AST)
			var clash *table.ClashError
			if alone && s.tx.Finished() && errors.As(err, &clash) {
				// The clash is not the client's to handle, so it is told what prevented the second run.
				if err := s.tx.Reopen(ctx); err != nil {
					return err
				}
				continue
			}
			if err != nil {
				return err
			}
			return consume(ctx, schema, sql.RowsToRowIter(*rows...))
		}
	})
}

// isRepeatable picks the statements that may be run again after a clash, when they are the whole transaction.
// Nothing of the first run has reached the client or the log.
func isRepeatable(ast sqlparser.Statement) bool {
	switch ast.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.DDL, *sqlparser.AlterTable:
		return true
	}
	return false
}

// executor is the part of a session that has the engine plan and run a statement, inside its transaction.
type executor struct{ *Session }

// executeAndCommit is execute, and then the commit that is due before the result is given.
func (s executor) executeAndCommit(
	ctx *sql.Context, statement Statement, bindings Bindings, consume Consumer,
) (sql.Schema, *[]sql.Row, error) {
	schema, rows, err := s.execute(ctx, statement, bindings, consume)
	if err == nil && rows != nil {
		err = s.commitIfDue(ctx)
	}
	return schema, rows, err
}

// execute returns the rows of a result that must wait for the commit, and nil for one that it has streamed.
func (s executor) execute(
	ctx *sql.Context, statement Statement, bindings Bindings, consume Consumer,
) (_ sql.Schema, _ *[]sql.Row, err error) {
	if err := s.current.share.Claim(int64(len(statement.Text))); err != nil {
		return nil, nil, err
	}
	if grants, ok := statement.AST.(*sqlparser.ShowGrants); ok {
		return nil, nil, s.showGrants(ctx, grants, consume)
	}
	s.lookups.count(ctx)
	defer s.tx.ProtectReads(s.readMode())()
	if len(bindings) > 0 {
		s.PrepareQuery(statement.Text, statement.AST)
		defer s.UnprepareQuery(statement.Text)
	}
	schema, iter, err := s.run(ctx, statement, bindings)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = cmp.Or(err, iter.Close(ctx)) }()
	if s.current.namesTable && hasRows(schema) && !s.current.isShow() {
		s.tx.NoteQuery()
	}
	if hasRows(schema) && !isRepeatable(s.current.meant.AST) {
		return nil, nil, consume(ctx, schema, s.settings.guards.limitRows(s.Statement(), iter))
	}
	var rows []sql.Row
	for {
		row, err := iter.Next(ctx)
		if errors.Is(err, io.EOF) {
			return schema, &rows, cmp.Or(s.current.failure, compat.StrictFailure(ctx, s.current.meant.AST),
				s.tx.CheckOneBranch())
		}
		if err != nil {
			return nil, nil, err
		}
		rows = append(rows, row)
	}
}

func hasRows(schema sql.Schema) bool { return len(schema) > 0 && !types.IsOkResultSchema(schema) }

// inTransaction runs body as one statement, with a context that KILL and the transaction's age can end.
func (s *Session) inTransaction(ctx context.Context, statement Statement, body func(*sql.Context) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.enter(statement); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, s.tx.deadline)
	defer cancel()
	ctx, cancelTimer := s.settings.guards.limitTime(ctx, s.Statement())
	defer cancelTimer()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s.current.share = s.engine.memory.Start(stop)
	defer s.current.share.End()
	s.activity.begin(statement.Text, s.GetCurrentDatabase(), cancel)
	defer func() { s.activity.begin("", s.GetCurrentDatabase(), nil) }()
	err := s.settle(s.Context(ctx), body)
	if err != nil && errors.Is(context.Cause(ctx), limits.ErrMemory) && !mayHaveWritten(err) {
		return limits.ErrMemory
	}
	return err
}

// enter checks the user's rights, and makes sure that there is a transaction.
func (s *Session) enter(statement Statement) error {
	s.current = statementState{rights: s.client.Rights(), text: statement.Text, meant: s.prepared.meant(statement)}
	s.times.StartStatement()
	if err := s.checkRights(); err != nil {
		s.endTransaction()
		return err
	}
	if s.expired {
		s.expired = false
		if _, rollback := statement.AST.(*sqlparser.Rollback); !rollback {
			return s.engine.tooOld()
		}
	}
	if s.tx == nil {
		s.begin()
		return nil
	}
	return s.checkStaleness(statement)
}

// settle runs body, and then commits, undoes or keeps what it did.
func (s *Session) settle(ctx *sql.Context, body func(*sql.Context) error) error {
	err := s.isolate(ctx)
	tx, before := s.tx, s.tx.Savepoint()
	if err == nil {
		err = s.complete(ctx, body)
	}
	if err != nil && s.current.wrote != "" {
		// Only the text is kept, as any cause would tell the client that nothing happened.
		err = fmt.Errorf("%s, but %w: %s", s.current.wrote, errAfterWrite, err.Error())
	}
	if errors.Is(err, fastpath.ErrDeclined) {
		return err
	}
	for rows := range s.current.iterators {
		_ = rows.Close(ctx)
	}
	if s.tx.Unproven() {
		const message = "this node is serving without proof that it is current, so the answer may be of any age"
		s.BaseSession.Warn(&sql.Warning{Level: "Warning", Code: erTemporary, Message: message})
	}
	s.current.text = ""
	timedOut := err != nil && errors.Is(context.Cause(ctx), errExecutionTime)
	if timedOut {
		err = errExecutionTime
	}
	switch {
	case err != nil && !timedOut && errors.Is(ctx.Err(), context.DeadlineExceeded) && !mayHaveWritten(err):
		s.endTransaction()
		return s.engine.tooOld()
	case s.tx.Finished() || s.endsWithStatement() || s.current.incidental || errors.Is(err, errPanic):
		s.endTransaction()
	default:
		if err != nil && s.tx == tx {
			tx.Rollback(before)
		}
		s.keepTransaction()
	}
	return err
}

// complete runs body, and the commit that may follow it.
func (s *Session) complete(ctx *sql.Context, body func(*sql.Context) error) (err error) {
	defer s.contain(&err)
	if err = body(ctx); mayHaveWritten(err) {
		return err
	}
	if err = cmp.Or(s.tx.EndReads(ctx), s.current.failure, err); err != nil {
		return err
	}
	return s.commitIfDue(ctx)
}

// commitIfDue finishes the transaction if the statement ends it.
func (s *Session) commitIfDue(ctx *sql.Context) error {
	if s.tx.Finished() || !s.endsWithStatement() {
		return nil
	}
	if s.tx.Edited() == nil && (!s.spansStatements() || !s.tx.HoldsLocks()) {
		s.tx.Finish()
		return nil
	}
	_, err := s.tx.Commit(ctx, vcs.CommitOptions{Meta: s.client.meta(vcs.DefaultMessage)})
	return err
}

// contain turns a panic into the error of one statement.
func (s *Session) contain(err *error) {
	if cause := recover(); cause != nil {
		s.engine.config.Logger.Error("a SQL statement panicked", "cause", cause, "user", s.client.User, "stack",
			string(debug.Stack()))
		*err = fmt.Errorf("%w: %v", errPanic, cause)
	}
}

// statementState lasts for one statement.
type statementState struct {
	rights *access.Rights
	text   string
	// meant is the statement, or for EXECUTE the prepared one. It is empty on the fast path.
	meant Statement
	// revisions are the names of the form `database/revision` that the statement uses.
	revisions []string
	// params are set only for a fast lookup.
	params Params
	// share is nil for a fast lookup.
	share *limits.Share
	// mayList marks a statement that needs the list of databases, and prefetchedDatabases one that has had it.
	mayList, prefetchedDatabases bool
	views                        int
	// namesTable marks a statement for which the planner has found a stored table.
	namesTable bool
	// viewHome is the database, or the revision, of the view whose text the planner is about to parse.
	viewHome string
	// commit ends the transaction with the statement, whatever @@autocommit says.
	commit bool
	// callDatabase is the database named in CALL db.procedure().
	callDatabase string
	// procedureParams are those of the stored procedure that the statement calls, by their lower-case names.
	procedureParams map[string]*sql.StoredProcParam
	// incidental marks a statement that looks at data without beginning a transaction, such as USE.
	incidental bool
	// setChecked marks a SET whose values runSet has checked.
	setChecked bool
	// firstRead marks the statement that ended transaction.unread.
	firstRead bool
	// literals are the rows of an abridged INSERT, until its table takes them.
	literals *literals.Insert
	// encodedAhead counts the rows of an import that took the quickest way.
	encodedAhead uint64
	// wrote tells the client what is confirmed already, should the statement fail afterwards.
	wrote string
	// failure is an error that an interface of go-mysql-server had no way to return.
	failure   error
	iterators map[sql.RowIter]bool
}

// closeLater is for an iterator that must not outlive the statement: go-mysql-server does not close all of them after
// an error. It may be closed twice.
func (st *statementState) closeLater(rows sql.RowIter) {
	if st.iterators == nil {
		st.iterators = make(map[sql.RowIter]bool)
	}
	st.iterators[rows] = true
}

func (st *statementState) failLater(err error) { st.failure = cmp.Or(st.failure, err) }

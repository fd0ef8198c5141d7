package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// maxRuns bounds how often one statement is run. From the second run on it has the turn, and so clashes again only
// if it has lost that. Its transaction gives up sooner if such runs keep others waiting for long.
const maxRuns = 64

// maxGamble is how long a statement is run again and again if its turn, for which other writers wait, prevents no clash.
const maxGamble = 500 * time.Millisecond

// rerunReason says why a statement runs again. Whatever it is, the run before has written nothing and shown no data.
type rerunReason uint8

const (
	noRerun rerunReason = iota
	// viewTooOld: the node has since reached the time of an AS OF, or filled in its log.
	viewTooOld
	// behindInRun: the statement's own early view proved behind before any commit. The next run waits for a majority.
	behindInRun
	// behindAtCommit: the commit showed that. The next run may be early too.
	behindAtCommit
	// clashed: another write came first. The next run has the turn.
	clashed
)

// runs are those of one statement. Nothing else runs all of a statement again.
type runs struct {
	s *Session
	// before is what the statement found in its session.
	before traces
	// cause is the reason for the present run, and due the one that it has found for another.
	cause, due rerunReason
	// followsRefusal is set from a refused commit on. A run may then rest on a commit that has yet to land, so even its
	// error must be vouched for.
	followsRefusal bool
	// mayTakeNewView holds until it is used, if no earlier statement depends on the position.
	mayTakeNewView bool
	firstClash     time.Time
}

// untilFinal calls run until the client may be told its end, or a bound is reached.
func (r *runs) untilFinal(ctx *sql.Context, run func(*sql.Context) error) error {
	r.mayTakeNewView = !r.s.tx.Started() || !r.s.spansStatements()
	for count := 1; ; count++ {
		err := run(ctx)
		if r.cause, r.due = r.reasonAfter(err), noRerun; r.cause == noRerun || count == maxRuns {
			return err
		}
		// The first error is not the client's to handle, so it is told what prevented the next run.
		if err := r.readyTransaction(ctx); err != nil {
			return err
		}
		r.forget()
	}
}

// noteRefusal takes the failed end of a repeatable statement that is all of its transaction. sharesView says that an
// earlier statement had its early view.
func (r *runs) noteRefusal(err error, sharesView bool) {
	switch {
	case r.due != noRerun: // it never came to a commit
	case errors.Is(err, vcs.ErrBehind) && !sharesView:
		r.due = behindAtCommit
	case is[*table.ClashError](err):
		r.due = clashed
	}
}

func (r *runs) reasonAfter(err error) rerunReason {
	switch {
	case r.due == clashed && !r.firstClash.IsZero() && r.s.tx.WatchesPattern() && time.Since(r.firstClash) >= maxGamble:
		return noRerun
	case r.due == noRerun && vcs.WantsNewView(err) && r.mayTakeNewView && r.hasLeftNoTrace():
		return viewTooOld
	}
	return r.due
}

// hasLeftNoTrace is for a failure that may have come at any point of a run.
func (r *runs) hasLeftNoTrace() bool {
	s := r.s
	return s.current.wrote == "" && s.locks == nil && s.tx.Edited() == nil && !s.current.isCall() && !s.current.streams
}

func (r *runs) readyTransaction(ctx *sql.Context) error {
	tx := r.s.tx
	switch r.cause {
	case viewTooOld:
		r.mayTakeNewView, r.followsRefusal = false, false
		tx.ForgetEarly()
	case behindAtCommit:
		r.followsRefusal = true
		tx.ForgetEarly()
	case clashed:
		r.followsRefusal, r.firstClash = true, cmp.Or(r.firstClash, time.Now())
		if isRowWrite(r.s.current.meant.AST) && r.s.locks == nil {
			return tx.Requeue(ctx)
		}
		return tx.Reopen(ctx)
	}
	return nil // executeEarly drops a view that it cannot confirm, whether or not a run follows
}

// traces are what a run of a statement leaves in its session besides its edits, and what the next run could read.
type traces struct {
	rowCount, foundRows, insertID int64
	insertUUID                    any
}

func tracesOf(info *sql.LastQueryInfo) traces {
	return traces{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load(), info.LastInsertUUID.Load()}
}

// forget puts the session back as the statement found it, so that it can be run again.
func (r *runs) forget() {
	s := r.s
	info, before := s.GetLastQueryInfo(), r.before
	info.RowCount.Store(before.rowCount)
	info.FoundRows.Store(before.foundRows)
	info.LastInsertId.Store(before.insertID)
	info.LastInsertUUID.Store(before.insertUUID)
	s.current.failure, s.current.views, s.current.viewCycles = nil, 0, nil
	s.ClearWarnings()
	s.namedLocks.forgetCalls()
}

// alteration is nil unless the statement is an ALTER TABLE, which outside LOCK TABLES is all of its transaction.
func (s executor) alteration() *vcs.Alteration {
	alter, isAlter := s.current.meant.AST.(*sqlparser.AlterTable)
	if !isAlter || s.locks != nil {
		return nil
	}
	return &vcs.Alteration{Table: alter.Table.Name.String(), Run: func(ctx *sql.Context) error {
		warnings := s.Warnings() // the newest first
		defer func() {
			s.current.runs.forget()
			for _, warning := range slices.Backward(warnings) {
				s.BaseSession.Warn(warning)
			}
		}()
		_, _, err := s.execute(ctx, s.current.meant, nil, nil)
		return err
	}}
}

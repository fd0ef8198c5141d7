package engine

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// maxRuns bounds how often one statement is run. From the second run on it has the turn, and so clashes again only
// with writers that take none, such as a push, or if the turn was lost in an election.
const maxRuns = 64

// maxGamble is how long a statement is run again and again if its turn, for which other writers wait, prevents no clash.
const maxGamble = 500 * time.Millisecond

// mayRunAgain takes the runs so far, and when the first of them clashed.
func (s executor) mayRunAgain(runs int, firstClash time.Time) bool {
	return runs < maxRuns && (firstClash.IsZero() || !s.tx.WatchesPattern() || time.Since(firstClash) < maxGamble)
}

// reopen readies the transaction for another run of its statement, after a clash.
func (s executor) reopen(ctx *sql.Context) error {
	if isRowWrite(s.current.meant.AST) && s.locks == nil {
		return s.tx.Requeue(ctx)
	}
	return s.tx.Reopen(ctx)
}

// traces are what a run of a statement leaves in its session besides its edits, and what the next run could read.
type traces struct {
	rowCount, foundRows, insertID int64
	insertUUID                    any
}

func tracesOf(info *sql.LastQueryInfo) traces {
	return traces{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load(), info.LastInsertUUID.Load()}
}

// forgetRun puts the session back as the statement found it, so that it can be run again.
func (s executor) forgetRun() {
	info, before := s.GetLastQueryInfo(), s.current.before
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
			s.forgetRun()
			for _, warning := range slices.Backward(warnings) {
				s.BaseSession.Warn(warning)
			}
		}()
		_, _, err := s.execute(ctx, s.current.meant, nil, nil)
		return err
	}}
}

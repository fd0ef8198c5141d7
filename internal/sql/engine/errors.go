package engine

import (
	"context"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/errnum"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// stateOutcomeUnknown is the SQL standard's "transaction resolution unknown". Drivers treat its class as they do a lost
// connection, whereas they take class 40 for a rollback, and some take HY000 for a failure that is safe to repeat.
const stateOutcomeUnknown = "08007"

var (
	errTooOld     = errors.New("the transaction reached the maximum age")
	errPanic      = errors.New("internal error")
	errAfterWrite = errors.New("the statement then failed")
	errOverloaded = mysql.NewSQLError(errnum.Temporary, mysql.SSUnknownSQLState,
		"the node is overloaded with long queries; it is safe to try again, later or on another node")
)

// mayHaveWritten picks the errors that no other may replace.
func mayHaveWritten(err error) bool {
	return errors.Is(err, repo.ErrUnknownOutcome) || errors.Is(err, errAfterWrite)
}

func is[T error](err error) bool {
	_, ok := errors.AsType[T](err)
	return ok
}

// MySQLError gives an error the number and state by which clients decide what to do.
func MySQLError(err error) *mysql.SQLError {
	if ended, ok := errors.AsType[rolledBackError](err); ok {
		refusal := *MySQLError(ended.cause)
		refusal.Message += "; the transaction was rolled back, so all of it must be run again"
		return &refusal
	}
	err = errnum.Cause(err)
	as := func(number int, state, advice string) *mysql.SQLError {
		return mysql.NewSQLError(number, state, "%s%s", err.Error(), advice)
	}
	switch {
	case errors.Is(err, errAfterWrite):
		return as(errnum.DuringCommit, mysql.SSUnknownSQLState, "")
	case errors.Is(err, repo.ErrUnknownOutcome):
		return as(errnum.DuringCommit, stateOutcomeUnknown, "; check whether it happened before you send it again, "+
			"on this connection, or on this node with @@relaychain_consistency = 'latest'")
	case errors.Is(err, repo.ErrStale), errors.Is(err, repo.ErrUnavailable), disk.IsUnusable(err):
		return as(errnum.Temporary, mysql.SSUnknownSQLState, "; it is safe to try again, here or on another node")
	case is[*repo.ReadOnlyError](err), errors.Is(err, repo.ErrMirrored), errors.Is(err, vcs.ErrNotBranch):
		return as(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState, "")
	case errors.Is(err, access.ErrDenied):
		return as(mysql.ERSpecifiedAccessDenied, "42000", "")
	case errors.Is(err, access.ErrFull):
		return as(mysql.ERConCount, "08004", "")
	case errors.Is(err, access.ErrLimit):
		return as(errnum.UserLimit, "42000", "")
	case errors.Is(err, vcs.ErrMergeRefused):
		return as(mysql.ERUnknownError, mysql.SSUnknownSQLState, "")
	case is[*table.ClashError](err), is[*reflog.ConflictError](err), errors.Is(err, errTooOld),
		errors.Is(err, vcs.ErrRightsChanged):
		return as(mysql.ERLockDeadlock, mysql.SSLockDeadlock, "; try restarting transaction")
	case vcs.IsNotFound(err), sql.ErrDatabaseNotFound.Is(err):
		return as(mysql.ERBadDb, "42000", "")
	case errors.Is(err, vcs.ErrExists):
		return as(mysql.ERDbCreateExists, mysql.SSUnknownSQLState, "")
	case errors.Is(err, vcs.ErrTooLarge):
		return as(errnum.TransactionLarge, mysql.SSUnknownSQLState, "")
	case errors.Is(err, memory.ErrShort):
		return limits.ErrMemory
	case errors.Is(err, context.Canceled):
		return mysql.NewSQLError(mysql.ERQueryInterrupted, "70100", "the statement was interrupted")
	case errors.Is(err, errPanic):
		return as(errnum.Internal, mysql.SSUnknownSQLState, "")
	}
	if coded, ok := errors.AsType[*repo.CodedError](err); ok {
		return as(coded.Number, coded.State, "")
	}
	return errnum.Numbered(err)
}

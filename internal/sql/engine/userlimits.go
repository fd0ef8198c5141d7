package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
)

var errUserTimeout = mysql.NewSQLError(erQueryTimeout, mysql.SSUnknownSQLState,
	"the statement was interrupted, as it ran for longer than this user's timeout")

// withUserTimeout gives the statement that has entered the deadline of its user's limits. No variable lifts it.
func (st *statementState) withUserTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := st.rights.Limits.Timeout; timeout > 0 {
		return context.WithTimeoutCause(ctx, timeout, errUserTimeout)
	}
	return ctx, func() {}
}

// countRunning counts the statement among its user's until release. It passes those that only end other work: a driver
// takes a transaction for ended even if its COMMIT or ROLLBACK fails.
func (st *statementState) countRunning(ctx *sql.Context, usage *access.Usage) (release func(), _ error) {
	switch st.meant.AST.(type) {
	case *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.Kill:
		return func() {}, nil
	}
	return usage.Run(ctx, st.rights)
}

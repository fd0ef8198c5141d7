package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

var errUserTimeout = mysql.NewSQLError(erQueryTimeout, mysql.SSUnknownSQLState,
	"the statement was interrupted, as it ran for longer than this user's timeout")

// withUserTimeout gives the statement that has entered the deadline of its user's limits. No variable lifts it.
func (s *Session) withUserTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := s.current.rights.Limits.Timeout; timeout > 0 {
		return context.WithTimeoutCause(ctx, timeout, errUserTimeout)
	}
	return ctx, func() {}
}

// countRunning counts the statement among its user's until release. It passes those that only end other work: a driver
// takes a transaction for ended even if its COMMIT or ROLLBACK fails.
func (s *Session) countRunning(ctx *sql.Context) (release func(), _ error) {
	switch s.current.meant.AST.(type) {
	case *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.Kill:
		return func() {}, nil
	}
	return s.engine.config.Usage.Run(ctx, s.current.rights)
}

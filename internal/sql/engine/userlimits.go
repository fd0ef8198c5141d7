package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
)

// errUserTimeout ends a statement at the limit of its user, which no variable lifts.
var errUserTimeout = mysql.NewSQLError(erQueryTimeout, mysql.SSUnknownSQLState,
	"the statement was interrupted, as it ran for longer than this user's timeout")

// countRunning counts the statement among its user's until release. It passes those that only end other work: a driver
// takes a transaction for ended even if its COMMIT or ROLLBACK fails.
func (st *statementState) countRunning(ctx *sql.Context, usage *access.Usage) (release func(), _ error) {
	switch st.meant.AST.(type) {
	case *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.Kill:
		return func() {}, nil
	}
	return usage.Run(ctx, st.rights)
}

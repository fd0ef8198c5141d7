package engine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// isAboutUsers picks the tables of information_schema that go-mysql-server would fill from its database "mysql".
func isAboutUsers(table string) bool {
	switch table {
	case "user_privileges", "schema_privileges", "table_privileges", "user_attributes":
		return true
	}
	return false
}

var errUsers = hook.Unsupported("users are managed with `relaychain user`, not in SQL")

// CheckAccess fails once the session's user has been removed.
func (s *Session) CheckAccess() error { return unlessPresent(s.client.Rights(), s.client.User) }

// Rights are those of the session's user at this moment.
func (s *Session) Rights() *access.Rights { return s.client.Rights() }

// CheckStillReadable fails if rows that were read with earlier rights may be hidden from the user by now.
func (s *Session) CheckStillReadable(earlier *access.Rights) error {
	if err := vcs.CheckStillReadable(earlier, s.Rights()); err != nil {
		return mysql.NewSQLError(mysql.ERLockDeadlock, mysql.SSLockDeadlock,
			"the cursor was closed, since the rights of user '%s' have changed", s.client.User)
	}
	return nil
}

func unlessPresent(rights *access.Rights, user string) error {
	if rights.Role == access.None {
		return mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError,
			"Access denied for user '%s'", user)
	}
	return nil
}

func (r rules) Rights() (*access.Rights, error) {
	rights := r.s.client.Rights()
	return rights, unlessPresent(rights, r.s.client.User)
}

// checkRights drops a transaction that cannot go on with the rights that the statement began with, and fails if the
// user is gone.
func (s *Session) checkRights() error {
	absent := unlessPresent(s.current.rights, s.client.User)
	if s.tx != nil {
		if cause := cmp.Or(absent, s.tx.CheckRights(s.current.rights)); cause != nil {
			s.loseTransaction(cause)
		}
	}
	if absent != nil {
		s.witness.offered.withdraw()
	}
	return absent
}

// isOf goes by the account, since the node and the cluster may each have one of a name. A session that is shut out is
// of none.
func (c *Client) isOf(account reflog.Author) bool {
	rights := c.Rights()
	return rights.Author == account && rights.Role != access.None
}

// checkUsers fails for a user of whose removal the node might not know.
func (s *Session) checkUsers() error {
	if node, bounded := s.engine.config.Node.(repo.Bounded); bounded && s.current.rights.Account != 0 {
		return node.CheckUsers()
	}
	return nil
}

func (s *Session) requireAdmin(action string) error {
	return cmp.Or(s.client.require(access.Admin, s.current.rights.Role, action), s.checkUsers())
}

func (c *Client) require(needed, held access.Role, action string) error {
	if held >= needed {
		return nil
	}
	return mysql.NewSQLError(mysql.ERSpecifiedAccessDenied, "42000",
		"Access denied for user '%s': %s needs the %s role", c.User, action, needed)
}

// privileges are the nearest of MySQL's to each role.
var privileges = [...]string{
	access.Limited:  "USAGE",
	access.Monitor:  "REPLICATION CLIENT",
	access.ReadOnly: "SELECT, SHOW DATABASES, SHOW VIEW",
	access.ReadWrite: "SELECT, SHOW DATABASES, SHOW VIEW, INSERT, UPDATE, DELETE, CREATE, DROP, INDEX, ALTER, " +
		"CREATE VIEW, EXECUTE",
	access.Admin: "ALL PRIVILEGES",
}

func (s executor) showGrants(ctx *sql.Context, show *sqlparser.ShowGrants, consume Consumer) error {
	if show.For != nil && show.For.Name != s.client.User {
		return errUsers
	}
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	grant := func(role access.Role, on string) sql.Row {
		return sql.Row{fmt.Sprintf("GRANT %s ON %s.* TO %s@`%%`", privileges[role], on, quote(s.client.User))}
	}
	rights := s.current.rights
	rows := []sql.Row{grant(rights.Role, "*")}
	for _, pattern := range slices.Sorted(maps.Keys(rights.Grants)) {
		rows = append(rows, grant(rights.Grants[pattern], quote(string(pattern))))
	}
	schema := sql.Schema{{Name: fmt.Sprintf("Grants for %s@%%", s.client.User), Type: types.LongText}}
	return consume(ctx, schema, sql.RowsToRowIter(rows...))
}

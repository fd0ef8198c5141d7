package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// isAboutUsers picks the tables of information_schema that go-mysql-server would fill from its database "mysql".
func isAboutUsers(table string) bool {
	switch table {
	case "user_privileges", "schema_privileges", "table_privileges", "user_attributes":
		return true
	}
	return false
}

// showGrants gives the session's role as the nearest of MySQL's privileges.
func (s *Session) showGrants(ctx *sql.Context, show *sqlparser.ShowGrants, consume Consumer) error {
	if show.For != nil && show.For.Name != s.client.User {
		return errUsers
	}
	privileges := "SELECT, SHOW DATABASES, SHOW VIEW"
	switch s.current.role {
	case Admin:
		privileges = "ALL PRIVILEGES"
	case ReadWrite:
		privileges += ", INSERT, UPDATE, DELETE, CREATE, DROP, INDEX, ALTER, CREATE VIEW, EXECUTE"
	}
	schema := sql.Schema{{Name: fmt.Sprintf("Grants for %s@%%", s.client.User), Type: types.LongText}}
	grant := fmt.Sprintf("GRANT %s ON *.* TO `%s`@`%%`", privileges, strings.ReplaceAll(s.client.User, "`", "``"))
	return consume(ctx, schema, sql.RowsToRowIter(sql.Row{grant}))
}

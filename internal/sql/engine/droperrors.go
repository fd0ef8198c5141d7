package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// asDropError gives the numbers that MySQL has for dropping something that is missing. Migration tools look for them.
func asDropError(ast sqlparser.Statement, err error) error {
	const erNoDatabaseToDrop = 1008
	switch ast := ast.(type) {
	case *sqlparser.DBDDL:
		if ast.Action == sqlparser.DropStr && sql.ErrDatabaseNotFound.Is(err) {
			return mysql.NewSQLError(erNoDatabaseToDrop, mysql.SSUnknownSQLState, "%s", err.Error())
		}
	case *sqlparser.DDL:
		if ast.Action == sqlparser.DropStr && sql.ErrTableNotFound.Is(err) {
			return mysql.NewSQLError(mysql.ERBadTable, "42S02", "%s", err.Error())
		}
	}
	return err
}

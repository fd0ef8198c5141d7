package syntax

import (
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine takes DROP TEMPORARY TABLE for DROP TABLE, unless the table says what it is. No table here is temporary.
func DropTemporary() hook.Correction {
	return hook.Correction{Name: "droptemporary", Statement: dropNoTemporaryTable}
}

func dropNoTemporaryTable(statement sqlparser.Statement) (sqlparser.Statement, error) {
	drop, ok := statement.(*sqlparser.DDL)
	if !ok || drop.Action != sqlparser.DropStr || !drop.Temporary {
		return statement, nil
	}
	if drop.IfExists {
		return &sqlparser.Set{}, nil // which does nothing
	}
	return nil, mysql.NewSQLError(mysql.ERBadTable, "42S02", "there is no temporary table %s", drop.FromTables[0].Name)
}

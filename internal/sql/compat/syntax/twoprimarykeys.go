package syntax

import (
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine makes one key of all the columns that say PRIMARY KEY, so that none of them is unique. It takes KEY alone
// for the same only in a CREATE TABLE.
func TwoPrimaryKeys() hook.Correction {
	return hook.Correction{Name: "twoprimarykeys", Syntax: refuseTwoPrimaryKeys}
}

var (
	PrimaryKeyOption = sync.OnceValue(func() sqlparser.ColumnKeyOption { return KeyOption("PRIMARY KEY") })
	bareKeyOption    = sync.OnceValue(func() sqlparser.ColumnKeyOption { return KeyOption("KEY") })
)

// KeyOption is the parser's value for some words after a column, for which it exports no name.
func KeyOption(words string) sqlparser.ColumnKeyOption {
	statement, _ := sqlparser.Parse("CREATE TABLE t (id INT " + words + ")")
	return statement.(*sqlparser.DDL).TableSpec.Columns[0].Type.KeyOpt
}

func refuseTwoPrimaryKeys(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && column.Type.KeyOpt == bareKeyOption() {
		column.Type.KeyOpt = PrimaryKeyOption()
	}
	table, ok := node.(*sqlparser.TableSpec)
	if !ok {
		return node, nil
	}
	keys := 0
	for _, column := range table.Columns {
		if column.Type.KeyOpt == PrimaryKeyOption() {
			keys++
		}
	}
	if keys > 1 {
		return nil, sql.ErrMultiplePrimaryKeysDefined.New()
	}
	return node, nil
}

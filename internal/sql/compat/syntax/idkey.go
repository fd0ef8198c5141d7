package syntax

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// IDKey makes a primary key of the id that GDAL gives a layer: a column that CREATE TABLE declares NOT NULL UNIQUE
// AUTO_INCREMENT, in a table without one. Else an edit has no diff and no blame. A dump lists its unique keys after the
// columns, and so comes back as it was. See journal/layer-ids.md.
func IDKey() hook.Correction {
	return hook.Correction{Name: "idkey", Syntax: promoteID}
}

var uniqueOptions = sync.OnceValue(func() []sqlparser.ColumnKeyOption {
	return []sqlparser.ColumnKeyOption{KeyOption("UNIQUE"), KeyOption("UNIQUE KEY")}
})

func promoteID(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	create, ok := node.(*sqlparser.DDL)
	if !ok || create.Action != sqlparser.CreateStr || create.TableSpec == nil {
		return node, nil
	}
	table := create.TableSpec
	if id := slices.IndexFunc(table.Columns, isID); id >= 0 && !hasPrimaryKey(table) {
		table.Columns[id].Type.KeyOpt = PrimaryKeyOption()
	}
	return node, nil
}

// isID passes over SERIAL, which the parser has spelt out by now, and which is defined to have a unique key.
func isID(column *sqlparser.ColumnDefinition) bool {
	t := column.Type
	isSerial := bool(t.Unsigned) && strings.EqualFold(t.Type, "bigint")
	return bool(t.Autoincrement && t.NotNull) && slices.Contains(uniqueOptions(), t.KeyOpt) && !isSerial
}

func hasPrimaryKey(table *sqlparser.TableSpec) bool {
	return slices.ContainsFunc(table.Columns, func(column *sqlparser.ColumnDefinition) bool {
		return column.Type.KeyOpt == PrimaryKeyOption() || column.Type.KeyOpt == bareKeyOption()
	}) || slices.ContainsFunc(table.Indexes, func(index *sqlparser.IndexDefinition) bool { return index.Info.Primary })
}

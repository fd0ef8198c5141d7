package syntax

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// IDKey makes a primary key of the id that GDAL gives a layer: a first column that is a signed integer, is declared NOT NULL
// UNIQUE, and is the table's only key. MySQL takes it for one too, and without one an edit has no diff and no blame.
// Other unique keys stay as they are, also that of SERIAL and those of a dump. See journal/layer-ids.md.
func IDKey() hook.Correction {
	return hook.Correction{Name: "idkey", Syntax: promoteID}
}

var (
	uniqueOptions = sync.OnceValue(func() []sqlparser.ColumnKeyOption {
		return []sqlparser.ColumnKeyOption{KeyOption("UNIQUE"), KeyOption("UNIQUE KEY")}
	})
	integerNames = []string{"tinyint", "smallint", "mediumint", "int", "integer", "bigint"}
)

func promoteID(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	create, ok := node.(*sqlparser.DDL)
	if !ok || create.Action != sqlparser.CreateStr || create.TableSpec == nil || len(create.TableSpec.Columns) == 0 {
		return node, nil
	}
	table := create.TableSpec
	id := &table.Columns[0].Type
	isID := bool(id.NotNull && !id.Unsigned) && id.GeneratedExpr == nil && slices.Contains(uniqueOptions(), id.KeyOpt) &&
		slices.Contains(integerNames, strings.ToLower(id.Type))
	if isID && !slices.ContainsFunc(table.Columns[1:], isKeyColumn) && !slices.ContainsFunc(table.Indexes, isKeyIndex) {
		id.KeyOpt = PrimaryKeyOption()
	}
	return node, nil
}

func isKeyColumn(column *sqlparser.ColumnDefinition) bool {
	return column.Type.KeyOpt == PrimaryKeyOption() || column.Type.KeyOpt == bareKeyOption() ||
		slices.Contains(uniqueOptions(), column.Type.KeyOpt)
}

func isKeyIndex(index *sqlparser.IndexDefinition) bool {
	return index.Info.Primary || index.Info.Unique
}

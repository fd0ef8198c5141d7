package show

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine knows no descending index, and so shows one from a newer Dolt as ascending.
func Descending() hook.Correction {
	return hook.Correction{Name: "descending", Iterator: showDirections}
}

// DirectedIndex is a sql.Index that knows the direction of each part.
type DirectedIndex interface{ Descends(part int) bool }

func descends(index sql.Index, part int) bool {
	directed, ok := index.(DirectedIndex)
	return ok && directed.Descends(part)
}

func hasDescendingPart(index sql.Index) bool {
	for part := range index.Expressions() {
		if descends(index, part) {
			return true
		}
	}
	return false
}

func showDirections(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	show, ok := node.(*plan.ShowCreateTable)
	if !ok || !slices.ContainsFunc(show.Indexes, hasDescendingPart) {
		return nil, nil
	}
	overrides := executor.(*rowexec.BaseBuilder).EngineOverrides
	overrides.SchemaFormatter = directedFormatter{sql.GetSchemaFormatter(overrides), show.Indexes}
	return rowexec.NewBuilder(nil, overrides).Build(ctx, show, row)
}

type directedFormatter struct {
	sql.SchemaFormatter
	indexes []sql.Index
}

func (f directedFormatter) GenerateCreateTableIndexDefinition(
	unique, spatial, fullText, vector bool, name string, columns []string, comment string,
) (string, bool) {
	for _, index := range f.indexes {
		for part := range columns {
			if index.ID() == name && descends(index, part) {
				columns[part] += " DESC"
			}
		}
	}
	return f.SchemaFormatter.GenerateCreateTableIndexDefinition(unique, spatial, fullText, vector, name, columns, comment)
}

// markDescending corrects a row of information_schema.statistics.
func markDescending(ctx *sql.Context, catalog sql.Catalog, row sql.Row) error {
	const database, tableName, indexName, sequence, collation = 1, 2, 5, 6, 8
	table, _, _ := catalog.Table(ctx, row[database].(string), row[tableName].(string)) // the engine has just listed it
	indexed, ok := table.(sql.IndexAddressable)
	if !ok {
		return nil
	}
	indexes, err := indexed.GetIndexes(ctx)
	for _, index := range indexes {
		if index.ID() == row[indexName] && descends(index, row[sequence].(int)-1) {
			row[collation] = "D"
		}
	}
	return err
}

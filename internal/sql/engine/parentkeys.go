package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// withParentKeys mends unique_constraint_name in information_schema.referential_constraints. The engine takes the last
// unique key of the right length whose final column is any of those referred to.
func withParentKeys(listed listingReader) listingReader {
	const schemaColumn, nameColumn, keyColumn, childColumn, parentColumn = 1, 2, 5, 9, 10
	return func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		iter, err := listed(ctx, catalog)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, iter)
		for _, row := range rows {
			if err == nil && row[keyColumn] != nil {
				text := func(column int) string { return row[column].(string) }
				row[keyColumn], err = parentKey(ctx, catalog, text(schemaColumn), text(childColumn), text(parentColumn), text(nameColumn))
			}
		}
		return sql.RowsToRowIter(rows...), err
	}
}

// parentKey gives a cell with the name of the first unique index that has just the columns to which a foreign key refers.
func parentKey(ctx *sql.Context, catalog sql.Catalog, database, childName, parentName, name string) (any, error) {
	child, _, childErr := catalog.Table(ctx, database, childName)
	parent, _, parentErr := catalog.Table(ctx, database, parentName)
	if err := cmp.Or(childErr, parentErr); err != nil {
		return nil, err
	}
	keys, keysErr := child.(sql.ForeignKeyTable).GetDeclaredForeignKeys(ctx)
	indexes, err := parent.(sql.IndexAddressable).GetIndexes(ctx)
	isColumn := func(expression, column string) bool { return strings.EqualFold(expression, parent.Name()+"."+column) }
	for _, key := range keys {
		for _, index := range indexes {
			if key.Name == name && index.IsUnique() && slices.EqualFunc(index.Expressions(), key.ParentColumns, isColumn) {
				return index.ID(), nil
			}
		}
	}
	return nil, cmp.Or(keysErr, err)
}

package engine

import "github.com/dolthub/go-mysql-server/sql"

// withOwnRowLengths is for information_schema.tables, in which go-mysql-server gives an empty table the mean length of the last
// one that had rows.
func withOwnRowLengths(read listingReader, schema sql.Schema) listingReader {
	count, length := schema.IndexOfColName("table_rows"), schema.IndexOfColName("avg_row_length")
	return func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		tables, err := read(ctx, catalog)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, tables)
		for _, row := range rows {
			if row[count] == uint64(0) {
				row[length] = uint64(0)
			}
		}
		return sql.RowsToRowIter(rows...), err
	}
}

package layout

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
)

// describeEquality has a unique index go by what a query calls equal. The hidden column behind an expression need not
// say that: Dolt gives most the default collation, and it stays as it is when the columns that it reads change.
func (l *Layout) describeEquality(index *Index) {
	for i, position := range index.Declared {
		field, column := &index.Fields[i], &l.Columns[position]
		if !types.IsTextOnly(field.Compared) {
			continue
		}
		isInOrder := field.Codec.Encoding != tuple.TextAddr
		if column.SystemHidden {
			// Where the connection decides, the hidden column has the collation of the one that made it.
			stored := scalar.TextCollation(field.Compared)
			if asked, known := tabledef.CollationInQuery(l.PlainColumns(), column.Default, stored); known && asked != stored {
				field.Compared, index.Searchable = types.CreateLongText(asked), false
				index.ConflatesUnequals = index.ConflatesUnequals || scalar.IsLenient(field.Codec.Type)
				onlyPads := stored == sql.Collation_utf8mb4_0900_bin && asked == sql.Collation_utf8mb4_bin
				isInOrder = isInOrder && onlyPads && index.Directions == nil
			}
			if !isInOrder && tabledef.HasOneSpelling(l.PlainColumns(), column.Default) {
				field.Compared, index.Searchable = types.CreateLongText(sql.Collation_utf8mb4_0900_bin), false
				continue
			}
		}
		index.ScattersEquals = index.ScattersEquals || scalar.IsLenient(field.Compared) && !isInOrder
	}
}

// PlainColumns gives the names and types alone.
func (l *Layout) PlainColumns() (columns sql.Schema) {
	for _, column := range l.Columns {
		columns = append(columns, &sql.Column{Name: column.Name, Type: column.Codec.Type, Source: "t", Nullable: true})
	}
	return columns
}

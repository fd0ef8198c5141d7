package systable

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// computedTable is a read-only table without indexes, whose rows are worked out as they are read.
type computedTable struct {
	host   Host
	name   string
	schema sql.Schema
	// rows may use the conditions to save work. It need not, since the engine checks them again.
	rows  func(*sql.Context, Conditions) rows
	where Conditions
}

var _ sql.Table = (*computedTable)(nil)

func nullable(t sql.Type, names ...string) (columns sql.Schema) {
	for _, name := range names {
		columns = append(columns, &sql.Column{Name: name, Type: t, Nullable: true})
	}
	return columns
}

func texts(names ...string) sql.Schema    { return nullable(types.Text, names...) }
func instants(names ...string) sql.Schema { return nullable(types.DatetimeMaxPrecision, names...) }

func (t *computedTable) called(host Host, database, name string) *computedTable {
	t.host, t.name = host, name
	for _, column := range t.schema {
		column.Source, column.DatabaseSource = name, database
	}
	return t
}

func (t *computedTable) Told(where Conditions) sql.Table {
	if t.where.AreKnown() {
		return nil
	}
	told := *t
	told.where = where
	return &told
}

func (t *computedTable) Name() string                   { return t.name }
func (t *computedTable) String() string                 { return t.name }
func (t *computedTable) Schema(*sql.Context) sql.Schema { return t.schema }
func (t *computedTable) Collation() sql.CollationID     { return sql.Collation_Default }

func (t *computedTable) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(keyRange{}), nil
}

func (t *computedTable) PartitionRows(ctx *sql.Context, _ sql.Partition) (sql.RowIter, error) {
	return pull(t.host, t.rows(ctx, t.where)), nil
}

// emitter hands on a row. It fails once the reader wants no more.
type emitter = func(sql.Row) error

// emitting makes a sequence of rows from a function that emits them, and returns its error in the ordinary way.
func emitting(source func(*sql.Context, Conditions, emitter) error) func(*sql.Context, Conditions) rows {
	return func(ctx *sql.Context, where Conditions) rows {
		return func(yield func(sql.Row, error) bool) {
			wanted := true
			err := source(ctx, where, func(row sql.Row) error {
				wanted = yield(row, nil)
				if !wanted {
					return io.EOF
				}
				return nil
			})
			if err != nil && wanted {
				yield(nil, err)
			}
		}
	}
}

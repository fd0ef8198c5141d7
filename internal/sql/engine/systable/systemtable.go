package systable

import (
	"io"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// systemTable is a read-only table that is computed from refs or history.
type systemTable struct {
	name   string
	schema sql.Schema
	// keyed tables are in the order of their first column, which has an index.
	keyed bool
	rows  func(scan) rows

	host     Host
	database string
	checkout *vcs.Checkout
	// columns are those that the query uses, or nil for all.
	columns []string
	where   Conditions
}

var _ interface {
	sql.IndexAddressableTable
	sql.IndexedTable
	sql.ProjectedTable
	sql.PrimaryKeyTable
} = (*systemTable)(nil)

func (t *systemTable) bind(host Host, database string, checkout *vcs.Checkout) *systemTable {
	t.host, t.database, t.checkout = host, database, checkout
	for _, column := range t.schema {
		column.Source, column.DatabaseSource = t.name, database
	}
	return t
}

func (t *systemTable) Told(where Conditions) sql.Table {
	if t.where.AreKnown() {
		return nil
	}
	told := *t
	told.where = where
	return &told
}

func (t *systemTable) Name() string               { return t.name }
func (t *systemTable) String() string             { return t.name }
func (t *systemTable) Projections() []string      { return t.columns }
func (t *systemTable) Collation() sql.CollationID { return sql.Collation_Default }
func (t *systemTable) PreciseMatch() bool         { return false }

func (t *systemTable) WithProjections(_ *sql.Context, columns []string) (sql.Table, error) {
	projected := *t
	projected.columns = columns
	return &projected, nil
}

func (t *systemTable) Schema(*sql.Context) sql.Schema { return pick(t.schema, t.positions()) }

// PrimaryKeySchema is where the planner finds the columns that a projection has left out.
func (t *systemTable) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema {
	return sql.NewPrimaryKeySchema(t.schema)
}

// positions gives the place of each wanted column among all. It is nil if all are wanted.
func (t *systemTable) positions() []int {
	if t.columns == nil {
		return nil
	}
	positions := make([]int, len(t.columns))
	for i, name := range t.columns {
		positions[i] = t.schema.IndexOfColName(name)
	}
	return positions
}

// pick returns the elements at some positions, or all if those are nil.
func pick[S ~[]E, E any](all S, positions []int) S {
	if positions == nil {
		return all
	}
	picked := make(S, len(positions))
	for i, position := range positions {
		picked[i] = all[position]
	}
	return picked
}

func (t *systemTable) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

func (t *systemTable) GetIndexes(*sql.Context) ([]sql.Index, error) {
	if !t.keyed {
		return nil, nil
	}
	return []sql.Index{systemIndex{t}}, nil
}

// keyRange is a partition: a range of the first column.
type keyRange struct {
	sql.MySQLRangeColumnExpr
	reverse bool
}

func (keyRange) Key() []byte { return nil }

func (t *systemTable) Partitions(*sql.Context) (sql.PartitionIter, error) {
	return sql.PartitionsToPartitionIter(keyRange{MySQLRangeColumnExpr: sql.AllRangeColumnExpr(t.schema[0].Type)}), nil
}

func (t *systemTable) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if lookup.IsEmptyRange {
		ranges = nil
	}
	ranges, err := sql.SortRanges(ctx, ranges...)
	partitions := make([]sql.Partition, len(ranges))
	for i, r := range ranges {
		partitions[i] = keyRange{r[0], lookup.IsReverse}
	}
	if lookup.IsReverse {
		slices.Reverse(partitions)
	}
	return sql.PartitionsToPartitionIter(partitions...), err
}

func (t *systemTable) PartitionRows(ctx *sql.Context, partition sql.Partition) (sql.RowIter, error) {
	r := partition.(keyRange)
	tx := t.host.Tx()
	view, err := tx.View(ctx)
	if err != nil {
		return nil, err
	}
	s := scan{ctx: ctx, tx: tx, view: view, checkout: t.checkout, reverse: r.reverse, columns: t.columns, where: t.where}
	// The keys that the range touches but leaves out.
	var excluded []any
	switch lower := r.LowerBound.(type) {
	case sql.Below:
		s.low, err = t.key(ctx, lower.Key)
	case sql.Above:
		s.low, err = t.key(ctx, lower.Key)
		if position, isNumber := s.low.(uint64); isNumber && position+1 > position {
			s.low = position + 1
		} else {
			excluded = append(excluded, s.low)
		}
	case sql.AboveAll:
		return sql.RowsToRowIter(), nil
	}
	if err != nil {
		return nil, err
	}
	switch upper := r.UpperBound.(type) {
	case sql.Above:
		s.high, err = t.key(ctx, upper.Key)
	case sql.Below:
		s.high, err = t.key(ctx, upper.Key)
		excluded = append(excluded, s.high)
	case sql.AboveNull, sql.BelowNull:
		return sql.RowsToRowIter(), nil
	}
	if err != nil {
		return nil, err
	}
	pulled := pull(t.host, inSessionZone(ctx, t.rows(s)))
	pulled.excluded, pulled.positions = excluded, t.positions()
	return pulled, nil
}

func (t *systemTable) key(ctx *sql.Context, value any) (any, error) {
	key, _, err := t.schema[0].Type.Convert(ctx, value)
	return key, err
}

// pulledRows is a sequence of rows as the engine reads it.
type pulledRows struct {
	host Host
	next func() (sql.Row, error, bool)
	stop func()
	// Rows whose first value is in excluded are left out. Of the others, the columns at positions are picked.
	excluded  []any
	positions []int
}

func pull(host Host, all rows) *pulledRows {
	next, stop := iter.Pull2(all)
	pulled := &pulledRows{host: host, next: next, stop: stop}
	host.CloseLater(pulled)
	return pulled
}

func (p *pulledRows) Next(ctx *sql.Context) (sql.Row, error) {
	for turns.SmallStep(ctx) == nil {
		row, err, more := p.next()
		if !more {
			return nil, io.EOF
		}
		if err != nil {
			return nil, err
		}
		if !slices.Contains(p.excluded, row[0]) {
			return pick(row, p.positions), nil
		}
	}
	return nil, ctx.Err()
}

func (p *pulledRows) Close(*sql.Context) error {
	p.stop()
	p.host.Closed(p)
	return nil
}

type systemIndex struct{ table *systemTable }

var _ sql.OrderedIndex = systemIndex{}

func (i systemIndex) ID() string            { return i.table.schema[0].Name }
func (i systemIndex) Database() string      { return i.table.database }
func (i systemIndex) Table() string         { return i.table.name }
func (i systemIndex) Expressions() []string { return []string{i.table.name + "." + i.ID()} }

func (i systemIndex) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	return []sql.ColumnExpressionType{{Expression: i.Expressions()[0], Type: i.table.schema[0].Type}}
}

func (systemIndex) IsUnique() bool                             { return false }
func (systemIndex) IsSpatial() bool                            { return false }
func (systemIndex) IsFullText() bool                           { return false }
func (systemIndex) IsVector() bool                             { return false }
func (systemIndex) IsGenerated() bool                          { return false }
func (systemIndex) Comment() string                            { return "" }
func (systemIndex) IndexType() string                          { return "BTREE" }
func (systemIndex) CanSupport(*sql.Context, ...sql.Range) bool { return true }
func (systemIndex) CanSupportOrderBy(sql.Expression) bool      { return false }
func (systemIndex) CoversColumns([]string) bool                { return false }
func (systemIndex) PrefixLengths() []uint16                    { return nil }
func (systemIndex) Order(*sql.Context) sql.IndexOrder          { return sql.IndexOrderAsc }
func (systemIndex) Reversible(*sql.Context) bool               { return true }

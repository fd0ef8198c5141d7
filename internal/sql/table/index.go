package table

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// index describes an index to the engine.
type index struct {
	table   *Table
	layout  *layout.Layout
	index   *layout.Index
	columns []sql.ColumnExpressionType
	names   []string
}

var _ sql.OrderedIndex = (*index)(nil)

func (t *Table) newIndex(l *layout.Layout, described *layout.Index) *index {
	ix := &index{
		table: t, layout: l, index: described,
		columns: make([]sql.ColumnExpressionType, len(described.Declared)),
		names:   make([]string, len(described.Declared)),
	}
	for i, position := range described.Declared {
		ix.names[i] = t.name + "." + l.Columns[position].Name
		ix.columns[i] = sql.ColumnExpressionType{
			Expression: ix.names[i], Type: typing.BoundType(l.Columns[position].Codec.Type),
		}
	}
	return ix
}

// GetIndexes implements sql.IndexAddressable.
func (t *Table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	l := t.CurrentLayout()
	indexes := make([]sql.Index, 0, 1+len(l.Indexes))
	if !l.Keyless {
		indexes = append(indexes, t.newIndex(l, l.Primary))
	}
	for _, secondary := range l.Indexes {
		indexes = append(indexes, t.newIndex(l, secondary))
	}
	return slices.DeleteFunc(indexes, func(ix sql.Index) bool { return slices.Contains(t.hiddenIndexes, ix.ID()) }), nil
}

// WithoutIndexes implements plantree.Table.
func (t *Table) WithoutIndexes(names []string) plantree.Table {
	copied := *t
	copied.hiddenIndexes = names
	return &copied
}

// IndexedAccess implements sql.IndexAddressable. The lookup comes again with each read.
func (t *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

// PreciseMatch implements sql.IndexAddressable: a lookup gives no row outside its ranges.
func (t *Table) PreciseMatch() bool { return true }

// SkipIndexCosting implements sql.IndexSearchable.
func (t *Table) SkipIndexCosting() bool { return false }

// LookupForExpressions implements sql.IndexSearchable. It spares the planner its costing when the filters fix the
// whole primary key or have long lists, and it alone chooses a spatial index.
func (t *Table) LookupForExpressions(
	ctx *sql.Context, filters ...sql.Expression,
) (_ sql.IndexLookup, _ *sql.FuncDepSet, rest sql.Expression, ok bool, _ error) {
	l := t.CurrentLayout()
	if lookup, found := t.spatialLookup(ctx, l, filters); found {
		return lookup, nil, expression.JoinAnd(filters...), true, nil
	}
	key := l.Primary.Declared
	point := make(sql.MySQLRange, len(key))
	var fixed sql.ColSet
	var others []sql.Expression
	for _, filter := range filters {
		position, value := t.exactEquality(ctx, l, filter)
		if field := slices.Index(key, position); field >= 0 && point[field].Typ == nil {
			point[field] = sql.ClosedRangeColumnExpr(value, value, l.Columns[position].Codec.Type)
			fixed.Add(sql.ColumnId(position + 1))
		} else {
			others = append(others, filter)
		}
	}
	if l.Keyless || fixed.Len() < len(key) {
		lookup, rest, found := t.listLookup(ctx, l, filters)
		return lookup, nil, expression.JoinAnd(rest...), found, nil
	}
	lookup := sql.IndexLookup{Index: t.newIndex(l, l.Primary), Ranges: sql.MySQLRangeCollection{point}}
	return lookup, sql.NewLookupFDs(&sql.FuncDepSet{}, fixed, fixed, fixed, nil),
		expression.JoinAnd(others...), true, nil
}

// exactEquality recognises `column = literal` where converting loses nothing. For any other filter it gives -1.
func (t *Table) exactEquality(ctx *sql.Context, l *layout.Layout, filter sql.Expression) (position int, value any) {
	equality, ok := expression.LookupEqualityColumn(t.database, t.name, filter)
	if !ok {
		return -1, nil
	}
	if position = l.ColumnByName(equality.Col); position >= 0 {
		if value, ok := pushdown.ExactValue(ctx, l.Columns[position].Codec.Type, equality.Lit); ok {
			return position, value
		}
	}
	return -1, nil
}

// UndotIndexNames is for a statement that shows none. The engine lowers the name of the index that it has chosen, and
// then misses one with an İ.
func (t *Table) UndotIndexNames() { t.undotsIndexes = true }

func (ix *index) ID() string {
	if ix.table.undotsIndexes {
		return strings.ReplaceAll(ix.index.Name, "İ", "i\u0307")
	}
	return ix.index.Name
}

// storedName undoes UndotIndexNames.
func storedName(of sql.Index) string {
	if ours, ok := of.(*index); ok {
		return ours.index.Name
	}
	return of.ID()
}

func (ix *index) String() string {
	return ix.table.database + "." + ix.table.name + "." + ix.index.Name
}
func (ix *index) Database() string      { return ix.table.database }
func (ix *index) Table() string         { return ix.table.name }
func (ix *index) Expressions() []string { return ix.names }
func (ix *index) IsUnique() bool        { return ix.index.Unique && ix.index.Predicate == "" }
func (ix *index) IsSpatial() bool       { return ix.index.Spatial }
func (ix *index) IsFullText() bool      { return ix.index.FullText }
func (ix *index) IsVector() bool        { return ix.index.Vector }
func (ix *index) Comment() string       { return ix.index.Comment }
func (ix *index) IsGenerated() bool     { return false }

func (ix *index) PrefixLengths() []uint16                                       { return ix.index.PrefixLengths }
func (ix *index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType { return ix.columns }
func (ix *index) CanSupportOrderBy(sql.Expression) bool                         { return false }

func (ix *index) IndexType() string {
	switch {
	case ix.index.Spatial:
		return "SPATIAL"
	case ix.index.FullText:
		return "FULLTEXT"
	}
	return "BTREE"
}

func (ix *index) CanSupport(*sql.Context, ...sql.Range) bool {
	return !ix.index.FullText && !ix.index.MayBeMistyped
}

// IsSearchable is false for an index whose lookups scan the table.
func (ix *index) IsSearchable() bool { return ix.index.Searchable }

// Descends implements show.DirectedIndex.
func (ix *index) Descends(part int) bool {
	return part < len(ix.index.Directions) && ix.index.Directions[part].Descending
}

func (ix *index) CoversColumns(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return ix.index.FieldOf(ix.layout.ColumnByName(name)) < 0
	})
}

func (ix *index) Order(ctx *sql.Context) sql.IndexOrder {
	if ix.Reversible(ctx) {
		return sql.IndexOrderAsc
	}
	return sql.IndexOrderNone
}

func (ix *index) Reversible(*sql.Context) bool {
	return ix.index.IsOrdered() && !edits.MayHaveTwins(ix.index)
}

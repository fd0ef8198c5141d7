package table

import (
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// Table is one table of a Root, for the engine and for direct reads. It always reads the Root's present version.
type Table struct {
	Root           *Root
	database, name string
	// layout is the one last seen. Describing the table cannot fail, even once it is dropped.
	layout *layout.Layout
	// Projection is nil for all columns.
	Projection []string
	Filter     pushdown.Filter
	// Shortcut is nil except in a copy for one read: see withShortcut.
	Shortcut pushdown.Shortcut
	// Backwards turns every read round: see readExtremeOnly.
	Backwards bool
	// Unread are the columns that read as NULL: see leaveBlobsUnread.
	Unread []int
	// hidesForeignKeys keeps them from the planner: see HideForeignKeys.
	hidesForeignKeys bool
	// hiddenIndexes are kept from the planner.
	hiddenIndexes []string
	// undotsIndexes is set by UndotIndexNames.
	undotsIndexes bool
	// rewritten makes the table seem empty: see RewriteInserter.
	rewritten bool

	schema   sql.Schema
	SchemaOf *layout.Layout
}

var _ interface {
	sql.ProjectedTable
	sql.IndexAddressableTable
	sql.IndexSearchableTable
	sql.IndexedTable
	sql.StatisticsTable
	sql.PrimaryKeyTable
	sql.CommentedTable
	sql.CheckTable
	sql.ForeignKeyTable
	sql.InsertableTable
	sql.ReplaceableTable
	sql.DeletableTable
	sql.TruncateableTable
	sql.AutoIncrementTable
	sql.RewritableTable
	sql.IndexBuildingTable
	sql.CheckAlterableTable
	sql.PrimaryKeyAlterableTable
	sql.CollationAlterableTable
	sql.CommentAlterableTable
	sql.TargetRowSizeTable
	sql.TargetRowSizeAlterableTable
} = (*Table)(nil)

// Current returns the table's present version.
func (t *Table) Current(ctx *sql.Context) (*Contents, error) {
	table, err := t.Root.Get(ctx, t.name)
	if err != nil {
		return nil, err
	} else if table == nil {
		return nil, sql.ErrTableNotFound.New(t.name)
	}
	return table, nil
}

// CurrentLayout is that of the present version, or the last one seen if the table has been dropped.
func (t *Table) CurrentLayout() *layout.Layout {
	if table := t.Root.Changed[t.name]; table != nil && table.Layout != t.layout {
		t.layout = table.Layout
	}
	return t.layout
}

// Name implements sql.Table.
func (t *Table) Name() string { return t.name }

func (t *Table) String() string { return t.name }

// Collation implements sql.Table.
func (t *Table) Collation() sql.CollationID { return t.CurrentLayout().Collation() }

// Comment implements sql.CommentedTable.
func (t *Table) Comment() string { return t.CurrentLayout().Message.Comment }

// Schema implements sql.Table.
func (t *Table) Schema(ctx *sql.Context) sql.Schema {
	l := t.CurrentLayout()
	if isShowing(ctx) && t.Projection == nil {
		return t.shownSchema(ctx, l)
	} else if t.SchemaOf == l {
		return layout.InSessionZone(ctx, t.schema)
	}
	schema := l.Schema(t.database, t.name)
	if execution.UpdatesJoin(ctx) { // in which the engine would mix up the rules of several tables
		for _, column := range schema {
			column.Default, column.OnUpdate, column.Generated = nil, nil, nil
		}
	}
	if naming.IsDotted(t.database) && assignsColumns(ctx) { // where the engine finds those with formulas by their full names
		for _, column := range schema {
			column.DatabaseSource = ""
		}
	}
	for _, position := range t.Unread {
		schema[position].Nullable = true
	}
	if t.Projection != nil {
		schema = project(schema, t.Projection)
	}
	t.schema, t.SchemaOf = slices.Clip(schema), l
	return layout.InSessionZone(ctx, t.schema)
}

func assignsColumns(ctx *sql.Context) bool {
	switch hook.StatementOf(ctx).(type) {
	case *sqlparser.Insert, *sqlparser.Update:
		return true
	}
	return false
}

func project(schema sql.Schema, names []string) sql.Schema {
	projected := make(sql.Schema, 0, len(names))
	for _, name := range names {
		if i := schema.IndexOfColName(name); i >= 0 {
			projected = append(projected, schema[i])
		}
	}
	return projected
}

// PrimaryKeySchema implements sql.PrimaryKeyTable.
func (t *Table) PrimaryKeySchema(ctx *sql.Context) sql.PrimaryKeySchema {
	l := t.CurrentLayout()
	schema := layout.InSessionZone(ctx, l.Schema(t.database, t.name))
	return sql.NewPrimaryKeySchema(schema, slices.Clone(l.Primary.Declared)...)
}

// WithProjections implements sql.ProjectedTable.
func (t *Table) WithProjections(_ *sql.Context, names []string) (sql.Table, error) {
	projected := *t
	projected.Projection, projected.SchemaOf = append([]string{}, names...), nil
	return &projected, nil
}

// Projections implements sql.ProjectedTable.
func (t *Table) Projections() []string { return t.Projection }

// columns returns the positions of the projected columns.
func (t *Table) columns(l *layout.Layout) ([]int, error) {
	if t.Projection == nil {
		return AllColumns(l), nil
	}
	positions := make([]int, len(t.Projection))
	for i, name := range t.Projection {
		if positions[i] = l.ColumnByName(name); positions[i] < 0 {
			return nil, sql.ErrTableColumnNotFound.New(t.name, name)
		}
	}
	return positions, nil
}

// AllColumns lists every position.
func AllColumns(l *layout.Layout) []int {
	positions := make([]int, len(l.Columns))
	for i := range positions {
		positions[i] = i
	}
	return positions
}

// RowCount implements sql.StatisticsTable. A keyless table counts equal rows once. A protected read must not
// take the count for its answer, which would leave nothing in the footprint.
func (t *Table) RowCount(ctx *sql.Context) (count uint64, exact bool, err error) {
	table, err := t.Current(ctx)
	if err != nil {
		return 0, false, err
	}
	return table.Count, !table.Layout.Keyless && t.Root.ReadMode() == SnapshotReads, nil
}

// DataLength implements sql.StatisticsTable, with a guess.
func (t *Table) DataLength(ctx *sql.Context) (uint64, error) {
	const bytesPerValue = 16
	count, _, err := t.RowCount(ctx)
	return count * bytesPerValue * uint64(len(t.CurrentLayout().Columns)), err
}

// GetChecks implements sql.CheckTable.
func (t *Table) GetChecks(ctx *sql.Context) (checks []sql.CheckDefinition, err error) {
	l := t.CurrentLayout()
	for _, check := range l.Message.Checks {
		checks = append(checks, sql.CheckDefinition{
			Name: check.Name, CheckExpression: t.asShown(ctx, l, storedExpression{text: check.Expression}),
			Enforced: check.Enforced, IsNotValid: check.NotValid,
		})
	}
	return checks, nil
}

// Partitions implements sql.Table.
func (t *Table) Partitions(ctx *sql.Context) (sql.PartitionIter, error) {
	if t.rewritten {
		return sql.PartitionsToPartitionIter(), nil
	}
	return t.LookupPartitions(ctx, sql.IndexLookup{})
}

// PartitionRows implements sql.Table.
func (t *Table) PartitionRows(_ *sql.Context, p sql.Partition) (sql.RowIter, error) {
	whole, ok := p.(*partition)
	if !ok {
		return nil, fmt.Errorf("%T is not a partition of %s", p, t.name)
	}
	rows := whole.rows
	return &rows, nil
}

// partition is a read that has not started. Every read is one partition, which is also its own iterator.
type partition struct {
	rows  Rows
	taken bool
}

func (p *partition) Key() []byte { return nil }

func (p *partition) Next(*sql.Context) (sql.Partition, error) {
	if p.taken {
		return nil, io.EOF
	}
	p.taken = true
	return p, nil
}

func (p *partition) Close(*sql.Context) error { return nil }

// IsSameAs holds for the same table of the same revision.
func (t *Table) IsSameAs(other *Table) bool { return t.Root == other.Root && t.name == other.name }

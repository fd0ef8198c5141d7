package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/engine/systable"
)

// go-mysql-server fills a table of information_schema by describing every table of every database. A listing shows it
// only those that the WHERE can let through.

// listsTables picks the tables of information_schema in which TABLE_SCHEMA, CONSTRAINT_SCHEMA and TABLE_NAME name the
// table that a row was made from.
func listsTables(name string) bool {
	return slices.Contains([]string{
		"check_constraints", "columns", "columns_extensions", "key_column_usage", "referential_constraints",
		"st_geometry_columns", "statistics", "table_constraints", "table_constraints_extensions", "tables",
		"tables_extensions", "views",
	}, strings.ToLower(name))
}

// listedTable leaves out the interfaces by which the planner would hand over the whole catalog.
type listedTable interface {
	sql.StatisticsTable
	sql.Databaseable
}

// listing serves one use of such a table, in one statement.
type listing struct {
	listedTable
	where systable.Conditions
	// filled is nil until the first scan.
	filled sql.Table
}

var _ systable.ConditionalTable = (*listing)(nil)

func (l *listing) Told(where systable.Conditions) sql.Table {
	if l.where.AreKnown() {
		return nil
	}
	return &listing{listedTable: l.listedTable, where: where}
}

func (l *listing) PartitionRows(ctx *sql.Context, partition sql.Partition) (_ sql.RowIter, err error) {
	if l.filled == nil {
		catalog := narrowedCatalog{
			Catalog:   sessionOf(ctx).engine.gms.Analyzer.Catalog,
			databases: namesAllowed(ctx, l.where, "table_schema", "constraint_schema"),
			tables:    namesAllowed(ctx, l.where, "table_name"),
		}
		if l.filled, err = catalog.fill(ctx, l.Name()); err != nil {
			return nil, err
		}
	}
	return l.filled.PartitionRows(ctx, partition)
}

// narrowedCatalog lists only some databases and tables, but finds any by its name.
type narrowedCatalog struct {
	sql.Catalog
	databases, tables nameFilter
}

func (c narrowedCatalog) AllDatabases(ctx *sql.Context) []sql.Database {
	all := provider{}.someDatabases(ctx, c.databases, c.tables)
	if c.databases.allows(sql.InformationSchemaDatabaseName) {
		own := sessionOf(ctx).engine.gms.Analyzer.Catalog.InfoSchema
		all = slices.Insert(all, 0, sql.Database(narrowedSchema{own, c.tables}))
	}
	return all
}

// fill gives the engine's own table this catalog. That of columns also needs their defaults resolved, which only the
// planning of a query does.
func (c narrowedCatalog) fill(ctx *sql.Context, name string) (sql.Table, error) {
	t, _, err := newInformationTable(ctx, name)
	if err != nil {
		return nil, err
	}
	t = t.(sql.CatalogTable).AssignCatalog(c)
	if dynamic, ok := t.(sql.DynamicColumnsTable); !ok {
		return t, nil
	} else if columns, err := dynamic.AllColumns(ctx); len(columns) == 0 {
		return t, err
	}
	node, _, _, flags, err := planbuilder.New(ctx, catalogOfOne{c, t}, nil).
		Parse("SELECT column_name FROM information_schema.columns", nil, false)
	if err == nil {
		node, err = sessionOf(ctx).engine.gms.Analyzer.Analyze(ctx, node, nil, flags)
	}
	if err != nil {
		return nil, err
	}
	transform.Inspect(node, func(node sql.Node) bool {
		if resolved, ok := node.(*plan.ResolvedTable); ok {
			t = resolved.UnderlyingTable()
		}
		return true
	})
	return t, nil
}

// catalogOfOne is for planning a query of one known table.
type catalogOfOne struct {
	sql.Catalog
	table sql.Table
}

func (c catalogOfOne) DatabaseTable(ctx *sql.Context, db sql.Database, name string) (sql.Table, sql.Database, error) {
	if db.Name() == sql.InformationSchemaDatabaseName && name == c.table.Name() {
		return c.table, db, nil
	}
	return c.Catalog.DatabaseTable(ctx, db, name)
}

// narrowedSchema is information_schema as it describes itself.
type narrowedSchema struct {
	sql.Database
	tables nameFilter
}

func (d narrowedSchema) GetTableNames(ctx *sql.Context) ([]string, error) {
	names, err := d.Database.GetTableNames(ctx)
	return d.tables.among(names), err
}

// nameFilter allows at least the names that equal one of its own, under a collation for no particular language.
// A nil one allows all.
type nameFilter []string

func namesAllowed(ctx *sql.Context, where systable.Conditions, columns ...string) (names nameFilter) {
	for _, choice := range where.Choices(ctx, columns...) {
		name, isText := choice.Value().(string)
		if !isText || !isPlainName(name) || !isNeutral(choice.Type(ctx)) {
			return nil
		}
		names = append(names, strings.TrimRight(name, " "))
	}
	return names
}

func isPlainName(name string) bool {
	return !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' })
}

// isNeutral is false if the collation of a type may take one plain letter for another.
func isNeutral(t sql.Type) bool {
	text, isText := t.(sql.TypeWithCollation)
	return isText && slices.ContainsFunc(
		[]string{"binary", "_bin", "_general_ci", "_unicode_ci", "_unicode_520_ci", "utf8mb4_0900_ai_ci"},
		func(ending string) bool { return strings.HasSuffix(text.Collation().Name(), ending) })
}

func (f nameFilter) allows(name string) bool {
	return f == nil || !isPlainName(name) ||
		slices.ContainsFunc(f, func(own string) bool { return strings.EqualFold(own, strings.TrimRight(name, " ")) })
}

func (f nameFilter) among(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !f.allows(name) })
}

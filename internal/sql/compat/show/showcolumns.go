package show

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine has two descriptions of a column. SHOW COLUMNS puts a default in quotes and claims the default collation
// for every text. information_schema.columns gives a DATE's default a time, and a key to every column of an index.
// Neither tells of ON UPDATE or of a generated column.
func Columns() hook.Correction {
	return hook.Correction{Name: "showcolumns", Iterator: showColumns, Globals: mendColumnsTable}
}

// mendColumnsTable makes information_schema.COLUMNS agree with SHOW COLUMNS.
func mendColumnsTable() {
	original := information_schema.NewColumnsTable
	information_schema.NewColumnsTable = func() *information_schema.ColumnsTable {
		table := original()
		list := table.RowIter
		table.RowIter = func(ctx *sql.Context, catalog sql.Catalog, columns sql.Schema) (sql.RowIter, error) {
			rows, err := list(ctx, catalog, columns)
			if err != nil {
				return nil, err
			}
			return mendListedColumns(catalog, table.TableSchema, columns, rows), nil
		}
		return table
	}
}

func showColumns(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	show, ok := node.(*plan.ShowColumns)
	if !ok {
		return nil, nil
	}
	var rows []sql.Row
	keys := columnKeys(show.TargetSchema(), show.Indexes)
	var ofView sql.Schema
	if plantree.IsOfNodeType[*plan.SubqueryAlias](show.Child) {
		ofView = columnsOfQuery(ctx, show.Child)
	}
	for _, column := range show.TargetSchema() {
		if column.HiddenSystem && !show.Extended {
			continue
		}
		typ, collation := column.Type.String()+string(coerce.BoundsOf(column)), any(nil)
		if text, ok := column.Type.(sql.TypeWithCollation); ok && text.Collation() != sql.Collation_binary {
			typ, collation = text.StringWithTableCollation(text.Collation()), text.Collation().Name()
		}
		nullable := "NO"
		if column.Nullable || mayBeNull(ofView, column.Name) {
			nullable = "YES"
		}
		row := sql.Row{column.Name, typ, nullable, keys[column.Name], shownDefault(ctx, column), shownExtra(column)}
		if show.Full {
			row = append(slices.Insert(row, 2, collation), "", column.Comment)
		}
		rows = append(rows, row)
	}
	return sql.RowsToRowIter(rows...), nil
}

// mendListedColumns takes the rows of information_schema.columns, and the columns of all tables that they describe.
func mendListedColumns(catalog sql.Catalog, listing, columns sql.Schema, rows sql.RowIter) sql.RowIter {
	type tableName struct{ database, table any }
	schemas, keys := make(map[tableName]sql.Schema), make(map[tableName]map[string]string)
	for _, column := range columns {
		name := tableName{column.DatabaseSource, column.Source}
		schemas[name] = append(schemas[name], column)
	}
	views := make(map[tableName]sql.Schema)
	at := listing.IndexOfColName
	return &plantree.Filtered{RowIter: rows, Keep: func(ctx *sql.Context, row sql.Row) (bool, error) {
		name := tableName{row[at("table_schema")], row[at("table_name")]}
		i := schemas[name].IndexOfColName(row[at("column_name")].(string))
		if i < 0 { // as for a view
			if _, known := views[name]; !known && schemas[name] == nil && row[at("is_nullable")] == "NO" {
				views[name] = columnsOfView(ctx, catalog, name.database.(string), name.table.(string))
			}
			if mayBeNull(views[name], row[at("column_name")].(string)) {
				row[at("is_nullable")] = "YES"
			}
			return true, nil
		}
		column := schemas[name][i]
		row[at("column_default")], row[at("extra")] = shownDefault(ctx, column), shownExtra(column)
		row[at("generation_expression")] = withoutOuterPair(column.Generated.String())
		if bounds := coerce.BoundsOf(column); bounds != "" {
			row[at("column_type")] = column.Type.String() + string(bounds)
			if digits, places, declared := bounds.Places(); declared {
				row[at("numeric_precision")], row[at("numeric_scale")] = digits, places
			}
		}
		if digits, rounded := coerce.TimeDigits(column.Type); rounded {
			row[at("datetime_precision")] = digits
		}
		if keys[name] == nil {
			indexes, err := indexesOf(ctx, catalog, column)
			if err != nil {
				return false, err
			}
			keys[name] = columnKeys(schemas[name], indexes)
		}
		row[at("column_key")] = keys[name][column.Name]
		return true, nil
	}}
}

func indexesOf(ctx *sql.Context, catalog sql.Catalog, column *sql.Column) ([]sql.Index, error) {
	table, _, err := catalog.Table(ctx, column.DatabaseSource, column.Source)
	if indexed, ok := table.(sql.IndexAddressable); ok {
		return indexed.GetIndexes(ctx)
	}
	return nil, err
}

// columnKeys gives PRI to the columns of the primary key, UNI to one that is unique by itself, and MUL to any other
// that begins an index. As in MySQL, the first unique index that takes no NULL stands in for a missing primary key.
func columnKeys(schema sql.Schema, indexes []sql.Index) map[string]string {
	keys := make(map[string]string)
	primary := slices.DeleteFunc(slices.Clone(schema), func(c *sql.Column) bool { return !c.PrimaryKey })
	for _, index := range indexes {
		var parts sql.Schema
		for _, name := range index.Expressions() {
			if i := schema.IndexOfColName(name[len(index.Table())+1:]); i >= 0 {
				parts = append(parts, schema[i])
			}
		}
		switch {
		case len(parts) == 0:
		case index.IsUnique() && len(primary) == 0 && len(index.PrefixLengths()) == 0 &&
			!slices.ContainsFunc(parts, func(c *sql.Column) bool { return c.Nullable || c.Virtual }):
			primary = parts
		case index.IsUnique() && len(parts) == 1:
			keys[parts[0].Name] = "UNI"
		default:
			keys[parts[0].Name] = cmp.Or(keys[parts[0].Name], "MUL")
		}
	}
	for _, column := range primary {
		keys[column.Name] = "PRI"
	}
	return keys
}

func shownDefault(ctx *sql.Context, column *sql.Column) any {
	if column.Default != nil && column.Default.IsLiteral() && scalar.IsMoment(column.Type) {
		if value, err := scalar.FittedDefault(column.Default).Eval(ctx, nil); value != nil && err == nil {
			return scalar.Operand{Value: value, Typ: column.Type}.Text(ctx)
		}
	}
	return information_schema.GetColumnDefault(ctx, column.Default)
}

func shownExtra(column *sql.Column) string {
	var words []string
	switch {
	case column.Generated != nil && column.Virtual:
		return "VIRTUAL GENERATED"
	case column.Generated != nil:
		return "STORED GENERATED"
	case column.AutoIncrement:
		return "auto_increment"
	case !column.Default.IsLiteral():
		words = append(words, "DEFAULT_GENERATED")
	}
	if column.OnUpdate != nil {
		words = append(words, "on update "+withoutOuterPair(column.OnUpdate.String()))
	}
	return strings.Join(words, " ")
}

// withoutOuterPair drops the parentheses that the engine puts around a stored expression.
func withoutOuterPair(text string) string {
	if inner, found := strings.CutPrefix(text, "("); found {
		return strings.TrimSuffix(inner, ")")
	}
	return text
}

package table

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Dolt keeps the definitions of views, triggers and events as rows of one table.
const (
	FragmentTable   = "dolt_schemas"
	viewFragment    = "view"
	triggerFragment = "trigger"
	eventFragment   = "event"
)

type fragment struct {
	name, text, sqlMode string
	extra               sql.JSONWrapper
	row                 sql.Row
}

// collationKey is the member of a view's extra that names the collation of its literals. Dolt passes over it.
const collationKey = "CollationConnection"

func fragmentLayout(ctx *sql.Context) (*layout.Layout, error) {
	const firstTag = layout.SystemTags + 4012
	varchar := func(length int64) sql.Type {
		return types.MustCreateString(sqltypes.VarChar, length, sql.Collation_utf8mb4_0900_ai_ci)
	}
	definition := &layout.Definition{PrimaryKey: []uint64{firstTag, firstTag + 1}, Collation: sql.Collation_Default}
	for i, column := range (sql.Schema{
		{Name: "type", Type: varchar(64)},
		{Name: "name", Type: varchar(64)},
		{Name: "fragment", Type: types.LongText, Nullable: true},
		{Name: "extra", Type: types.JSON, Nullable: true},
		{Name: "sql_mode", Type: varchar(256), Nullable: true},
	}) {
		added, err := layout.NewColumn(ctx, column, firstTag+uint64(i))
		if err != nil {
			return nil, err
		}
		definition.Columns = append(definition.Columns, added)
	}
	return definition.Build()
}

// fragments lists the definitions of one kind; with a name, only that one.
func (r *Root) fragments(ctx *sql.Context, kind, name string) ([]fragment, error) {
	table, err := r.Get(ctx, FragmentTable)
	if table == nil {
		return nil, err
	}
	equal := []any{kind, name}
	if name == "" {
		equal = equal[:1]
	}
	query := Query{Columns: AllColumns(table.Layout)}
	if key := table.Layout.Primary.Declared; len(key) == 2 && table.Layout.Columns[key[0]].Name == "type" {
		for i, value := range equal { // older versions of Dolt numbered the rows instead
			field, err := table.Layout.Primary.Fields[i].Codec.Append(ctx, nil, nil, value)
			if err != nil {
				return nil, err
			}
			query.Equal = append(query.Equal, field)
		}
	}
	rows, err := (&Table{Root: r, name: FragmentTable, layout: table.Layout}).Select(ctx, query)
	if err != nil {
		return nil, err
	}
	all, err := sql.RowIterToRows(ctx, rows)
	var found []fragment
	for _, row := range all {
		text := func(column string) string { return valueOf[string](table.Layout, row, column) }
		if text("type") == kind && (name == "" || reflog.SameName(text("name"), name)) {
			found = append(found, fragment{
				name: text("name"), text: syntax.AsParsed(text("fragment"), text("sql_mode")),
				sqlMode: text("sql_mode"), extra: valueOf[sql.JSONWrapper](table.Layout, row, "extra"), row: row,
			})
		}
	}
	return found, err
}

func (f fragment) view() sql.ViewDefinition {
	view := sql.ViewDefinition{Name: f.name, CreateViewStatement: f.text, SqlMode: f.sqlMode}
	if strings.HasPrefix(strings.ToLower(f.text), "select") { // as older versions of Dolt wrote it
		view.TextDefinition = f.text
		view.CreateViewStatement = fmt.Sprintf("CREATE VIEW `%s` AS %s", strings.ReplaceAll(f.name, "`", "``"), f.text)
	}
	return view
}

// GetViewDefinition implements sql.ViewDatabase.
func (r *Root) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	found, err := r.fragments(ctx, viewFragment, name)
	if len(found) == 0 || name == "" {
		return sql.ViewDefinition{}, false, err
	}
	view, unshown := show.PortableView(ctx, found[0].view())
	return show.ViewToShow(ctx, view, r.collationOf(ctx, found[0])), true, cmp.Or(err, unshown)
}

// AllViews implements sql.ViewDatabase.
func (r *Root) AllViews(ctx *sql.Context) (views []sql.ViewDefinition, err error) {
	found, err := r.fragments(ctx, viewFragment, "")
	for _, f := range found {
		views = append(views, f.view())
	}
	return views, err
}

// ViewCollation gives the collation of a view's literals. That is its database's, unless CreateViewUnder was given one.
func (r *Root) ViewCollation(ctx *sql.Context, name string) (sql.CollationID, error) {
	found, err := r.fragments(ctx, viewFragment, name)
	if len(found) == 0 {
		return r.GetCollation(ctx), err
	}
	return r.collationOf(ctx, found[0]), err
}

// collationOf passes over a record that it cannot read, since users of Dolt can write any.
func (r *Root) collationOf(ctx *sql.Context, view fragment) sql.CollationID {
	if view.extra != nil {
		extra, _ := view.extra.ToInterface(ctx)
		members, _ := extra.(map[string]any)
		recorded, _ := members[collationKey].(string)
		if collation, err := sql.ParseCollation("", recorded, false); recorded != "" && err == nil && collation.Sorter() != nil {
			return collation
		}
	}
	return r.GetCollation(ctx)
}

// CreateView implements sql.ViewDatabase.
func (r *Root) CreateView(ctx *sql.Context, name, _, createStatement string) error {
	return r.CreateViewUnder(ctx, name, createStatement, sql.Collation_Unspecified)
}

// CreateViewUnder also records a collation for the view's literals. Without one, the view's row is just as Dolt writes it,
// so that the same view merges wherever it was made.
func (r *Root) CreateViewUnder(ctx *sql.Context, name, createStatement string, collation sql.CollationID) error {
	if _, _, err := types.MustCreateStringWithDefaults(sqltypes.VarChar, 64).Convert(ctx, name); err != nil {
		return sql.ErrInvalidIdentifier.New(name)
	}
	if stored, _, err := r.Find(ctx, name); stored != "" {
		return sql.ErrTableAlreadyExists.New(name)
	} else if err != nil {
		return err
	}
	extra := `{"CreatedAt":0}`
	if collation != sql.Collation_Unspecified {
		extra = fmt.Sprintf(`{%q:%q,"CreatedAt":0}`, collationKey, collation.Name())
	}
	row := sql.Row{viewFragment, name, createStatement, extra, sql.LoadSqlMode(ctx).String()}
	err := r.editFragments(ctx, func(w *Writer) error { return w.insert(ctx, row) })
	if sql.ErrPrimaryKeyViolation.Is(err) {
		return sql.ErrExistingView.New(ctx.GetCurrentDatabase(), name)
	}
	return err
}

// RestateView gives a view another text, and keeps all else.
func (r *Root) RestateView(ctx *sql.Context, name, text string) error {
	found, err := r.fragments(ctx, viewFragment, name)
	if len(found) == 0 {
		return err
	}
	return r.editFragments(ctx, func(w *Writer) error {
		row := found[0].row.Copy()
		row[w.Table.Layout.ColumnByName("fragment")] = text
		return w.update(ctx, found[0].row, row)
	})
}

// DropView implements sql.ViewDatabase.
func (r *Root) DropView(ctx *sql.Context, name string) error {
	found, err := r.fragments(ctx, viewFragment, name)
	if err != nil {
		return err
	} else if len(found) == 0 {
		return sql.ErrViewDoesNotExist.New(ctx.GetCurrentDatabase(), name)
	}
	return r.editFragments(ctx, func(w *Writer) error { return w.delete(ctx, found[0].row) })
}

// editFragments keeps the table only while it has rows, as Dolt does.
func (r *Root) editFragments(ctx *sql.Context, edit func(*Writer) error) error {
	if err := r.MakeWritable(); err != nil {
		return err
	}
	table, err := r.Get(ctx, FragmentTable)
	if err != nil {
		return err
	}
	if table == nil {
		l, err := fragmentLayout(ctx)
		if err != nil {
			return err
		}
		table = EmptyContents(l)
	}
	w := r.NewWriter(FragmentTable, table)
	defer w.Abandon()
	if err := edit(w); err != nil {
		return err
	}
	if table, err = w.Finish(); err != nil {
		return err
	}
	if table.Count == 0 {
		table = nil
	}
	r.Set(FragmentTable, table)
	return nil
}

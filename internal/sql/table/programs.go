package table

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Dolt keeps the definitions of stored routines in two tables with the same columns. It has functions from 2.8.5 on.
const (
	procedureTable = "dolt_procedures"
	functionTable  = "dolt_user_functions"
)

// HoldsDefinitions reports whether each row of a table is a view, a trigger, an event or a routine.
func HoldsDefinitions(name string) bool {
	return name == FragmentTable || name == procedureTable || name == functionTable
}

// Routine is the definition of a stored procedure or function.
type Routine = sql.StoredProcedureDetails

// Program is the definition of a trigger or an event, for both of which the engine's type of a trigger's has the
// fields.
type Program = sql.TriggerDefinition

// Triggers lists the triggers that Dolt has defined.
func (r *Root) Triggers(ctx *sql.Context) ([]Program, error) { return r.programs(ctx, triggerFragment) }

// Events lists the events that Dolt has defined.
func (r *Root) Events(ctx *sql.Context) ([]Program, error) { return r.programs(ctx, eventFragment) }

func (r *Root) programs(ctx *sql.Context, kind string) (programs []Program, _ error) {
	found, err := r.fragments(ctx, kind, "")
	for _, f := range found {
		programs = append(programs, Program{
			Name: f.name, CreateStatement: f.text, SqlMode: f.sqlMode, CreatedAt: f.createdAt(ctx),
		})
	}
	return programs, err
}

// createdAt reads the one JSON column of a definition. Older versions of Dolt wrote none, and then it is 1970.
func (f fragment) createdAt(ctx *sql.Context) time.Time {
	var extra struct{ CreatedAt float64 }
	for _, value := range f.row {
		if document, isJSON := value.(sql.JSONWrapper); isJSON {
			text, _ := types.JsonToMySqlString(ctx, document)
			_ = json.Unmarshal([]byte(text), &extra)
		}
	}
	return time.Unix(int64(extra.CreatedAt), 0).UTC()
}

// Procedures lists the stored procedures that Dolt has defined.
func (r *Root) Procedures(ctx *sql.Context) ([]Routine, error) {
	procedures, err := r.routines(ctx, procedureTable)
	for i, procedure := range procedures {
		procedures[i].CreateStatement = syntax.AsParsed(procedure.CreateStatement, procedure.SqlMode)
	}
	return procedures, err
}

// Functions lists the stored functions that Dolt has defined.
func (r *Root) Functions(ctx *sql.Context) ([]Routine, error) { return r.routines(ctx, functionTable) }

func (r *Root) routines(ctx *sql.Context, tableName string) (routines []Routine, _ error) {
	table, err := r.Get(ctx, tableName)
	if table == nil {
		return nil, err
	}
	l := table.Layout
	rows, err := (&Table{Root: r, name: tableName, layout: l}).Select(ctx, Query{Columns: AllColumns(l)})
	if err != nil {
		return nil, err
	}
	all, err := sql.RowIterToRows(ctx, rows)
	for _, row := range all {
		text, _, err := sql.Unwrap[string](ctx, valueOf[any](l, row, "create_stmt")) // a long one is kept outside its row
		if err != nil {
			return nil, err
		}
		routines = append(routines, Routine{
			Name:            valueOf[string](l, row, "name"),
			CreateStatement: text,
			SqlMode:         valueOf[string](l, row, "sql_mode"),
			CreatedAt:       valueOf[time.Time](l, row, "created_at"),
			ModifiedAt:      valueOf[time.Time](l, row, "modified_at"),
		})
	}
	return routines, err
}

// valueOf reads a column of one of Dolt's own tables. It is zero if NULL, or if that version of Dolt lacked the column.
func valueOf[T any](l *layout.Layout, row sql.Row, column string) (value T) {
	if i := slices.IndexFunc(l.Columns, func(c layout.Column) bool { return c.Name == column }); i >= 0 {
		value, _ = row[i].(T)
	}
	return value
}

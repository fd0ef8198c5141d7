package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/show"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// described is a database as SHOW and information_schema see it, with the triggers, procedures and events that
// came from Dolt. CALL sees them too. No other statement must, or go-mysql-server would run the triggers.
type described struct {
	database
	// amongAll says that the statement goes through all databases, so that one bad table must not end it.
	amongAll bool
	// tables picks those that are listed, views included.
	tables nameFilter
}

var _ interface {
	sql.TriggerDatabase
	show.RoutineDatabase
} = described{}

func (st *statementState) isShow() bool {
	_, isShow := st.meant.AST.(*sqlparser.Show)
	return isShow
}

func (st *statementState) changesRows() bool {
	switch st.meant.AST.(type) {
	case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Load:
		return true
	}
	return false
}

func (st *statementState) isAboutTrigger() bool {
	ddl, isDDL := st.meant.AST.(*sqlparser.DDL)
	return isDDL && ddl.TriggerSpec != nil
}

func (st *statementState) isDrop() bool {
	ddl, isDDL := st.meant.AST.(*sqlparser.DDL)
	return isDDL && ddl.Action == sqlparser.DropStr
}

func (d described) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	if !d.amongAll {
		return d.database.GetTableInsensitive(ctx, name)
	}
	checkout, err := d.open(ctx)
	if err != nil {
		return nil, false, err
	}
	if unreadable, found := checkout.Root.FindUnreadable(ctx, name); found {
		ctx.Warn(mysql.ERUnknownError, "table %s.%s is shown without columns: %v", d.name, name, unreadable.Reason)
		return unreadable, true, nil
	}
	return d.table(ctx, checkout, name)
}

func (d described) AllViews(ctx *sql.Context) ([]sql.ViewDefinition, error) {
	views, err := d.database.AllViews(ctx)
	return slices.DeleteFunc(views, func(view sql.ViewDefinition) bool { return !d.tables.allows(view.Name) }), err
}

func (d described) GetTriggers(ctx *sql.Context) (triggers []sql.TriggerDefinition, err error) {
	err = d.withRoot(ctx, func(root *table.Root) (err error) {
		triggers, err = root.Triggers(ctx)
		return err
	})
	if d.amongAll { // information_schema fails for every database if one trigger cannot be planned
		triggers = slices.DeleteFunc(triggers, func(trigger table.Program) bool {
			_, err := d.plan(ctx, trigger)
			if err != nil {
				d.warnLeftOut(ctx, trigger, err)
			}
			return err != nil
		})
	}
	return triggers, d.unlessBranchless(ctx, err)
}

// plan builds the statement that created a program, with the names in it meaning those of this database.
func (d described) plan(ctx *sql.Context, program table.Program) (sql.Node, error) {
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(d.name)
	builder := planbuilder.New(ctx, sessionOf(ctx).engine.gms.Analyzer.Catalog, nil)
	builder.SetParserOptions(sql.NewSqlModeFromString(program.SqlMode).ParserOptions())
	node, _, _, _, err := builder.Parse(program.CreateStatement, nil, false)
	return node, err
}

func (d described) warnLeftOut(ctx *sql.Context, program table.Program, cause error) {
	ctx.Warn(mysql.ERUnknownError, "%s.%s is left out: %v", d.name, program.Name, cause)
}

func (d described) GetStoredProcedures(ctx *sql.Context) (procedures []sql.StoredProcedureDetails, err error) {
	err = d.withRoot(ctx, func(root *table.Root) (err error) {
		procedures, err = root.Procedures(ctx)
		return err
	})
	return procedures, d.unlessBranchless(ctx, err)
}

func (d described) GetStoredFunctions(ctx *sql.Context) (functions []table.Routine, err error) {
	err = d.withRoot(ctx, func(root *table.Root) (err error) {
		functions, err = root.Functions(ctx)
		return err
	})
	return functions, d.unlessBranchless(ctx, err)
}

func (d described) GetStoredProcedure(ctx *sql.Context, name string) (sql.StoredProcedureDetails, bool, error) {
	procedures, err := d.GetStoredProcedures(ctx)
	for _, procedure := range procedures {
		if strings.EqualFold(procedure.Name, name) {
			return procedure, true, err
		}
	}
	return sql.StoredProcedureDetails{}, false, err
}

func (d described) DropTrigger(ctx *sql.Context, name string) error {
	return d.withRoot(ctx, func(root *table.Root) error { return root.DropTrigger(ctx, name) })
}

var errPrograms = hook.Unsupported(
	"triggers, stored procedures and events can be defined only in Dolt; a trigger can be dropped here")

func (described) CreateTrigger(*sql.Context, sql.TriggerDefinition) error { return errPrograms }
func (described) SaveStoredProcedure(*sql.Context, sql.StoredProcedureDetails) error {
	return errPrograms
}
func (described) DropStoredProcedure(*sql.Context, string) error { return errPrograms }

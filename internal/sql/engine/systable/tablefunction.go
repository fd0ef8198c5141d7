package systable

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/engine/cmdline"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// call is one use of a table function.
type call struct {
	cmdline.Line
	ctx  *sql.Context
	host Host
	// at is the database and revision that the call reads.
	at vcs.Name
}

// tableFunctions take their arguments as procedures do. They are called while a statement is planned, since the
// columns of a result may depend on the arguments.
var tableFunctions = map[string]func(*call) (*computedTable, error){
	"dolt_log":          (*call).log,
	"dolt_diff":         (*call).diff,
	"dolt_diff_stat":    (*call).diffStat,
	"dolt_diff_summary": (*call).diffSummary,
	"dolt_schema_diff":  (*call).schemaDiff,

	"dolt_preview_merge_conflicts":         (*call).conflicts,
	"dolt_preview_merge_conflicts_summary": (*call).conflictSummary,
}

// tableFunction is never a node of a plan: the planner only asks it for an instance, which is an ordinary table.
type tableFunction struct {
	sql.TableFunction
	host Host
	name string
}

func (f tableFunction) NewInstance(ctx *sql.Context, db sql.Database, args []sql.Expression) (sql.Node, error) {
	c := &call{Line: cmdline.New(f.name, nil), ctx: ctx, host: f.host, at: f.host.Locate(db.Name())}
	for _, arg := range args {
		text, err := f.argument(ctx, arg)
		if err != nil {
			return nil, err
		}
		c.Words = append(c.Words, text)
	}
	t, err := tableFunctions[f.name](c)
	if err != nil {
		return nil, err
	}
	return plan.NewResolvedTable(t.called(f.host, db.Name(), f.name), db, nil), nil
}

func (f tableFunction) argument(ctx *sql.Context, arg sql.Expression) (string, error) {
	needsRows := transform.InspectExpr(ctx, arg, func(_ *sql.Context, part sql.Expression) bool {
		switch part.(type) {
		case *expression.GetField, *plan.Subquery, *expression.BindVar:
			return true
		}
		return false
	})
	if needsRows {
		return "", hook.Unsupported("the arguments of %s cannot use columns or subqueries; set a variable first",
			f.name)
	}
	value, err := arg.Eval(ctx, nil)
	if err != nil {
		return "", err
	} else if value == nil {
		return "", sql.ErrInvalidArgumentDetails.New(f.name, "NULL")
	}
	text, _, err := types.ConvertToCollatedString(ctx, value, arg.Type(ctx))
	return text, err
}

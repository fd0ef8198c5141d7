package engine

import (
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/spf13/pflag"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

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

var _ sql.TableFunctionProvider = provider{}

func (provider) TableFunction(_ *sql.Context, name string) (sql.TableFunction, bool) {
	name = strings.ToLower(name)
	return tableFunction{name: name}, tableFunctions[name] != nil
}

func (p provider) WithTableFunctions(added ...sql.TableFunction) (sql.TableFunctionProvider, error) {
	return extendedProvider{p, added}, nil
}

// extendedProvider has more table functions. The engine's own test suite asks for one.
type extendedProvider struct {
	provider
	added []sql.TableFunction
}

func (p extendedProvider) TableFunction(ctx *sql.Context, name string) (sql.TableFunction, bool) {
	for _, f := range p.added {
		if strings.EqualFold(f.Name(), name) {
			return f, true
		}
	}
	return p.provider.TableFunction(ctx, name)
}

// tableFunction is never a node of a plan: the planner only asks it for an instance, which is an ordinary table.
type tableFunction struct {
	sql.TableFunction
	name string
}

func (f tableFunction) NewInstance(ctx *sql.Context, db sql.Database, args []sql.Expression) (sql.Node, error) {
	s := sessionOf(ctx)
	c := &call{FlagSet: pflag.NewFlagSet(f.name, pflag.ContinueOnError), ctx: ctx, session: s, at: s.locate(db.Name())}
	c.SetOutput(io.Discard)
	for _, arg := range args {
		text, err := f.argument(ctx, arg)
		if err != nil {
			return nil, err
		}
		c.args = append(c.args, text)
	}
	t, err := tableFunctions[f.name](c)
	if err != nil {
		return nil, err
	}
	return plan.NewResolvedTable(t.called(db.Name(), f.name), db, nil), nil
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

// hasTableFunction reports whether a statement's columns may depend on more than the tables that it names.
func hasTableFunction(ast sqlparser.Statement) (found bool) {
	syntax.Inspect(ast, func(node sqlparser.SQLNode) {
		_, calls := node.(*sqlparser.TableFuncExpr)
		found = found || calls
	})
	return found
}

package engine

import (
	"cmp"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// updateByKey runs a plain UPDATE of one row, for which planning would be most of the work. It returns
// table.ErrNeedsPlan for any other statement.
func (s executor) updateByKey(ctx *sql.Context, statement Statement, bindings Bindings) (sql.RowIter, error) {
	ast, ok := statement.AST.(*sqlparser.Update)
	if !ok || statement.AST != s.current.meant.AST || !s.settings.ordinary || s.locks != nil ||
		s.engine.config.PlansEveryUpdate {
		return nil, table.ErrNeedsPlan
	}
	update, err := s.findRowUpdate(ctx, ast, bindings)
	if errors.Is(err, table.ErrNeedsPlan) {
		return nil, err
	}
	sql.IncrementStatusVariable(ctx, "Questions", 1)
	sql.IncrementStatusVariable(ctx, "Com_update", 1)
	if err != nil {
		return nil, err
	}
	ctx.ClearWarnings()
	if err := update.Apply(ctx); err != nil {
		return nil, err
	}
	s.engine.updatesByKey.Add(1)
	last := ctx.GetLastQueryInfo()
	last.RowCount.Store(1)
	last.FoundRows.Store(1)
	result := types.OkResult{RowsAffected: 1, Info: plan.UpdateInfo{Matched: 1, Updated: 1}}
	return sql.RowsToRowIter(sql.Row{result}), nil
}

func (s executor) findRowUpdate(ctx *sql.Context, ast *sqlparser.Update, bindings Bindings) (*table.RowUpdate, error) {
	name, ok := plainTarget(ast)
	in := database{cmp.Or(name.DbQualifier.String(), s.GetCurrentDatabase())}
	if !ok || in.name == "" || strings.EqualFold(in.name, sql.InformationSchemaDatabaseName) {
		return nil, table.ErrNeedsPlan
	}
	found, _, err := in.GetTableInsensitive(ctx, name.Name.String())
	if err != nil && !vcs.IsNotFound(err) && !sql.ErrDatabaseNotFound.Is(err) {
		return nil, err
	}
	t, isStored := found.(*table.Table)
	if !isStored {
		return nil, table.ErrNeedsPlan
	}
	return t.UpdateByKey(ctx, ast.Exprs, ast.Where.Expr, bindings)
}

// plainTarget gives the table of an UPDATE that has no clauses but SET and WHERE.
func plainTarget(ast *sqlparser.Update) (name sqlparser.TableName, ok bool) {
	if len(ast.TableExprs) != 1 || ast.Where == nil || ast.Ignore != "" || ast.With != nil || ast.OrderBy != nil ||
		ast.Limit != nil || ast.Returning != nil {
		return name, false
	}
	source, ok := ast.TableExprs[0].(*sqlparser.AliasedTableExpr)
	if !ok || !source.As.IsEmpty() || source.AsOf != nil || source.Hints != nil || source.Partitions != nil {
		return name, false
	}
	name, ok = source.Expr.(sqlparser.TableName)
	return name, ok && name.SchemaQualifier.IsEmpty()
}

// UpdatesByKey counts the statements that have changed a row without a plan.
func (e *Engine) UpdatesByKey() uint64 { return e.updatesByKey.Load() }

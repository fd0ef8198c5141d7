package show

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine ignores the FROM of SHOW TRIGGERS if there is a current database. And it plans the definitions of triggers
// and procedures in the current database, so that it fails or leaves them out where that is another, or none.
func Programs() hook.Correction {
	return hook.Correction{
		Name:      "showprograms",
		Statement: keepTriggersDatabase,
		Rules:     map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"loadTriggers": inTriggersDatabase},
		Iterator:  listRoutinesInSomeDatabase,
	}
}

func keepTriggersDatabase(statement sqlparser.Statement) (sqlparser.Statement, error) {
	show, ok := statement.(*sqlparser.Show)
	if ok && strings.EqualFold(show.Type, "triggers") && show.ShowTablesOpt != nil {
		show.Table.DbQualifier = sqlparser.NewTableIdent(show.ShowTablesOpt.DbName)
	}
	return statement, nil
}

func inTriggersDatabase(rule analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, node sql.Node, scope *plan.Scope, rules analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		source := node
		for len(source.Children()) == 1 {
			source = source.Children()[0]
		}
		if show, ok := source.(*plan.ShowTriggers); ok {
			defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
			ctx.SetCurrentDatabase(show.Database().Name())
		}
		return rule(ctx, a, node, scope, rules, flags)
	}
}

// listRoutinesInSomeDatabase can take any, since the body of a procedure is not planned.
func listRoutinesInSomeDatabase(
	ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row,
) (sql.RowIter, error) {
	table, ok := node.(*plan.ResolvedTable)
	if !ok || ctx.GetCurrentDatabase() != "" {
		return nil, nil
	}
	if _, ok := table.UnderlyingTable().(analyzer.RoutineTable); !ok {
		return nil, nil
	}
	ctx.SetCurrentDatabase(sql.InformationSchemaDatabaseName)
	defer ctx.SetCurrentDatabase("")
	rows, err := executor.Build(ctx, node, row)
	if err != nil {
		return nil, err
	}
	all, err := sql.RowIterToRows(ctx, rows)
	return sql.RowsToRowIter(all...), err
}

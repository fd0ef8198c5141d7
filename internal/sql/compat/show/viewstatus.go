package show

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine leaves views out of SHOW TABLE STATUS, which is where mysqldump looks to tell a view from a table.
func ViewStatus() hook.Correction {
	return hook.Correction{Name: "viewstatus", Iterator: showViewStatus}
}

func showViewStatus(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	status, ok := node.(*plan.ShowTableStatus)
	if !ok {
		return nil, nil
	}
	db, ok := status.Database().(sql.ViewDatabase)
	if !ok {
		return nil, nil
	}
	tables, err := rowexec.NewBuilder(nil, sql.EngineOverrides{}).Build(ctx, status, row)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, tables)
	if err != nil {
		return nil, err
	}
	views, err := db.AllViews(ctx)
	for _, view := range views {
		described := make(sql.Row, len(status.Schema(ctx)))
		described[0], described[len(described)-1] = view.Name, "VIEW"
		rows = append(rows, described)
	}
	slices.SortFunc(rows, func(a, b sql.Row) int { return cmp.Compare(a[0].(string), b[0].(string)) })
	return sql.RowsToRowIter(rows...), err
}

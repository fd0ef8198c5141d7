package engine

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A view that Dolt or an earlier release made has bare names and NATURAL joins, which a change of columns can bind anew.
// Only then is its text restated, as a new view's is.

// alterKeepingViews is alter, after which the names in the views of the table's database mean what they meant before.
func (s executor) alterKeepingViews(ctx *sql.Context, alter *sqlparser.AlterTable) (sql.Schema, sql.RowIter, error) {
	home := database{cmp.Or(alter.Table.DbQualifier.String(), s.GetCurrentDatabase())}
	var loose []looseView
	if slices.ContainsFunc(alter.Statements, func(c *sqlparser.DDL) bool { return c.ColumnAction != "" }) {
		loose = s.looseViews(ctx, home)
	}
	schema, rows, err := s.alter(ctx, alter)
	if err != nil || loose == nil {
		return schema, rows, err
	}
	result, err := sql.RowIterToRows(ctx, rows)
	for _, view := range loose {
		if err == nil && s.pinned(ctx, home, view.ViewDefinition) != view.meaning {
			err = home.withRoot(ctx, func(root *table.Root) error { return root.RestateView(ctx, view.Name, view.meaning) })
		}
	}
	return schema, sql.RowsToRowIter(result...), err
}

type looseView struct {
	sql.ViewDefinition
	// meaning is its text with the names pinned.
	meaning string
}

// looseViews passes over what it cannot read, since a broken view does not keep a table from being altered.
func (s executor) looseViews(ctx *sql.Context, home database) (loose []looseView) {
	var views []sql.ViewDefinition
	_ = home.withRoot(ctx, func(root *table.Root) (err error) {
		views, err = root.AllViews(ctx)
		return err
	})
	for _, view := range views {
		if meaning := s.pinned(ctx, home, view); meaning != view.CreateViewStatement {
			loose = append(loose, looseView{view, meaning})
		}
	}
	return loose
}

// pinned gives the view's own text if its names cannot be resolved.
func (s executor) pinned(ctx *sql.Context, home database, view sql.ViewDefinition) string {
	defer s.SetCurrentDatabase(s.GetCurrentDatabase())
	s.SetCurrentDatabase(home.name)
	defer s.PlanAgain()()
	s.current.columnNames = nil
	defer func() { s.current.columnNames = nil }()
	options := sql.NewSqlModeFromString(view.SqlMode).ParserOptions()
	text, err := naming.PinNames(ctx, view.CreateViewStatement, options, s.columnNames(ctx, nil))
	if err != nil {
		return view.CreateViewStatement
	}
	return text
}

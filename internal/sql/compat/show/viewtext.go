package show

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine shows a view without its list of columns, and with its comments. Dump tools put that text inside a
// comment, which one of its own would end early or never let end.
func ViewText() hook.Correction {
	return hook.Correction{Name: "viewtext", Iterator: showView}
}

// ViewToShow puts a view's list of columns before its query, and its collation after, if the session's statement is a
// SHOW. SHOW CREATE VIEW keeps nothing else of the definition.
func ViewToShow(ctx *sql.Context, view sql.ViewDefinition, madeUnder sql.CollationID) sql.ViewDefinition {
	session, ours := ctx.Session.(hook.Session)
	if !ours {
		return view
	}
	if _, shows := session.Statement().(*sqlparser.Show); !shows {
		return view
	}
	statement, text, _, _ := syntax.NewParser(sql.NewMysqlParser()).
		ParseWithOptions(ctx.Context, view.CreateViewStatement, ';',
			false, sql.NewSqlModeFromString(view.SqlMode).ParserOptions())
	create, ok := statement.(*sqlparser.DDL)
	if !ok || create.ViewSpec == nil {
		return view
	}
	query := strings.TrimSpace(text[create.SubStatementPositionStart:create.SubStatementPositionEnd])
	if len(create.ViewSpec.Columns) > 0 {
		var names []string
		for _, column := range create.ViewSpec.Columns {
			names = append(names, column.String())
		}
		query = listOfColumns(names) + " AS " + query
	}
	view.TextDefinition = derive.MarkView(query, madeUnder)
	return view
}

func listOfColumns(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(name)
	}
	return "(" + strings.Join(quoted, ", ") + ")"
}

func showView(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	show, ok := node.(*plan.ShowCreateTable)
	if !ok {
		return nil, nil
	}
	view, ok := show.Child.(*plan.SubqueryAlias)
	if !ok {
		return nil, nil
	}
	text := strings.TrimSpace(
		syntax.QuotedOrComment.ReplaceAllStringFunc(functions.WithMemberOf(view.TextDefinition), keepQuoted),
	)
	isCalled := func(column *sql.Column, name string) bool { return reflog.SameName(column.Name, name) }
	switch {
	case strings.HasPrefix(text, "(`"): // from ViewToShow, since no query begins so
	case len(view.ColumnNames) > 0 && !slices.EqualFunc(view.Child.Schema(ctx), view.ColumnNames, isCalled):
		text = listOfColumns(view.ColumnNames) + " AS " + text
	default:
		text = "AS " + text
	}
	text = "CREATE VIEW " + sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(view.Name()) + " " + text
	charset, err := ctx.GetSessionVariable(ctx, "character_set_client")
	if err != nil {
		return nil, err
	}
	_, collation, isMarked := derive.UnmarkView(view.TextDefinition) // under which a dump makes the view again
	if !isMarked {
		collation = ctx.GetCollation()
	}
	return sql.RowsToRowIter(sql.Row{view.Name(), text, charset, collation.Name()}), nil
}

func keepQuoted(match string) string {
	switch {
	case strings.ContainsAny(match[:1], "'\"`"):
		return match
	case strings.HasPrefix(match, "*/*"): // a star, and a comment after it
		return "* "
	}
	return " "
}

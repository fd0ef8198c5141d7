package compat

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine shows a view without its list of columns, and with its comments. Dump tools put that text inside a
// comment, which one of its own would end early or never let end.
func init() { register(Correction{Name: "viewtext", Iterator: showView}) }

// endViewText mends where the parser says that a view's query ends: that may be past the statement, or after the first
// word of WITH CHECK OPTION.
func endViewText(create *sqlparser.DDL, statement string) {
	end := min(create.SubStatementPositionEnd, len(statement))
	if create.ViewSpec.CheckOption != sqlparser.ViewCheckOptionUnspecified {
		end = len(statement[:end]) - len(trailingWith.FindString(statement[:end]))
	}
	create.SubStatementPositionEnd = end
}

var trailingWith = regexp.MustCompile(`(?i)\s*\bwith\s*$`)

// quotedOrComment matches a quoted text or name, a comment, or either end of a comment whose content is run.
var quotedOrComment = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`|" +
	`/\*!\d*|/\*.*?\*/|\*/\*.*?\*/|\*/|#[^\n]*|--(?:[^\S\n][^\n]*|\n|$)`)

func showView(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	show, ok := node.(*plan.ShowCreateTable)
	if !ok {
		return nil, nil
	}
	view, ok := show.Child.(*plan.SubqueryAlias)
	if !ok {
		return nil, nil
	}
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	head := quote(view.Name())
	isCalled := func(column *sql.Column, name string) bool { return strings.EqualFold(column.Name, name) }
	if len(view.ColumnNames) > 0 && !slices.EqualFunc(view.Child.Schema(ctx), view.ColumnNames, isCalled) {
		names := slices.Clone(view.ColumnNames)
		for i := range names {
			names[i] = quote(names[i])
		}
		head += " (" + strings.Join(names, ", ") + ")"
	}
	query := strings.TrimSpace(quotedOrComment.ReplaceAllStringFunc(view.TextDefinition, keepQuoted))
	charset, err := ctx.GetSessionVariable(ctx, "character_set_client")
	if err != nil {
		return nil, err
	}
	collation, err := ctx.GetSessionVariable(ctx, "collation_connection")
	return sql.RowsToRowIter(sql.Row{view.Name(), "CREATE VIEW " + head + " AS " + query, charset, collation}), err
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

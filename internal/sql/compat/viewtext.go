package compat

import (
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine shows a view as it was typed. Dump tools put that text inside a comment, which one of its own would end
// early or never let end.
func init() { register(Correction{Name: "viewtext", Node: showViewWithoutComments}) }

// quotedOrComment matches a quoted text or name, a comment, or either end of a comment whose content is run.
var quotedOrComment = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`|" +
	`/\*!\d*|/\*.*?\*/|\*/\*.*?\*/|\*/|#[^\n]*|--(?:[^\S\n][^\n]*|\n|$)`)

func showViewWithoutComments(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if show, ok := node.(*plan.ShowCreateTable); ok {
		if view, ok := show.Child.(*plan.SubqueryAlias); ok {
			view.TextDefinition = strings.TrimSpace(quotedOrComment.ReplaceAllStringFunc(view.TextDefinition,
				keepQuoted))
		}
	}
	return node, transform.SameTree, nil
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

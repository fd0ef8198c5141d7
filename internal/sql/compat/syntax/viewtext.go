package syntax

import (
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// endViewText mends where the parser says that a view's query ends: that may be past the statement, or after the first
// word of WITH CHECK OPTION. It also passes over the character after AS, which need not be a space.
func endViewText(create *sqlparser.DDL, statement string) {
	if start := create.SubStatementPositionStart; start >= len("AS(") && start <= len(statement) &&
		strings.EqualFold(
			statement[start-len("AS("):start-1],
			"AS",
		) && strings.Contains("(/#-", statement[start-1:start]) {
		create.SubStatementPositionStart--
	}
	end := min(create.SubStatementPositionEnd, len(statement))
	if create.ViewSpec.CheckOption != sqlparser.ViewCheckOptionUnspecified {
		end = len(statement[:end]) - len(trailingWith.FindString(statement[:end]))
	}
	create.SubStatementPositionEnd = end
}

var trailingWith = regexp.MustCompile(`(?i)\s*\bwith\s*$`)

// QuotedOrComment matches a quoted text or name, a comment, or either end of a comment whose content is run.
var QuotedOrComment = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`|" +
	`/\*!\d*|/\*.*?\*/|\*/\*.*?\*/|\*/|#[^\n]*|--(?:[^\S\n][^\n]*|\n|$)`)

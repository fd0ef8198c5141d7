package syntax

import (
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser gives the variable @id and the column `@id` the same syntax, and the planner tries columns first. Only the
// tokens tell them apart. So in our syntax trees a user variable is always spelt @`id`, which no column matches.

// IsVariable holds for a user variable or a system variable.
func IsVariable(name *sqlparser.ColName) bool {
	return strings.HasPrefix(name.Name.String(), "@`") || strings.HasPrefix(name.Name.String(), "@@")
}

// VariableName takes off the quotes that the planner leaves on the name of a user variable, after INTO and elsewhere.
// They can be no part of it.
func VariableName(planned string) string { return strings.Trim(planned, "`") }

// markVariables is for a statement without a column that looks like a variable, whose text is left as it was written.
func markVariables(statement sqlparser.Statement) {
	EachSyntaxNode(statement, func(column *sqlparser.ColName) {
		if name, found := strings.CutPrefix(column.Name.String(), "@"); found && column.Qualifier.IsEmpty() &&
			!IsVariable(column) {
			column.Name = sqlparser.NewColIdent("@`" + name + "`")
		}
	})
}

// UnmarkVariables is for a table's definition, whose stored text may have the column @id without quotes.
func UnmarkVariables(definition sqlparser.SQLNode) {
	WalkWhole(definition, func(node sqlparser.SQLNode) bool {
		if column, ok := node.(*sqlparser.ColName); ok && strings.HasPrefix(column.Name.String(), "@`") {
			column.Name = sqlparser.NewColIdent("@" + VariableName(column.Name.String()[1:]))
		}
		return true
	})
}

// hasColumnLikeVariable reports whether the first statement of a text has a quoted name that begins with @.
func hasColumnLikeVariable(text string, options sqlparser.ParserOptions) (found bool) {
	if strings.Contains(text, "`@") || options.AnsiQuotes && strings.Contains(text, `"@`) {
		lex.EachToken(text, options, func(token lex.Token) {
			found = found || token.Kind == sqlparser.ID && strings.HasPrefix(token.Value, "@") && !token.Is(token.Value)
		})
	}
	return found
}

func mayHaveQuotedVariable(text string) bool {
	return strings.Contains(text, "@`") || strings.Contains(text, "@'") || strings.Contains(text, `@"`)
}

func isUserVariable(token lex.Token) bool {
	return token.Kind == sqlparser.ID && strings.HasPrefix(token.Value, "@") && !strings.HasPrefix(token.Value, "@@") &&
		token.Is(token.Value)
}

// isQuotedAfter holds for the two tokens that the scanner makes of @'name'.
func isQuotedAfter(sign, name lex.Token) bool {
	return isUserVariable(sign) && sign.Value == "@" && strings.ContainsAny(name.Source[:min(1, len(name.Source))], `'"`)
}

var scannableVariable = regexp.MustCompile("^@`[\\w. ]*`$")

// inBackquotes gives the source of a variable under a name, which may have its backquotes already.
func inBackquotes(variable lex.Token, name string) (string, error) {
	if !strings.HasPrefix(name, "`") {
		name = "`" + name + "`"
	}
	if !scannableVariable.MatchString("@" + name) {
		return variable.Source,
			hook.Unsupported("the name of a user variable may have only ASCII letters, digits, _, dots and spaces")
	}
	return strings.TrimSuffix(variable.Source, variable.Value) + "@" + name, nil
}

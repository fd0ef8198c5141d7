package show

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// PortableView restates the view that the session's SHOW CREATE names, so that it means the same when a dump is loaded.
// A dump carries no sql_mode for a view, and may go into a database of another name.
func PortableView(ctx *sql.Context, view sql.ViewDefinition) (sql.ViewDefinition, error) {
	session, ours := ctx.Session.(hook.Session)
	if !ours {
		return view, nil
	}
	show, shows := session.Statement().(*sqlparser.Show)
	if !shows || !strings.HasPrefix(strings.ToLower(show.Type), "create") ||
		!reflog.SameName(show.Table.Name.String(), view.Name) {
		return view, nil
	}
	home := ""
	if named := show.Table.DbQualifier.String(); named == "" || reflog.SameName(named, ctx.GetCurrentDatabase()) {
		home, _, _ = strings.Cut(ctx.GetCurrentDatabase(), "/")
	}
	options := sql.NewSqlModeFromString(view.SqlMode).ParserOptions()
	text, err := portableText(ctx, view.CreateViewStatement, options, home)
	if err != nil || text == view.CreateViewStatement {
		return view, err
	}
	text, err = portableText(ctx, withAliases(ctx, view.CreateViewStatement, options), options, home)
	return sql.ViewDefinition{Name: view.Name, CreateViewStatement: text}, err
}

func portableText(ctx *sql.Context, text string, options sqlparser.ParserOptions, home string) (string, error) {
	meant, err := parseView(ctx, text, options)
	if err != nil {
		return text, nil //nolint:nilerr // a broken view is shown as it is stored
	}
	if options.AnsiQuotes || options.PipesAsConcat {
		text = inDefaultMode(text, options)
		restated, err := parseView(ctx, text, sqlparser.ParserOptions{})
		if err != nil || meaningOf(restated) != meaningOf(meant) {
			return text, hook.Unsupported("showing this view outside its sql_mode; create it again with CONCAT for ||")
		}
	}
	if text = escapeLiterals(text); home == "" {
		return text, nil
	}
	return withoutHome(ctx, text, home), nil
}

// withAliases keeps the name of each result that is named by its text, since restating may change that text.
func withAliases(ctx *sql.Context, text string, options sqlparser.ParserOptions) string {
	statement, err := sqlparser.ParseWithOptions(ctx, text, options)
	if err != nil {
		return text
	}
	results := slices.DeleteFunc(naming.UnnamedResults(statement, text), func(result naming.UnnamedResult) bool {
		isRead := strings.Contains(text, naming.QuoteName(result.Name)) // as where an earlier release spelt out a star
		return !result.FitsColumn() && !isRead || strings.Contains(result.Name, functions.MemberFunction)
	})
	return naming.WithAliases(text, results)
}

func parseView(ctx *sql.Context, text string, options sqlparser.ParserOptions) (sqlparser.Statement, error) {
	statement, _, _, err := syntax.NewParser(sql.NewMysqlParser()).
		ParseWithOptions(ctx.Context, text, ';', false, options)
	return statement, err
}

// meaningOf prints a statement without the spelling of its results.
func meaningOf(statement sqlparser.Statement) string {
	syntax.WalkSyntax(statement, func(node sqlparser.SQLNode) bool {
		if result, ok := node.(*sqlparser.AliasedExpr); ok {
			result.InputExpression = ""
		}
		return true
	})
	return sqlparser.String(statement)
}

// inDefaultMode restates names in double quotes, and `a || b`. It knows only plain operands, so the result must be
// checked.
func inDefaultMode(text string, options sqlparser.ParserOptions) string {
	tokens, rest := lex.Tokenize(text, options)
	for i, token := range tokens {
		if quoted := `"` + strings.ReplaceAll(token.Value, `"`, `""`) + `"`; token.Kind == sqlparser.ID {
			if before, found := strings.CutSuffix(token.Source, quoted); found {
				tokens[i].Source = before + naming.QuoteName(token.Value)
			}
		}
	}
	if options.PipesAsConcat {
		tokens = lex.PipesAsCalls(tokens)
	}
	return naming.SourceOf(tokens) + rest
}

// withoutHome leaves out the name of the view's own database, as MySQL does if the view names no other. Only the syntax
// tells that from a table of the same name, so each such word is parsed as a name that is made of its place.
func withoutHome(ctx *sql.Context, text, home string) string {
	tokens, rest := lex.Tokenize(text, sqlparser.ParserOptions{})
	marked, places := slices.Clone(tokens), map[string]int{}
	for i := 1; i+1 < len(tokens); i++ {
		if reflog.SameName(tokens[i].Value, home) && tokens[i+1].Kind == '.' && tokens[i-1].Kind != '.' {
			mark := "*" + strconv.Itoa(i)
			marked[i].Source, places[mark] = " "+naming.QuoteName(mark), i
		}
	}
	if len(places) == 0 {
		return text
	}
	statement, err := parseView(ctx, naming.SourceOf(marked)+rest, sqlparser.ParserOptions{})
	create, creates := statement.(*sqlparser.DDL)
	if err != nil || !creates || create.ViewSpec == nil {
		return text
	}
	var named []sqlparser.TableName
	syntax.WalkSyntax(create.ViewSpec.ViewExpr, func(node sqlparser.SQLNode) bool {
		switch node := node.(type) {
		case sqlparser.TableName:
			named = append(named, node)
		case *sqlparser.ColName:
			named = append(named, node.Qualifier)
		case *sqlparser.StarExpr:
			named = append(named, node.TableName)
		}
		return true
	})
	for _, name := range named {
		if name.DbQualifier.IsEmpty() {
			continue
		}
		place, isHome := places[name.DbQualifier.String()]
		if !isHome || mayDefine(tokens, name.Name.String()) {
			return text
		}
		tokens[place].Source, tokens[place+1].Source = "", ""
		tokens[place+2].Source = naming.QuoteName(
			tokens[place+2].Value,
		) // only after a dot may a reserved word go unquoted
		if tokens[place-1].Kind != '(' {
			tokens[place].Source = " "
		}
	}
	return naming.SourceOf(tokens) + rest
}

// mayDefine reports whether a WITH may have this name, and so would stand in for a table without its database. It goes
// by the tokens, since the corrected syntax need not have the names as they were written.
func mayDefine(tokens []lex.Token, name string) bool {
	inWith := false
	for i := 1; i+1 < len(tokens); i++ {
		before, after := tokens[i-1].Kind, tokens[i+1].Kind
		inWith = inWith || before == sqlparser.WITH
		if inWith && before != '.' && (after == sqlparser.AS || after == '(') &&
			reflog.SameName(tokens[i].Value, name) {
			return true
		}
	}
	return false
}

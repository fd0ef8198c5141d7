package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// acceptedModes are the flags that @@sql_mode may have.
var acceptedModes = setOf(
	// These have their effect.
	sql.ANSI, sql.ANSIQuotes, sql.ErrorForDivisionByZero, sql.NoAutoValueOnZero, sql.NoBackslashEscapes,
	"NO_ZERO_DATE", sql.NoZeroInDate, sql.OnlyFullGroupBy, sql.PipesAsConcat, sql.RealAsFloat,
	sql.StrictAllTables, sql.StrictTransTables, sql.Traditional,
	// These are about what does not exist here, or only allow more spellings.
	sql.IgnoreSpace, "NO_AUTO_CREATE_USER", sql.NoDirInCreate, sql.NoEngineSubstitution,
)

// impliedModes has the flags that stand for several.
var impliedModes = map[string]string{
	sql.ANSI: "REAL_AS_FLOAT,PIPES_AS_CONCAT,ANSI_QUOTES,IGNORE_SPACE,ONLY_FULL_GROUP_BY",
	sql.Traditional: "STRICT_TRANS_TABLES,STRICT_ALL_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO," +
		"NO_ENGINE_SUBSTITUTION",
}

// withImpliedModes spells those out, as clients that look for one flag in @@sql_mode expect.
func withImpliedModes(flags string) string {
	all := flags
	for flag := range strings.SplitSeq(strings.ToUpper(flags), ",") {
		if implied, found := impliedModes[flag]; found {
			all += "," + implied
		}
	}
	return all
}

func checkSQLMode(flags string) error {
	for flag := range strings.SplitSeq(strings.ToUpper(flags), ",") {
		if flag != "" && !acceptedModes[flag] {
			return hook.Unsupported("sql_mode %s is not supported", flag)
		}
	}
	return nil
}

// sqlMode decides how a session's statements are read. Beside the parser's options, it has the flags that
// go-mysql-server would ignore.
type sqlMode struct {
	parser                                               sqlparser.ParserOptions
	noBackslashEscapes, realAsFloat, divisionByZeroFails bool
}

func sqlModeOf(mode *sql.SqlMode) sqlMode {
	return sqlMode{
		parser:             mode.ParserOptions(),
		noBackslashEscapes: mode.ModeEnabled(sql.NoBackslashEscapes),
		realAsFloat:        mode.ModeEnabled(sql.RealAsFloat) || mode.ModeEnabled(sql.ANSI),
		divisionByZeroFails: mode.ModeEnabled(sql.Traditional) ||
			mode.ModeEnabled(sql.ErrorForDivisionByZero) && mode.Strict(),
	}
}

// NoBackslashEscapes reports the flag of that name. Drivers must be told of it, to quote their parameters rightly.
func (s *Session) NoBackslashEscapes() bool { return s.settings.mode.noBackslashEscapes }

// apply refuses what the mode would give a meaning that the engine does not have.
func (mode sqlMode) apply(statement Statement) error {
	if !mode.realAsFloat && !mode.noBackslashEscapes {
		return nil
	}
	_, isShow := statement.AST.(*sqlparser.Show)
	likes, escapes, escaped := 0, 0, false
	for kind := range mode.tokens(statement) {
		switch kind {
		case sqlparser.REAL:
			if mode.realAsFloat {
				return hook.Unsupported(
					"under sql_mode ANSI or REAL_AS_FLOAT, write FLOAT or DOUBLE in place of REAL")
			}
		case sqlparser.LIKE:
			likes++
		case sqlparser.ESCAPE:
			escapes++
		case sqlparser.ESCAPED:
			escaped = true
		}
	}
	if !mode.noBackslashEscapes {
		return nil
	}
	if _, isLoad := statement.AST.(*sqlparser.Load); isLoad && !escaped {
		return hook.Unsupported("under sql_mode NO_BACKSLASH_ESCAPES, LOAD DATA needs ESCAPED BY")
	}
	if ddl, ok := statement.AST.(*sqlparser.DDL); isShow || ok && ddl.OptLike != nil {
		return nil
	}
	// A definition is stored as text, and would be read again without the mode.
	if !commitsImplicitly(statement.AST) {
		likes -= dropDefaultEscapes(statement.AST)
	}
	if likes > escapes {
		return hook.Unsupported("under sql_mode NO_BACKSLASH_ESCAPES, this LIKE needs an ESCAPE clause")
	}
	return nil
}

// dropDefaultEscapes makes a backslash stand for itself in each LIKE without ESCAPE, and counts those.
func dropDefaultEscapes(ast sqlparser.Statement) (count int) {
	text := func(value string) sqlparser.SelectExpr {
		return &sqlparser.AliasedExpr{Expr: sqlparser.NewStrVal([]byte(value))}
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		like, ok := node.(*sqlparser.ComparisonExpr)
		if ok && like.Escape == nil && (like.Operator == sqlparser.LikeStr || like.Operator == sqlparser.NotLikeStr) {
			arguments := sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: like.Right}, text(`\`), text(`\\`)}
			like.Right = &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("replace"), Exprs: arguments}
			like.Escape = sqlparser.NewStrVal([]byte(`\`))
			count++
		}
		return true, nil
	}, ast)
	return count
}

// escapeBackslashes restates text that was written under NO_BACKSLASH_ESCAPES for the parser, which lacks that mode, by
// doubling each backslash in a string. If multi is set it stops after one statement, which may change the mode.
func escapeBackslashes(text string, ansiQuotes, multi bool) (restated, rest string) {
	var out strings.Builder
	for text != "" {
		piece := firstPiece(text)
		text = text[len(piece):]
		if piece[0] == '\'' || piece[0] == '"' && !ansiQuotes {
			piece = strings.ReplaceAll(piece, `\`, `\\`)
		}
		if piece == ";" && multi {
			return out.String(), strings.TrimLeft(text, "; \t\r\n")
		}
		out.WriteString(piece)
	}
	return out.String(), ""
}

// firstPiece gives the quotation or comment with which text begins, or else its first byte. A doubled quote ends one
// quotation and begins the next, which comes to the same. What stands in /*! ... */ is code.
func firstPiece(text string) string {
	through := func(from int, end string) string {
		if i := strings.Index(text[from:], end); i >= 0 {
			return text[:from+i+len(end)]
		}
		return text
	}
	switch {
	case text[0] == '\'' || text[0] == '"' || text[0] == '`':
		return through(1, text[:1])
	case text[0] == '#' || strings.HasPrefix(text, "--") && (len(text) == 2 || text[2] <= ' '):
		return through(1, "\n")
	case strings.HasPrefix(text, "/*") && !strings.HasPrefix(text, "/*!") && !strings.HasPrefix(text, "/*M!"):
		return through(2, "*/")
	}
	return text[:1]
}

// failsStatement reports whether the mode makes an error of a warning.
func (mode sqlMode) failsStatement(ast sqlparser.Statement, warning *sql.Warning) bool {
	undefined := warning.Code == expression.ERDivisionByZero || warning.Code == scalar.ErInvalidLogarithm
	if !undefined || !mode.divisionByZeroFails {
		return false
	}
	switch ast := ast.(type) {
	case *sqlparser.Insert:
		return ast.Ignore == ""
	case *sqlparser.Update:
		return ast.Ignore == ""
	case *sqlparser.Delete, *sqlparser.Load, *sqlparser.DDL, *sqlparser.AlterTable:
		return true
	}
	return false
}

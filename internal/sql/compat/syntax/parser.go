package syntax

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// NewParser applies the hooks Tokens, Syntax, Definition and Statement to what another parser reads.
func NewParser(inner sql.Parser) sql.Parser { return correctedParser{inner} }

type correctedParser struct{ inner sql.Parser }

// ParseSimple is how the engine reads a table's stored checks, defaults and generated columns.
func (p correctedParser) ParseSimple(text string) (sqlparser.Statement, error) {
	statement, err := parseCorrected(text, sqlparser.ParserOptions{}, p.inner.ParseSimple)
	if err == nil {
		hook.ApplyDefinitionHooks(statement)
	}
	return statement, err
}

func (p correctedParser) Parse(ctx *sql.Context, text string, multi bool) (sqlparser.Statement, string, string, error) {
	return p.ParseWithOptions(ctx, text, ';', multi, sql.LoadSqlMode(ctx).ParserOptions())
}

// ParseWithOptions returns as first the text that was parsed in the end, since the syntax tree has offsets into it.
func (p correctedParser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (statement sqlparser.Statement, first, rest string, err error) {
	statement, err = parseCorrected(text, options, func(text string) (parsed sqlparser.Statement, err error) {
		parsed, first, rest, err = p.inner.ParseWithOptions(ctx, text, delimiter, multi, options)
		// A stored view may read such a result by the name that the engine gives it. A new one gets aliases.
		if ddl, _ := parsed.(*sqlparser.DDL); err == nil && (ddl == nil || ddl.ViewSpec == nil) {
			NameResultsInWith(parsed, first)
		}
		return parsed, err
	})
	if ddl, isDDL := statement.(*sqlparser.DDL); isDDL && ddl.ViewSpec != nil {
		endViewText(ddl, first)
		ddl.Table.DbQualifier = ddl.ViewSpec.ViewName.DbQualifier // without which the planner needs a current database
		if planning, nested := ctx.(*sql.Context); nested && err == nil {
			if session, ours := planning.Session.(hook.Session); ours {
				err = session.RestateView(planning, text, ddl)
			}
		}
	}
	return statement, first, rest, err
}

// ParseOneWithOptions is how the engine reads the statement of a PREPARE.
func (p correctedParser) ParseOneWithOptions(
	ctx context.Context, text string, options sqlparser.ParserOptions,
) (statement sqlparser.Statement, end int, err error) {
	statement, err = parseCorrected(text, options, func(restated string) (parsed sqlparser.Statement, err error) {
		parsed, end, err = p.inner.ParseOneWithOptions(ctx, restated, options)
		end += len(text) - len(restated)
		return parsed, err
	})
	return statement, end, err
}

func parseCorrected(
	written string, options sqlparser.ParserOptions, parseAsIs func(string) (sqlparser.Statement, error),
) (sqlparser.Statement, error) {
	var lastParsed string
	parse := func(text string) (sqlparser.Statement, error) {
		lastParsed = text
		return parseAsIs(text)
	}
	text, err := restateMisread(written, options)
	if err != nil {
		return nil, err
	}
	statement, err := parse(text)
	if err != nil {
		if quoted, found := quoteWideNames(written, options); found { // no scan has come past the first of them
			if text, err = restateMisread(quoted, options); err != nil {
				return nil, err
			}
			statement, err = parse(text)
		}
	}
	if err != nil {
		if statement, err = parseRestated(text, err, options, parse); err != nil {
			return nil, err
		}
	}
	if err := refuseDroppedClauses(statement, text, options); err != nil {
		return nil, err
	}
	if err := settleConversion(statement, lastParsed, options); err != nil {
		return nil, err
	}
	if strings.Contains(lastParsed, "@") && !hasColumnLikeVariable(lastParsed, options) {
		markVariables(statement)
	}
	listChecksOnce(statement)
	nameAsWritten(statement, written, lastParsed, options)
	if err := RewriteSyntax(&statement, hook.ApplySyntaxHooks); err != nil {
		return nil, err
	}
	if ddl, isDDL := statement.(*sqlparser.DDL); isDDL && ddl.ProcedureSpec != nil && ddl.ProcedureSpec.Body != nil {
		if err := RewriteSyntax(&ddl.ProcedureSpec.Body, splitAssignments); err != nil {
			return nil, err
		}
		ddl.ProcedureSpec.Body, err = hook.ApplyStatementHooks(ddl.ProcedureSpec.Body)
		return ddl, err
	}
	return hook.ApplyStatementHooks(statement)
}

// parseRestated is for a text that has failed to parse.
func parseRestated(
	text string, failure error, options sqlparser.ParserOptions, parse func(string) (sqlparser.Statement, error),
) (statement sqlparser.Statement, _ error) {
	restated, err := hook.Restate(text, options)
	if err != nil {
		return nil, err
	}
	if restated != text {
		if statement, failure = parse(restated); failure == nil {
			return statement, nil
		}
	}
	if statement, failure = parseWithKeywordNames(restated, failure, options, parse); failure != nil {
		return nil, explainSyntaxError(failure, options)
	}
	return statement, nil
}

// listChecksOnce leaves a column's check only among its table's constraints, where the parser has put it too. The hooks
// would otherwise rewrite it twice.
func listChecksOnce(statement sqlparser.Statement) {
	switch statement := statement.(type) {
	case *sqlparser.AlterTable:
		for _, clause := range statement.Statements {
			listChecksOnce(clause)
		}
	case *sqlparser.DDL:
		if spec := statement.TableSpec; spec != nil {
			for _, column := range spec.Columns {
				if check := column.Type.Constraint; check != nil && !slices.Contains(spec.Constraints, check) {
					spec.Constraints = append(spec.Constraints, check)
				}
				column.Type.Constraint = nil
			}
		}
	}
}

// Inspect visits every node of a statement, including those that the parser's own walk passes over.
func Inspect(statement sqlparser.Statement, visit func(sqlparser.SQLNode)) {
	_ = RewriteSyntax(&statement, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		visit(node)
		return node, nil
	})
}

// splitAssignments makes a block of each SET of several variables in a procedure. MySQL too runs them as statements of
// their own, and the engine's planner panics on them.
func splitAssignments(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	set, ok := node.(*sqlparser.Set)
	if !ok || len(set.Exprs) < 2 {
		return node, nil
	}
	block := &sqlparser.BeginEndBlock{}
	for _, e := range set.Exprs {
		block.Statements = append(block.Statements, &sqlparser.Set{Exprs: sqlparser.SetVarExprs{e}})
	}
	return block, nil
}

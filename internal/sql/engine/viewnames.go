package engine

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// A view or a stored procedure belongs to every revision that has it. So where it names its own database, as those of
// a dump do, it means the revision that it is read in.

// viewParser restates the names in a view, whose text the planner parses as soon as GetViewDefinition has given it.
type viewParser struct{ sql.Parser }

func (p viewParser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (ast sqlparser.Statement, first, rest string, err error) {
	ast, first, rest, err = p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	planning, nested := ctx.(*sql.Context)
	if ddl, isDDL := ast.(*sqlparser.DDL); err == nil && nested && isDDL && ddl.ViewSpec != nil {
		err = executor{sessionOf(planning)}.restateView(planning, ddl.ViewSpec.ViewExpr)
	}
	return ast, first, rest, err
}

func (s executor) restateView(ctx *sql.Context, query sqlparser.SelectStatement) error {
	home := s.current.viewHome
	if s.current.viewHome = ""; home == "" {
		return nil
	}
	bindOwnDatabase(query, home)
	compat.Inspect(query, func(node sqlparser.SQLNode) {
		source, _ := node.(*sqlparser.AliasedTableExpr)
		if source == nil {
			return
		}
		name, named := source.Expr.(sqlparser.TableName)
		switch {
		case !named:
		case source.AsOf != nil && name.DbQualifier.IsEmpty():
			name.DbQualifier = sqlparser.NewTableIdent(home)
			source.Expr = name
		case source.AsOf == nil && s.isFixedRevision(ctx, name.DbQualifier.String(), home):
			// Otherwise the planner would put an AS OF of the whole view in the revision's place.
			source.AsOf = &sqlparser.AsOf{Time: sqlparser.NewStrVal([]byte("HEAD"))}
		}
	})
	_, err := s.pinRevisions(ctx, Statement{AST: query}, nil)
	return err
}

// isFixedRevision reports whether name is a tag or a commit other than home.
func (s executor) isFixedRevision(ctx *sql.Context, name, home string) bool {
	if name == home || !strings.Contains(name, "/") {
		return false
	}
	checkout, err := s.open(ctx, name)
	return err == nil && checkout.Branch == ""
}

// bindOwnDatabase replaces the bare name of home's database with home, which may name a revision.
func bindOwnDatabase(ast sqlparser.Statement, home string) {
	own, _, _ := strings.Cut(home, "/")
	bind := func(name *sqlparser.TableName) {
		if strings.EqualFold(name.DbQualifier.String(), own) {
			name.DbQualifier = sqlparser.NewTableIdent(home)
		}
	}
	compat.Inspect(ast, func(node sqlparser.SQLNode) {
		switch node := node.(type) {
		case *sqlparser.AliasedTableExpr:
			if name, named := node.Expr.(sqlparser.TableName); named {
				bind(&name)
				node.Expr = name
			}
		case *sqlparser.ColName:
			bind(&node.Qualifier)
		case *sqlparser.StarExpr:
			bind(&node.TableName)
		}
	})
}

package naming

import (
	"context"
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// NewProcedureParser is NewParser for a stored procedure that is to run, and to pass PlaceVariables.
func NewProcedureParser(inner sql.Parser) sql.Parser { return syntax.NewParser(variableMarker{inner}) }

type variableMarker struct{ sql.Parser }

func (p variableMarker) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	statement, first, rest, err := p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	if create, ok := statement.(*sqlparser.DDL); ok && create.ProcedureSpec != nil {
		parameters := make(map[string]bool)
		for _, parameter := range create.ProcedureSpec.Params {
			parameters[sqlparser.NewColIdent(parameter.Name).Lowered()] = true
		}
		markVariables(sqlparser.Statements{create.ProcedureSpec.Body}, parameters)
	}
	return statement, first, rest, err
}

// markVariables adds what the statements declare to known. As in MySQL, a variable hides a column and an alias.
func markVariables(statements sqlparser.Statements, known map[string]bool) {
	var mark func(node sqlparser.SQLNode) bool
	mark = func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.BeginEndBlock:
			markVariables(n.Statements, maps.Clone(known))
		case *sqlparser.SetVarExpr:
			syntax.WalkWhole(n.Expr, mark)
		case *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call: // whose refusal quotes them
		case *sqlparser.Declare:
			if syntax.WalkSyntax(n, mark); n.Variables != nil {
				for _, name := range n.Variables.Names {
					known[name.Lowered()] = true
				}
			}
		case *sqlparser.ColName:
			if BareName(n) != nil && known[n.Name.Lowered()] {
				n.Qualifier = OfProcedure
			}
		case *sqlparser.FuncExpr:
			if syntax.WalkSyntax(n, mark); n.Name.EqualString("find_in_set") {
				syntax.EachResult(n.Exprs, variableAsName)
			}
		case *sqlparser.ConvertExpr:
			if syntax.WalkSyntax(n, mark); strings.HasSuffix(strings.ToLower(n.Type.Type), "signed") {
				n.Expr = variableAsName(n.Expr)
			}
		case *sqlparser.CaseStatement:
			syntax.WalkSyntax(n, mark)
			n.Expr = variableAsName(n.Expr)
		default:
			return true
		}
		return false
	}
	for _, statement := range statements {
		syntax.WalkWhole(statement, mark)
	}
}

// MemberNameFunction makes a text of an ENUM or a SET, and leaves any other value as it is.
const MemberNameFunction = "relaychain_member_name"

// variableAsName is for the places where MySQL reads an ENUM or a SET as a text if it is a variable.
func variableAsName(e sqlparser.Expr) sqlparser.Expr {
	if name, ok := syntax.WithoutParentheses(e).(*sqlparser.ColName); ok && name.Qualifier == OfProcedure {
		return syntax.Apply(MemberNameFunction, e)
	}
	return e
}

var _ interface {
	sqlparser.Injectable
	sql.Expression
	sql.CollationCoercible
} = (*HeldValue)(nil)

package gather

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const tagFunction = "relaychain_tag"

var errDistinctInWindow = errors.New("a window function cannot take DISTINCT")

// NewParser returns a parser that restates what the planner would misread.
//
// The planner computes only one of the calls that print alike in lower case. That joins SUM(grade = 'a') with
// SUM(grade = 'A'), and it prints all frames that begin at UNBOUNDED PRECEDING the same. So wherever several calls have a
// text, a parameter or a window, each but the first gets a number into its first argument.
func NewParser(inner sql.Parser) sql.Parser { return parser{inner} }

type parser struct{ sql.Parser }

func (p parser) ParseSimple(text string) (sqlparser.Statement, error) {
	statement, err := p.Parser.ParseSimple(text)
	if err == nil {
		err = mendSyntax(statement)
	}
	return statement, err
}

func (p parser) ParseWithOptions(ctx context.Context, text string, delimiter rune, multi bool, options sqlparser.ParserOptions) (sqlparser.Statement, string, string, error) {
	statement, first, rest, err := p.Parser.ParseWithOptions(ctx, text, delimiter, multi, options)
	if err == nil {
		err = mendSyntax(statement)
	}
	return statement, first, rest, err
}

func mendSyntax(statement sqlparser.Statement) error {
	var arguments []sqlparser.SelectExprs
	var visit sqlparser.Visit
	visit = func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.SetOp:
			n.Left = keepLimit(n.Left)
			return true, sqlparser.Walk(visit, n.With) // which a walk passes by
		case *sqlparser.GroupConcatExpr:
			arguments = append(arguments, n.Exprs)
		case *sqlparser.FuncExpr:
			if n.Distinct && n.Over != nil { // the planner would drop the word
				return false, errDistinctInWindow
			}
			if isStar(n.Exprs) && n.Over != nil && !n.Name.EqualString("count") {
				return false, sql.ErrStarUnsupported.New()
			}
			if aggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, n.Name.Lowered()); len(n.Exprs) > 0 && (n.Over != nil || aggregate && hasText(n)) {
				arguments = append(arguments, n.Exprs)
			}
		}
		return true, nil
	}
	err := sqlparser.Walk(visit, statement)
	for i := 1; i < len(arguments); i++ {
		tagFirst(arguments[i], i)
	}
	return err
}

// keepLimit makes a derived table of (a UNION b LIMIT n). The planner would move its LIMIT to a set operation around it.
func keepLimit(query sqlparser.SelectStatement) sqlparser.SelectStatement {
	inner := query
	for parenthesis, ok := inner.(*sqlparser.ParenSelect); ok; parenthesis, ok = inner.(*sqlparser.ParenSelect) {
		inner = parenthesis.Select
	}
	if op, ok := inner.(*sqlparser.SetOp); !ok || op.Limit == nil {
		return query
	}
	return &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From:        sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: &sqlparser.Subquery{Select: inner}, As: sqlparser.NewTableIdent("limited")}},
	}
}

func isStar(arguments sqlparser.SelectExprs) bool {
	return slices.ContainsFunc(arguments, func(e sqlparser.SelectExpr) bool { _, star := e.(*sqlparser.StarExpr); return star })
}

func hasText(call *sqlparser.FuncExpr) (found bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if value, ok := node.(*sqlparser.SQLVal); ok && (value.Type == sqlparser.StrVal || value.Type == sqlparser.ValArg) {
			found = true
		}
		return !found, nil
	}, call.Exprs)
	return found
}

func tagFirst(arguments sqlparser.SelectExprs, tag int) {
	number := func(n int) *sqlparser.AliasedExpr {
		return &sqlparser.AliasedExpr{Expr: sqlparser.NewIntVal([]byte(strconv.Itoa(n)))}
	}
	argument, ok := arguments[0].(*sqlparser.AliasedExpr)
	if !ok { // COUNT(*)
		argument = number(1)
	}
	arguments[0] = &sqlparser.AliasedExpr{Expr: &sqlparser.FuncExpr{
		Name: sqlparser.NewColIdent(tagFunction), Exprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: argument.Expr}, number(tag)},
	}}
}

// tagged is an expression that differs from another only in how it prints.
type tagged struct {
	sql.Expression
	tag string
}

func (t tagged) String() string             { return t.Expression.String() + " /* " + t.tag + " */" }
func (t tagged) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t tagged) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return tagged{children[0], t.tag}, nil
}

func (t tagged) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, t.Expression)
}

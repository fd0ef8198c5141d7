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

const (
	tagFunction      = "relaychain_tag"
	constantFunction = "relaychain_constant"
	operandFunction  = "relaychain_operand"
)

var errDistinctInWindow = errors.New("a window function cannot take DISTINCT")

// NewParser returns a parser that restates what the planner would misread.
//
// The planner computes only one of the calls that print alike in lower case. That joins SUM(grade = 'a') with
// SUM(grade = 'A'), and it prints all frames that begin at UNBOUNDED PRECEDING the same. So wherever several calls have a
// text, a parameter or a window, each but the first gets a number into its first argument.
func NewParser(inner sql.Parser) sql.Parser { return parser{inner} }

type parser struct{ sql.Parser }

// ParseSimple is how the engine reads a table's stored checks, defaults and generated columns.
func (p parser) ParseSimple(text string) (sqlparser.Statement, error) {
	statement, err := p.Parser.ParseSimple(text)
	if err == nil {
		mendDefinition(statement)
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

// ParseOneWithOptions is how the engine reads the statement of a PREPARE.
func (p parser) ParseOneWithOptions(ctx context.Context, text string, options sqlparser.ParserOptions) (sqlparser.Statement, int, error) {
	statement, end, err := p.Parser.ParseOneWithOptions(ctx, text, options)
	if err == nil {
		err = mendSyntax(statement)
	}
	return statement, end, err
}

func mendSyntax(statement sqlparser.Statement) error {
	var arguments []sqlparser.SelectExprs
	var visit sqlparser.Visit
	visit = func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.SetOp:
			n.Left = keepLimit(n.Left)
			return true, sqlparser.Walk(visit, n.With) // which a walk passes by
		case *sqlparser.AlterTable:
			for _, change := range n.Statements {
				mendTable(change.TableSpec)
			}
		case *sqlparser.DDL:
			mendTable(n.TableSpec)
		case *sqlparser.ComparisonExpr:
			n.Left, n.Right = keepDigits(n.Left), keepDigits(n.Right)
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

// keepDigits hides a literal or a parameter, if it is a decimal, from the planner, which would round it to the scale of
// the column that it is compared with.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
	inner := operand
	for parenthesis, ok := inner.(*sqlparser.ParenExpr); ok; parenthesis, ok = inner.(*sqlparser.ParenExpr) {
		inner = parenthesis.Expr
	}
	if value, ok := inner.(*sqlparser.SQLVal); ok && (value.Type == sqlparser.FloatVal || value.Type == sqlparser.ValArg) {
		return apply(constantFunction, operand)
	}
	return operand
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

func tagFirst(arguments sqlparser.SelectExprs, number int) {
	first := integer(1)
	if argument, ok := arguments[0].(*sqlparser.AliasedExpr); ok { // or else COUNT(*)
		first = argument.Expr
	}
	arguments[0] = &sqlparser.AliasedExpr{Expr: apply(tagFunction, first, integer(number))}
}

func apply(name string, arguments ...sqlparser.Expr) sqlparser.Expr {
	call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, argument := range arguments {
		call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: argument})
	}
	return call
}

func integer(n int) sqlparser.Expr { return sqlparser.NewIntVal([]byte(strconv.Itoa(n))) }

// tagged is an expression that differs from another only in how it prints.
type tagged struct {
	sql.Expression
	tag string
}

// String leaves out a tag of 0, since a table's definition is stored as it prints.
func (t tagged) String() string {
	if t.tag == "0" {
		return t.Expression.String()
	}
	return t.Expression.String() + " /* " + t.tag + " */"
}

func (t tagged) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t tagged) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return tagged{children[0], t.tag}, nil
}

func (t tagged) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, t.Expression)
}

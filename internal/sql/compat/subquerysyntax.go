package compat

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser knows no comparison with ALL, ANY or SOME, and refuses a second pair of parentheses after EXISTS. After
// IN, it takes a subquery in two pairs for a list of one value.
func init() {
	register(Correction{
		Name:      "subquerysyntax",
		Tokens:    restateSubqueries,
		Syntax:    mendQuantifiers,
		Statement: refuseValuesInSubquery,
		Functions: []sql.Function{sql.Function3{Name: anyFunction, Fn: newAnyComparison}},
	})
}

const anyFunction = "relaychain_any"

// restateSubqueries writes `> ALL (query)` as the call of a function, and `EXISTS ((query))` with one pair.
func restateSubqueries(tokens []Token) ([]Token, error) {
	closing := closingParentheses(tokens)
	dropped, doubled := make(map[int]bool), make(map[int]bool)
	restated := make([]Token, 0, len(tokens))
	for i, token := range tokens {
		end, opens := closing[i+1]
		switch {
		case dropped[i]:
			continue
		case doubled[i]:
			restated = append(restated, Token{Kind: token.Kind, source: string(rune(token.Kind))})
		case opens && token.Kind == sqlparser.EXISTS:
			for inner := i + 2; closing[inner] == end-1; inner, end = inner+1, end-1 {
				dropped[inner], dropped[end-1] = true, true
			}
		case opens && i > 0 && isComparisonSign(tokens[i-1]) &&
			(token.Is("all") || token.Is("any") || token.Is("some")):
			token = Token{Kind: sqlparser.ID, Value: token.Value, source: " `" + token.Value + "`"}
			doubled[i+1], doubled[end] = true, true
		}
		restated = append(restated, token)
	}
	return restated, nil
}

// closingParentheses maps the position of each opening parenthesis to that of its partner.
func closingParentheses(tokens []Token) map[int]int {
	closing := make(map[int]int)
	var open []int
	for i, token := range tokens {
		if token.Kind == '(' {
			open = append(open, i)
		} else if token.Kind == ')' && len(open) > 0 {
			closing[open[len(open)-1]], open = i, open[:len(open)-1]
		}
	}
	return closing
}

func isComparisonSign(token Token) bool {
	return slices.Contains([]int{'=', '<', '>', sqlparser.LE, sqlparser.GE, sqlparser.NE}, token.Kind)
}

// oppositeSigns has, for each comparison, the one that is false where it is true.
var oppositeSigns = map[string]string{"=": "!=", "!=": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}

// mendQuantifiers says all of them with ANY: a comparison holds for ALL rows if its opposite does not hold for ANY.
func mendQuantifiers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	comparison, ok := node.(*sqlparser.ComparisonExpr)
	if !ok {
		return node, nil
	}
	if list, ok := comparison.Right.(sqlparser.ValTuple); ok && len(list) == 1 && subqueryIn(list[0]) != nil {
		comparison.Right = subqueryIn(list[0])
	}
	call, ok := comparison.Right.(*sqlparser.FuncExpr)
	if !ok || len(call.Exprs) != 1 || oppositeSigns[comparison.Operator] == "" {
		return node, nil
	}
	argument, ok := call.Exprs[0].(*sqlparser.AliasedExpr)
	if !ok || subqueryIn(argument.Expr) == nil {
		return node, nil
	}
	holdsForAny := func(sign string) sqlparser.Expr {
		if sign == sqlparser.EqualStr {
			return &sqlparser.ComparisonExpr{
				Left: comparison.Left, Operator: sqlparser.InStr, Right: subqueryIn(argument.Expr),
			}
		}
		return apply(anyFunction, comparison.Left, sqlparser.NewStrVal([]byte(sign)), subqueryIn(argument.Expr))
	}
	switch call.Name.Lowered() {
	case "any", "some":
		return holdsForAny(comparison.Operator), nil
	case "all":
		return &sqlparser.NotExpr{Expr: holdsForAny(oppositeSigns[comparison.Operator])}, nil
	}
	return node, nil
}

// refuseValuesInSubquery is for ON DUPLICATE KEY UPDATE, where MySQL gives NULL for it and the engine the new value.
func refuseValuesInSubquery(statement sqlparser.Statement) (_ sqlparser.Statement, err error) {
	if insert, ok := statement.(*sqlparser.Insert); ok {
		eachSyntaxNode(insert.OnDup, func(query *sqlparser.Subquery) {
			eachSyntaxNode(query, func(*sqlparser.ValuesFuncExpr) {
				err = Unsupported("VALUES() cannot be used in a subquery; put the subquery in INSERT ... SELECT")
			})
		})
	}
	return statement, err
}

// subqueryIn looks through parentheses.
func subqueryIn(e sqlparser.Expr) *sqlparser.Subquery {
	if parentheses, ok := e.(*sqlparser.ParenExpr); ok {
		return subqueryIn(parentheses.Expr)
	}
	query, _ := e.(*sqlparser.Subquery)
	return query
}

// anyComparison stands in a plan until its subquery is isolated, and an anyCall takes its place.
type anyComparison struct {
	sought, rows sql.Expression
	operator     string
}

func newAnyComparison(_ *sql.Context, sought, sign, rows sql.Expression) sql.Expression {
	comparison := anyComparison{sought: sought, rows: rows, operator: "="}
	if literal, ok := sign.(*expression.Literal); ok && comparisons[fmt.Sprint(literal.Value())] != nil {
		comparison.operator = fmt.Sprint(literal.Value())
	}
	return comparison
}

func (c anyComparison) Resolved() bool               { return true }
func (c anyComparison) Type(*sql.Context) sql.Type   { return types.Boolean }
func (c anyComparison) IsNullable(*sql.Context) bool { return true }
func (c anyComparison) Children() []sql.Expression   { return []sql.Expression{c.sought, c.rows} }
func (c anyComparison) String() string {
	return fmt.Sprintf("(%s %s ANY %s)", c.sought, c.operator, c.rows)
}

func (c anyComparison) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return anyComparison{children[0], children[1], c.operator}, nil
}

func (c anyComparison) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, Unsupported("ALL, ANY and SOME cannot be used in this statement")
}

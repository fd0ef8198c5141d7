package planning

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The parser knows no comparison with ALL, ANY or SOME, and refuses a second pair of parentheses after EXISTS. After
// IN, it takes a subquery in two pairs for a list of one value.
func SubquerySyntax() hook.Correction {
	return hook.Correction{
		Name:      "subquerysyntax",
		Tokens:    restateSubqueries,
		Syntax:    mendQuantifiers,
		Statement: refuseValuesInSubquery,
		Functions: []sql.Function{sql.Function3{Name: plantree.AnyFunction, Fn: newAnyComparison}},
	}
}

// restateSubqueries writes `> ALL (query)` as the call of a function, and `EXISTS ((query))` with one pair.
func restateSubqueries(tokens []lex.Token) ([]lex.Token, error) {
	closing := lex.ClosingParentheses(tokens)
	dropped, doubled := make(map[int]bool), make(map[int]bool)
	restated := make([]lex.Token, 0, len(tokens))
	for i, token := range tokens {
		end, opens := closing[i+1]
		switch {
		case dropped[i]:
			continue
		case doubled[i]:
			restated = append(restated, lex.Token{Kind: token.Kind, Source: string(rune(token.Kind))})
		case opens && token.Kind == sqlparser.EXISTS:
			for inner := i + 2; closing[inner] == end-1; inner, end = inner+1, end-1 {
				dropped[inner], dropped[end-1] = true, true
			}
		case opens && i > 0 && lex.IsComparisonSign(tokens[i-1]) &&
			(token.Is("all") || token.Is("any") || token.Is("some")):
			token = lex.Token{Kind: sqlparser.ID, Value: token.Value, Source: " `" + token.Value + "`"}
			doubled[i+1], doubled[end] = true, true
		}
		restated = append(restated, token)
	}
	return restated, nil
}

// mendQuantifiers says all of them with ANY: a comparison holds for ALL rows if its opposite does not hold for ANY.
func mendQuantifiers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	comparison, ok := node.(*sqlparser.ComparisonExpr)
	if !ok {
		return node, nil
	}
	if list, ok := comparison.Right.(sqlparser.ValTuple); ok && len(list) == 1 && syntax.SubqueryIn(list[0]) != nil {
		comparison.Right = syntax.SubqueryIn(list[0])
	}
	call, ok := comparison.Right.(*sqlparser.FuncExpr)
	if !ok || len(call.Exprs) != 1 || syntax.OppositeSigns[comparison.Operator] == "" {
		return node, nil
	}
	argument, ok := call.Exprs[0].(*sqlparser.AliasedExpr)
	if !ok || syntax.SubqueryIn(argument.Expr) == nil {
		return node, nil
	}
	holdsForAny := func(sign string) sqlparser.Expr {
		if sign == sqlparser.EqualStr {
			return &sqlparser.ComparisonExpr{
				Left: comparison.Left, Operator: sqlparser.InStr, Right: syntax.SubqueryIn(argument.Expr),
			}
		}
		return syntax.Apply(
			plantree.AnyFunction,
			comparison.Left,
			sqlparser.NewStrVal([]byte(sign)),
			syntax.SubqueryIn(argument.Expr),
		)
	}
	switch call.Name.Lowered() {
	case "any", "some":
		return holdsForAny(comparison.Operator), nil
	case "all":
		return &sqlparser.NotExpr{Expr: holdsForAny(syntax.OppositeSigns[comparison.Operator])}, nil
	}
	return node, nil
}

// refuseValuesInSubquery is for ON DUPLICATE KEY UPDATE, where MySQL gives NULL for it and the engine the new value.
func refuseValuesInSubquery(statement sqlparser.Statement) (_ sqlparser.Statement, err error) {
	if insert, ok := statement.(*sqlparser.Insert); ok {
		syntax.EachSyntaxNode(insert.OnDup, func(query *sqlparser.Subquery) {
			syntax.EachSyntaxNode(query, func(*sqlparser.ValuesFuncExpr) {
				err = hook.Unsupported("VALUES() cannot be used in a subquery; put the subquery in INSERT ... SELECT")
			})
		})
	}
	return statement, err
}

func newAnyComparison(_ *sql.Context, sought, sign, rows sql.Expression) sql.Expression {
	comparison := plantree.AnyComparison{Sought: sought, Rows: rows, Operator: "="}
	if literal, ok := sign.(*expression.Literal); ok && comparisons[fmt.Sprint(literal.Value())] != nil {
		comparison.Operator = fmt.Sprint(literal.Value())
	}
	return comparison
}

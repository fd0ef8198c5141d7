package syntax

import (
	"encoding/hex"
	"math/big"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func Apply(name string, arguments ...sqlparser.Expr) sqlparser.Expr {
	call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, argument := range arguments {
		call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: argument})
	}
	return call
}

func Integer(n int) sqlparser.Expr { return sqlparser.NewIntVal([]byte(strconv.Itoa(n))) }

func IsIntervalSyntax(e sqlparser.Expr) bool {
	_, interval := WithoutParentheses(e).(*sqlparser.IntervalExpr)
	return interval
}

func WithoutParentheses(e sqlparser.Expr) sqlparser.Expr {
	for {
		parenthesis, ok := e.(*sqlparser.ParenExpr)
		if !ok {
			return e
		}
		e = parenthesis.Expr
	}
}

func EachResult(results sqlparser.SelectExprs, change func(sqlparser.Expr) sqlparser.Expr) {
	for _, result := range results {
		if aliased, ok := result.(*sqlparser.AliasedExpr); ok {
			aliased.Expr = change(aliased.Expr)
		}
	}
}

// OnlyArgument is nil for anything but a call of that name with one argument.
func OnlyArgument(e sqlparser.Expr, name string) *sqlparser.AliasedExpr {
	call, ok := WithoutParentheses(e).(*sqlparser.FuncExpr)
	if !ok || len(call.Exprs) != 1 || call.Over != nil || !call.Name.EqualString(name) {
		return nil
	}
	argument, _ := call.Exprs[0].(*sqlparser.AliasedExpr)
	return argument
}

// PlainResults lists the results of a query that have no alias.
func PlainResults(query *sqlparser.Select) (results []*sqlparser.AliasedExpr) {
	for _, e := range query.SelectExprs {
		if result, ok := e.(*sqlparser.AliasedExpr); ok && result.As.IsEmpty() {
			results = append(results, result)
		}
	}
	return results
}

func IsAggregateCall(call *sqlparser.FuncExpr) bool {
	aggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, call.Name.Lowered()) // which never fails
	return aggregate && call.Over == nil && len(call.Exprs) > 0
}

// EachSyntaxNode visits the nodes of one type.
func EachSyntaxNode[T sqlparser.SQLNode](root sqlparser.SQLNode, visit func(T)) {
	_ = RewriteSyntax(&root, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if wanted, ok := node.(T); ok {
			visit(wanted)
		}
		return node, nil
	}) // it fails only over a replacement
}

// OppositeSigns has, for each comparison, the one that is false where it is true.
var OppositeSigns = map[string]string{"=": "!=", "!=": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}

// SubqueryIn looks through parentheses.
func SubqueryIn(e sqlparser.Expr) *sqlparser.Subquery {
	if parentheses, ok := e.(*sqlparser.ParenExpr); ok {
		return SubqueryIn(parentheses.Expr)
	}
	query, _ := e.(*sqlparser.Subquery)
	return query
}

func WithoutSelectParentheses(query sqlparser.SelectStatement) sqlparser.SelectStatement {
	if parentheses, ok := query.(*sqlparser.ParenSelect); ok {
		return WithoutSelectParentheses(parentheses.Select)
	}
	return query
}

// AsBytes restates b'1000001' as x'41'. Both are bytes for a column of texts, but the engine reads the first as 65.
func AsBytes(value sqlparser.Expr) sqlparser.Expr {
	if literal, ok := value.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.BitVal {
		if bits, ok := new(big.Int).SetString("0"+string(literal.Val), 2); ok {
			return sqlparser.NewHexVal(hex.AppendEncode(nil, bits.FillBytes(make([]byte, (len(literal.Val)+7)/8))))
		}
	}
	return value
}

// ParameterName is empty for a node that is no parameter.
func ParameterName(node sqlparser.SQLNode) string {
	if value, isValue := node.(*sqlparser.SQLVal); isValue && value.Type == sqlparser.ValArg {
		return strings.TrimPrefix(string(value.Val), ":")
	}
	return ""
}

package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// In MySQL, an ENUM or a SET comes out of a window function or a subquery as a text, and so is sorted, tested and
// computed with by its name. The engine keeps its type, and goes by its number.
func MemberNames() hook.Correction {
	return hook.Correction{
		Name: "membernames", Syntax: nameMembers,
		Functions: []sql.Function{sql.Function1{Name: memberNameFunction, Fn: asMemberName}},
	}
}

const memberNameFunction = "relaychain_member_name"

func nameMembers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	named := func(e sqlparser.Expr) sqlparser.Expr { return syntax.Apply(memberNameFunction, e) }
	ofSubquery := func(e sqlparser.Expr) sqlparser.Expr {
		if subquery := syntax.SubqueryIn(e); subquery == nil || isOnlyItsResult(subquery) {
			return e
		}
		return named(e)
	}
	switch n := node.(type) {
	case *sqlparser.FuncExpr:
		if n.Over != nil && len(n.Exprs) > 0 &&
			slices.Contains([]string{"lag", "lead", "first_value", "last_value", "min", "max"}, n.Name.Lowered()) {
			syntax.EachResult(n.Exprs[:1], named)
		} else if n.Name.EqualString("if") && len(n.Exprs) > 0 {
			syntax.EachResult(n.Exprs[:1], ofSubquery)
		} else if functions.IsOperator(n.Name.Lowered()) {
			syntax.EachResult(n.Exprs, ofSubquery)
		}
	case *sqlparser.Where:
		n.Expr = ofSubquery(n.Expr)
	case *sqlparser.JoinTableExpr:
		n.Condition.On = ofSubquery(n.Condition.On)
	case *sqlparser.NotExpr:
		n.Expr = ofSubquery(n.Expr)
	case *sqlparser.IsExpr:
		n.Expr = ofSubquery(n.Expr)
	case *sqlparser.AndExpr:
		n.Left, n.Right = ofSubquery(n.Left), ofSubquery(n.Right)
	case *sqlparser.OrExpr:
		n.Left, n.Right = ofSubquery(n.Left), ofSubquery(n.Right)
	case *sqlparser.XorExpr:
		n.Left, n.Right = ofSubquery(n.Left), ofSubquery(n.Right)
	case *sqlparser.When:
		n.Cond = ofSubquery(n.Cond)
	case *sqlparser.Select:
		syntax.EachResult(n.SelectExprs, ofSubquery)
		for _, key := range n.OrderBy {
			key.Expr = ofSubquery(key.Expr)
		}
	}
	return node, nil
}

// isOnlyItsResult picks a subquery without a table or a condition, which MySQL replaces by its result.
func isOnlyItsResult(subquery *sqlparser.Subquery) bool {
	query, ok := syntax.WithoutSelectParentheses(subquery.Select).(*sqlparser.Select)
	return ok && query.Where == nil && query.Having == nil &&
		(len(query.From) == 0 || strings.EqualFold(sqlparser.String(query.From), "dual"))
}

func asMemberName(ctx *sql.Context, e sql.Expression) sql.Expression {
	if typ := e.Type(ctx); coerce.IsMember(typ) {
		return scalar.CastTo(e, types.CreateLongText(scalar.TextCollation(typ)))
	}
	return e
}

package functions

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// In MySQL, an ENUM or a SET comes out of a window function or a subquery as a text, and so is sorted by its name. The
// engine keeps its type, and sorts by its number. This cannot wait for package derive, since the engine describes a view
// as it was built.
func MemberNames() hook.Correction {
	return hook.Correction{
		Name: "membernames", Syntax: nameMembers,
		Functions: []sql.Function{sql.Function1{Name: naming.MemberNameFunction, Fn: asMemberName}},
	}
}

func nameMembers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	named := func(e sqlparser.Expr) sqlparser.Expr { return syntax.Apply(naming.MemberNameFunction, e) }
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
		}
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
		return scalar.NameOfMember(e, typ)
	}
	return e
}

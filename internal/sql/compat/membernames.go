package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// In MySQL, an ENUM or a SET comes out of a window function or a subquery as a text, and so is sorted by its name. The
// engine keeps its type, and sorts by its number.
func init() {
	register(Correction{
		Name: "membernames", Order: orderOfGathering, Syntax: nameMembers,
		Functions: []sql.Function{sql.Function1{Name: memberNameFunction, Fn: asMemberName}},
	})
}

const memberNameFunction = "relaychain_member_name"

func nameMembers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	named := func(e sqlparser.Expr) sqlparser.Expr { return apply(memberNameFunction, e) }
	ofSubquery := func(e sqlparser.Expr) sqlparser.Expr {
		if subqueryIn(e) == nil {
			return e
		}
		return named(e)
	}
	switch n := node.(type) {
	case *sqlparser.FuncExpr:
		if n.Over != nil && len(n.Exprs) > 0 &&
			slices.Contains([]string{"lag", "lead", "first_value", "last_value", "min", "max"}, n.Name.Lowered()) {
			eachResult(n.Exprs[:1], named)
		}
	case *sqlparser.Select:
		eachResult(n.SelectExprs, ofSubquery)
		for _, key := range n.OrderBy {
			key.Expr = ofSubquery(key.Expr)
		}
	}
	return node, nil
}

func asMemberName(ctx *sql.Context, e sql.Expression) sql.Expression {
	if typ := e.Type(ctx); coerce.IsMember(typ) {
		return castTo(e, types.CreateLongText(textCollation(typ)))
	}
	return e
}

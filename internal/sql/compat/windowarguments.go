package compat

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func init() {
	Register(Correction{Name: "windowarguments", Syntax: refuseWindowArguments})
}

var errDistinctInWindow = errors.New("a window function cannot take DISTINCT")

// refuseWindowArguments refuses what MySQL does. The planner would drop the DISTINCT, and sum up a star.
func refuseWindowArguments(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	call, ok := node.(*sqlparser.FuncExpr)
	switch {
	case !ok || call.Over == nil:
	case call.Distinct:
		return nil, errDistinctInWindow
	case isStar(call.Exprs) && !call.Name.EqualString("count"):
		return nil, sql.ErrStarUnsupported.New()
	}
	return node, nil
}

func isStar(arguments sqlparser.SelectExprs) bool {
	return slices.ContainsFunc(arguments, func(e sqlparser.SelectExpr) bool { _, star := e.(*sqlparser.StarExpr); return star })
}

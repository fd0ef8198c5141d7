package syntax

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

func WindowArguments() hook.Correction {
	return hook.Correction{Name: "windowarguments", Syntax: refuseWindowArguments}
}

var errDistinctInWindow = errors.New("a window function cannot take DISTINCT")

// refuseWindowArguments refuses what the planner gets wrong. It would drop a DISTINCT, and sum up a star.
func refuseWindowArguments(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if query, ok := node.(*sqlparser.Select); ok && mixesWindowsAndGroups(query) {
		return nil, hook.Unsupported("a window function cannot stand beside GROUP BY or an aggregate; " +
			"group the rows in a derived table, and put the window function in the query around it")
	}
	call, ok := node.(*sqlparser.FuncExpr)
	switch {
	case !ok || call.Over == nil:
	case call.Distinct:
		return nil, errDistinctInWindow
	case IsStar(call.Exprs) && !call.Name.EqualString("count"):
		return nil, sql.ErrStarUnsupported.New()
	}
	return node, nil
}

func IsStar(arguments sqlparser.SelectExprs) bool {
	return slices.ContainsFunc(arguments, func(e sqlparser.SelectExpr) bool {
		_, star := e.(*sqlparser.StarExpr)
		return star
	})
}

func mixesWindowsAndGroups(query *sqlparser.Select) bool {
	windows, groups := false, len(query.GroupBy) > 0
	var visit sqlparser.Visit
	visit = func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.Subquery:
			return false, nil
		case *sqlparser.GroupConcatExpr:
			groups = true
		case *sqlparser.FuncExpr:
			windows, groups = windows || n.Over != nil, groups || IsAggregateCall(n)
			if n.Over != nil {
				return true, sqlparser.Walk(visit, n.Over.PartitionBy, n.Over.OrderBy)
			}
		}
		return true, nil
	}
	_ = sqlparser.Walk(visit, query.SelectExprs, query.Having, query.OrderBy) // it fails only if the visit does
	return windows && groups
}

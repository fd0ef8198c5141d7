package compat

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine drops a sort over a join if either side is read in that order. It knows a side only by its table's name,
// so it mistakes one side of a self-join for the other. And it forgets the NULLs that an outer join puts among the
// rows. An outer merge join that runs backwards also makes up a row when it comes to NULL keys.
func init() {
	register(Correction{
		Name:  "joinorder",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"replaceIdxSort": keepingSortsOfJoins},
	})
}

func keepingSortsOfJoins(dropSorts analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if hasNode(root, isSortThatJoinSpoils) {
			return root, transform.SameTree, nil
		}
		return dropSorts(ctx, a, root, scope, selector, flags)
	}
}

func isSortThatJoinSpoils(node sql.Node) bool {
	sort, ok := node.(*plan.Sort)
	return ok && hasNode(sort.Child, func(node sql.Node) bool {
		join, ok := node.(*plan.JoinNode)
		return ok && (readsOneTableTwice(join) || join.JoinType().IsLeftOuter() && !risesBySide(sort, join.Left()))
	})
}

func readsOneTableTwice(join *plan.JoinNode) bool {
	seen := make(map[string]bool)
	return hasNode(join, func(node sql.Node) bool {
		table, ok := node.(sql.TableNode)
		if !ok {
			return false
		}
		name := strings.ToLower(table.UnderlyingTable().Name())
		again := seen[name]
		seen[name] = true
		return again
	})
}

// risesBySide reports whether a sort begins with a column of one of a side's tables, in ascending order.
func risesBySide(sort *plan.Sort, side sql.Node) bool {
	column, ok := sort.SortConditions[0].Expr.(interface{ TableId() sql.TableId })
	return ok && sort.SortConditions[0].Order == sql.Ascending && hasNode(side, func(node sql.Node) bool {
		table, ok := node.(plan.TableIdNode)
		return ok && table.Id() == column.TableId()
	})
}

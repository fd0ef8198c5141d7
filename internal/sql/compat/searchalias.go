package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/spatial"
)

// When a table chooses its own index, as ours do for spatial searches, the engine ignores the table's alias. The table
// cannot tell its own columns from those of an outer query, and the alias is missing from the plan afterwards.
func init() {
	register(Correction{
		Name:  "searchalias",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"optimizeJoins": keepSearchAliases},
	})
}

func keepSearchAliases(chooseIndexes analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, before sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		confined := transform.SameTree
		if !scope.IsEmpty() {
			var err error
			if before, confined, err = transform.Node(ctx, before, confineSearches); err != nil {
				return nil, confined, err
			}
		}
		after, same, err := chooseIndexes(ctx, a, before, scope, selector, flags)
		if same == transform.NewTree && err == nil {
			after, _, err = restoreAliases(ctx, before, after)
		}
		return after, same && confined, err
	}
}

func confineSearches(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	filter, ok := node.(*plan.Filter)
	if !ok {
		return node, transform.SameTree, nil
	}
	table, ok := filter.Child.(plan.TableIdNode)
	if !ok {
		return node, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, filter,
		func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			confined, same := spatial.ConfineSearch(e, table.Id())
			return confined, same, nil
		})
}

// restoreAliases walks two plans in step, as far as they have the same form.
func restoreAliases(ctx *sql.Context, before, after sql.Node) (sql.Node, transform.TreeIdentity, error) {
	alias, wasAliased := before.(*plan.TableAlias)
	if _, isSearch := after.(*plan.IndexedTableAccess); wasAliased && isSearch {
		restored, err := alias.WithChildren(ctx, after)
		return restored, transform.NewTree, err
	}
	old, children := before.Children(), after.Children()
	_, isJoin := before.(*plan.JoinNode)
	_, hasAlias := after.(*plan.TableAlias)
	if isJoin || hasAlias || sql.IsOpaque(before) || len(old) != len(children) {
		return after, transform.SameTree, nil
	}
	allSame := transform.SameTree
	for i := range children {
		child, same, err := restoreAliases(ctx, old[i], children[i])
		if err != nil {
			return nil, same, err
		}
		if same == transform.NewTree {
			children, allSame = slices.Clone(children), same
			children[i] = child
		}
	}
	if allSame == transform.SameTree {
		return after, allSame, nil
	}
	restored, err := after.WithChildren(ctx, children...)
	return restored, allSame, err
}

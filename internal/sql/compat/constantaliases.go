package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// When the engine moves a filter into a derived table, it spells out the aliases in it, except those that use no
// column. It then takes such an alias for the table's column of the same name. So those are spelled out beforehand.
func init() {
	register(Correction{Name: "constantaliases", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"pushdownSubqueryAliasFilters": withConstantsSpelledOut,
	}})
}

func withConstantsSpelledOut(push analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !flags.SubqueryIsSet() {
			return push(ctx, a, root, scope, selector, flags)
		}
		constants := make(map[sql.ColumnId]sql.Expression)
		spellOut := replacer(func(e sql.Expression) (sql.Expression, error) {
			if field, ok := e.(*expression.GetField); ok {
				return constants[field.Id()], nil
			}
			return nil, nil
		})
		root, _, err := transform.Node(ctx, root,
			func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
				switch n := node.(type) {
				case *plan.Filter:
					spelled, err := spellOut.inNode(ctx, n)
					return spelled, transform.NewTree, err
				case *plan.Project:
					for _, result := range n.Projections {
						alias, ok := result.(*expression.Alias)
						if ok && alias.Id() != 0 && columnsUsedBy(ctx, alias).Empty() &&
							!hasPart(ctx, alias, isVolatileExpression) {
							constants[alias.Id()] = alias.Child
						}
					}
				}
				return node, transform.SameTree, nil
			})
		if err == nil {
			root, _, err = push(ctx, a, root, scope, selector, flags)
		}
		return root, transform.NewTree, err
	}
}

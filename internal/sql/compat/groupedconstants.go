package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The check of ONLY_FULL_GROUP_BY takes any expression without children for a column, such as NOW() or a variable.
func init() {
	register(Correction{Name: "groupedconstants", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"validateGroupBy": withConstantLeaves,
	}})
}

// withConstantLeaves shows the check a copy of the plan in which those have a literal for a child.
func withConstantLeaves(validate analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !flags.IsSet(sql.QFlagAggregation) {
			return validate(ctx, a, root, scope, selector, flags)
		}
		shown, err := replacer(asConstantLeaf).inPlan(ctx, root)
		if err == nil {
			_, _, err = validate(ctx, a, shown, scope, selector, flags)
		}
		return root, transform.SameTree, err
	}
}

func asConstantLeaf(e sql.Expression) (sql.Expression, error) {
	switch e.(type) {
	case sql.WindowAdaptableExpression:
	case sql.FunctionExpression, *expression.UserVar, *expression.SystemVar, *expression.ProcedureParam:
		if len(e.Children()) == 0 {
			return constantLeaf{e}, nil
		}
	}
	return nil, nil
}

// constantLeaf prints as its expression does, since the check finds grouped expressions by that.
type constantLeaf struct{ sql.Expression }

func (constantLeaf) Children() []sql.Expression { return []sql.Expression{expression.NewTrue()} }

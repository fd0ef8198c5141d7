package hook

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// FirstRuleID is above the engine's own.
const FirstRuleID analyzer.RuleId = 1000

// BuildAnalyzer builds an analyzer that applies the hooks Plan and Rules.
func BuildAnalyzer(builder *analyzer.Builder) *analyzer.Analyzer {
	for i, c := range corrections {
		if c.Plan != nil {
			builder.AddPreAnalyzeRule(FirstRuleID+1+analyzer.RuleId(i), c.Plan)
		}
	}
	a := builder.Build()
	for _, c := range corrections {
		for name, wrap := range c.Rules {
			wrapRule(a, name, wrap)
		}
	}
	return a
}

// IsCorrected tells an analyzer of BuildAnalyzer from the bare engine's, for the rules on global lists. It goes by the
// corrections' own rules, so that the two kinds of rule always apply together.
func IsCorrected(a *analyzer.Analyzer) bool {
	return slices.ContainsFunc(a.Batches[0].Rules, func(rule analyzer.Rule) bool { return rule.Id > FirstRuleID })
}

// ApplyPlanHooks is for a node that is made after the analyzer has applied them to its plan.
func ApplyPlanHooks(ctx *sql.Context, a *analyzer.Analyzer, node sql.Node) (_ sql.Node, err error) {
	for i := range corrections {
		if correct := corrections[i].Plan; correct != nil && err == nil {
			node, _, err = correct(ctx, a, node, nil, analyzer.DefaultRuleSelector, &sql.QueryFlags{})
		}
	}
	return node, err
}

// OverPlan makes a Plan hook of a function that needs only the plan.
func OverPlan(rewrite transform.NodeFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector,
		_ *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		return rewrite(ctx, root)
	}
}

func wrapRule(a *analyzer.Analyzer, name string, wrap func(analyzer.RuleFunc) analyzer.RuleFunc) {
	batch, i := findRule(a, name)
	batch.Rules = slices.Clone(batch.Rules) // which all analyzers shared
	batch.Rules[i].Apply = wrap(batch.Rules[i].Apply)
}

// RuleCalled returns a rule of the optimizer, with the corrections that wrap it.
func RuleCalled(a *analyzer.Analyzer, name string) analyzer.RuleFunc {
	batch, i := findRule(a, name)
	return batch.Rules[i].Apply
}

func findRule(a *analyzer.Analyzer, name string) (batch *analyzer.Batch, position int) {
	for _, batch := range a.Batches {
		i := slices.IndexFunc(batch.Rules, func(rule analyzer.Rule) bool { return rule.Id.String() == name })
		if i >= 0 {
			return batch, i
		}
	}
	panic(fmt.Sprintf("the engine has no rule called %s", name))
}

// planSimpleWrite is on the one list of rules that no statement skips. That list is global, so it checks the analyzer.
func planSimpleWrite(
	ctx *sql.Context, a *analyzer.Analyzer, node sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	allSame := transform.SameTree
	if !IsCorrected(a) {
		return node, allSame, nil
	}
	switch node.(type) {
	case *plan.InsertInto, *plan.Update, *plan.DeleteFrom:
		for i := range corrections {
			if c := &corrections[i]; c.PlansSimpleWrites {
				correct := c.Plan
				if c.SimpleWritePlan != nil {
					correct = c.SimpleWritePlan
				}
				rewritten, same, err := correct(ctx, a, node, scope, selector, flags)
				if err != nil {
					return nil, same, err
				}
				node, allSame = stillSimple(node, rewritten), allSame && same
			}
		}
	}
	return node, allSame, nil
}

// stillSimple restores the mark of a simple DELETE, which the engine drops when it gives one another child.
func stillSimple(before, after sql.Node) sql.Node {
	old, wasDelete := before.(*plan.DeleteFrom)
	if rewritten, isDelete := after.(*plan.DeleteFrom); wasDelete && isDelete {
		rewritten.RefsSingleRel = old.RefsSingleRel
	}
	return after
}

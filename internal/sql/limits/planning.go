package limits

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// A plan may use one part in many places, such as a table of a WITH, or the operand of a BETWEEN. A rule of the
// optimizer visits it once for each place and cannot be stopped meanwhile, so the places are bounded.
const (
	maxPlanNodes = 50_000
	// maxPlanTerms leaves out literals, whose number the size of a statement bounds.
	maxPlanTerms = 2_000_000
)

var errLargePlan = fmt.Errorf("the statement is too large: with each view and WITH written out wherever it is used, "+
	"it has more than %d steps or %d terms", maxPlanNodes, maxPlanTerms)

// sizeRuleID is above the engine's own, and below those of corrections.
const sizeRuleID analyzer.RuleId = 999

// sizeRule refuses a plan that is too large. It must come before all other rules.
var sizeRule = analyzer.Rule{Id: sizeRuleID, Apply: func(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, _ analyzer.RuleSelector,
	_ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if scope.RecursionDepth() == 0 && !(&planSize{ctx: ctx}).addNode(root) {
		return nil, transform.SameTree, errLargePlan
	}
	return root, transform.SameTree, nil
}}

// LimitPlanning bounds the plans that an analyzer takes, and has it end between two rules once its statement is
// stopped. It applies all rules to each subquery and derived table, so that happens often.
func LimitPlanning(a *analyzer.Analyzer) {
	a.Batches[0].Rules = slices.Concat([]analyzer.Rule{sizeRule}, a.Batches[0].Rules)
	for _, batch := range a.Batches {
		batch.Rules = slices.Clone(batch.Rules) // which all analyzers share
		for i, rule := range batch.Rules {
			batch.Rules[i].Apply = unlessStopped(rule.Apply)
		}
	}
}

func unlessStopped(apply analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if err := turns.SmallStep(ctx); err != nil {
			return nil, transform.SameTree, err
		}
		return apply(ctx, a, root, scope, selector, flags)
	}
}

// planSize counts places, after it has dropped those that are spare. Its methods give up and return false once
// there are too many.
type planSize struct {
	ctx          *sql.Context
	nodes, terms int
}

func (p *planSize) addNode(node sql.Node) bool {
	if node == nil {
		return true
	}
	if p.nodes++; p.nodes > maxPlanNodes {
		return false
	}
	if results, ok := node.(*plan.Project); ok {
		dropSpareSubqueries(p.ctx, results)
	}
	if holder, ok := node.(sql.Expressioner); ok && !p.addTerms(holder.Expressions()) {
		return false
	}
	if insert, ok := node.(*plan.InsertInto); ok && !insert.LiteralValueSource && !p.addNode(insert.Source) {
		return false
	}
	return !slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return !p.addNode(child) })
}

func (p *planSize) addTerms(terms []sql.Expression) bool {
	for _, term := range terms {
		switch term := term.(type) {
		case nil, *expression.Literal:
			continue
		case *plan.Subquery:
			if !p.addNode(term.Query) {
				return false
			}
		}
		if p.terms++; p.terms > maxPlanTerms || !p.addTerms(term.Children()) {
			return false
		}
	}
	return true
}

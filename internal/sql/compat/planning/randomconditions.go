package planning

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine takes whatever reads no column for a constant. So WHERE RAND() < 0.5 would be drawn once, and keep all
// rows or none.
func RandomConditions() hook.Correction {
	return hook.Correction{
		Name: "randomconditions", Plan: hook.OverPlan(drawForEachRow), PlansSimpleWrites: true,
	}
}

func drawForEachRow(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			switch node.(type) {
			case *plan.Filter, *plan.JoinNode, *plan.Having:
				conditions, changed, err := markDraws.InEach(ctx, plantree.ExpressionsOf(node))
				if changed && err == nil {
					node, err = node.(sql.Expressioner).WithExpressions(ctx, conditions...)
				}
				return node, transform.TreeIdentity(!changed), err
			}
			return node, transform.SameTree, nil
		})
}

var markDraws plantree.Replacer = func(e sql.Expression) (sql.Expression, error) {
	if call, ok := e.(sql.FunctionExpression); ok && !plantree.IsOfType[freshDraw](e) &&
		plantree.IsVolatileExpression(call) &&
		call.FunctionName() != "sleep" {
		return freshDraw{call, plantree.Unknown}, nil
	}
	return nil, nil
}

// freshDraw is a call with one more child, by which the engine sees that it cannot be evaluated beforehand.
type freshDraw struct {
	sql.FunctionExpression
	marker sql.Expression
}

func (d freshDraw) Children() []sql.Expression {
	return append([]sql.Expression{d.marker}, d.FunctionExpression.Children()...)
}

func (d freshDraw) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := d.FunctionExpression.WithChildren(ctx, children[1:]...)
	if err != nil {
		return nil, err
	}
	return freshDraw{call.(sql.FunctionExpression), children[0]}, nil
}

func (d freshDraw) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, d.FunctionExpression)
}

package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine tests a table's rows against a new check without the corrections that later writes get, and even if the
// check is NOT ENFORCED.
func init() { register(Correction{Name: "addedcheck", Node: testRowsAsWritesDo}) }

func testRowsAsWritesDo(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	create, ok := node.(*plan.CreateCheck)
	if !ok || isOfType[*addedCheck](create.Check.Expr) {
		return node, transform.SameTree, nil
	}
	test, err := AsItRuns(ctx, create.Check.Expr)
	if !create.Check.Enforced {
		test = expression.NewTrue()
	}
	tested, check := *create, *create.Check
	check.Expr, tested.Check = &addedCheck{check.Expr, test}, &check
	return &tested, transform.NewTree, err
}

// addedCheck is stored as it was written, and evaluated as its test.
type addedCheck struct {
	sql.Expression
	test sql.Expression
}

func (c *addedCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) { return c.test.Eval(ctx, row) }
func (c *addedCheck) Children() []sql.Expression                      { return []sql.Expression{c.Expression} }

func (c *addedCheck) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &addedCheck{children[0], c.test}, nil
}

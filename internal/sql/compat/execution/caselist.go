package execution

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// shortCase is as many branches as are tried one by one.
const shortCase = 8

// WithListedCases makes each long CASE over the integers of one column look its branch up. That is how ORMs update
// many rows in one statement, which would otherwise take quadratic time. The expression must be in its last form.
func WithListedCases(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	e, _, err := transform.Expr(ctx, e,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if c, ok := e.(*expression.Case); ok && len(c.Branches) > shortCase {
				if listed := listBranches(ctx, c); listed != nil {
					return listed, transform.NewTree, nil
				}
			}
			return e, transform.SameTree, nil
		})
	return e, err
}

// listedCase is a CASE each of whose conditions compares one column with an integer.
type listedCase struct {
	*expression.Case
	column *expression.GetField
	// results has that of the first branch for each integer.
	results map[int64]sql.Expression
}

// listBranches returns nil for any other CASE.
func listBranches(ctx *sql.Context, c *expression.Case) *listedCase {
	listed := &listedCase{Case: c, results: make(map[int64]sql.Expression, len(c.Branches))}
	for _, branch := range c.Branches {
		left, right := c.Expr, branch.Cond
		if equals, ok := right.(*expression.Equals); ok && left == nil {
			left, right = equals.Left(), equals.Right()
		}
		column, isColumn := left.(*expression.GetField)
		literal, isLiteral := right.(*expression.Literal)
		if !isColumn || !isLiteral || !types.IsInteger(column.Type(ctx)) || !types.IsInteger(literal.Type(ctx)) ||
			listed.column != nil && listed.column.Index() != column.Index() {
			return nil
		}
		key, fits := coerce.Int64(literal.Value())
		const exactInADouble = 1 << 53 // in which the engine compares a signed integer with an unsigned one
		if !fits || key <= -exactInADouble || key >= exactInADouble {
			return nil
		}
		if listed.column = column; listed.results[key] == nil {
			listed.results[key] = branch.Value
		}
	}
	return listed
}

func (c *listedCase) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	rebuilt, err := c.Case.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	} else if listed := listBranches(ctx, rebuilt.(*expression.Case)); listed != nil {
		return listed, nil
	}
	return rebuilt, nil
}

func (c *listedCase) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.column.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	result := c.Else
	if key, isInteger := coerce.Int64(value); isInteger && c.results[key] != nil {
		result = c.results[key]
	}
	if result == nil {
		return nil, nil
	}
	if value, err = result.Eval(ctx, row); err != nil {
		return nil, err
	}
	if converted, fit, err := types.TypeAwareConversion(ctx, value, result.Type(ctx), c.Type(ctx)); err == nil &&
		fit == sql.InRange {
		return converted, nil
	}
	return value, nil
}

package comparison

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// timeBeside gives the constant with which a TIME is compared. As in MySQL, a column rounds it to its own digits.
// One that has no more digits than that stays a literal, so that an index can find it.
func timeBeside(ctx *sql.Context, clock sql.Expression, constant types.Timespan) sql.Expression {
	exact := expression.NewLiteral(constant, types.Time)
	switch typ := clock.Type(ctx); {
	case !plantree.IsOfType[*expression.GetField](clock):
		return exact
	case coerce.WithDeclaredDigits(constant, typ) == any(constant):
		return expression.NewLiteral(constant, typ)
	}
	return roundedConstant{exact, clock}
}

// roundedConstant is a TIME(6) that is rounded only in the rows where the column's value is. Dolt may have stored
// further digits, and such a value must equal the constant that spells it.
type roundedConstant struct {
	sql.Expression
	column sql.Expression
}

func (c roundedConstant) String() string {
	return fmt.Sprintf("%v rounded as %v", c.Expression, c.column)
}

func (c roundedConstant) Type(ctx *sql.Context) sql.Type { return c.column.Type(ctx) }

func (c roundedConstant) Children() []sql.Expression { return []sql.Expression{c.Expression, c.column} }

func (roundedConstant) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return roundedConstant{children[0], children[1]}, nil
}

func (c roundedConstant) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	stored, err := c.column.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	exact, err := c.Expression.Eval(ctx, row)
	if typ := c.Type(ctx); coerce.WithDeclaredDigits(stored, typ) == stored {
		return coerce.WithDeclaredDigits(exact, typ), err
	}
	return exact, err
}

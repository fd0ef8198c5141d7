package plantree

import (
	"cmp"
	"fmt"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// SubqueryOf returns the subquery that an expression consists of or tests, and the test if there is one.
func SubqueryOf(e sql.Expression) (query *plan.Subquery, test sql.Expression) {
	switch e := e.(type) {
	case *plan.Subquery:
		return e, nil
	case *plan.ExistsSubquery:
		return e.Query, e
	case *plan.InSubquery:
		query, _ = e.RightChild.(*plan.Subquery)
		return query, AnyComparison{Sought: e.LeftChild, Rows: query, Operator: "="}
	case AnyComparison:
		query, _ = e.Rows.(*plan.Subquery)
		return query, e
	}
	return nil, nil
}

// SubqueryPlan returns the plan of the subquery that an expression runs, or nil.
func SubqueryPlan(e sql.Expression) sql.Node {
	switch e := e.(type) {
	case subqueryRunner:
		return e.Query().Plan
	case *plan.Subquery:
		return e.Query
	}
	return nil
}

// subqueryRunner is an expression that has a SubqueryCall.
type subqueryRunner interface{ Query() *IsolatedQuery }

// IsolatedQuery is the plan of a subquery. One run ends before the next begins.
type IsolatedQuery struct {
	Text     string
	Typ      sql.Type
	Volatile bool
	Plan     sql.Node
	Frame    *ParameterFrame
	Executor sql.NodeExecBuilder

	// The last answer is kept, with the arguments that led to it.
	Answered bool
	Asked    sql.Row
	Answer   any
}

// Each passes the rows to visit for as long as that returns true.
func (q *IsolatedQuery) Each(ctx *sql.Context, arguments sql.Row, visit func(sql.Row) (bool, error)) (err error) {
	q.Frame.Values = arguments
	rows, err := q.Executor.Build(ctx, q.Plan, nil)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, rows.Close(ctx)) }()
	return EachRow(ctx, rows, func(row sql.Row) error {
		more, err := visit(row)
		if err == nil && !more {
			return io.EOF
		}
		return err
	})
}

const AnyFunction = "relaychain_any"

// AnyComparison stands in a plan until its subquery is isolated, and an anyCall takes its place.
type AnyComparison struct {
	Sought, Rows sql.Expression
	Operator     string
}

func (c AnyComparison) Resolved() bool { return true }

func (c AnyComparison) Type(*sql.Context) sql.Type { return types.Boolean }

func (c AnyComparison) IsNullable(*sql.Context) bool { return true }

func (c AnyComparison) Children() []sql.Expression { return []sql.Expression{c.Sought, c.Rows} }

func (c AnyComparison) String() string {
	return fmt.Sprintf("(%s %s ANY %s)", c.Sought, c.Operator, c.Rows)
}

func (c AnyComparison) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return AnyComparison{children[0], children[1], c.Operator}, nil
}

func (c AnyComparison) Eval(*sql.Context, sql.Row) (any, error) {
	return nil, hook.Unsupported("ALL, ANY and SOME cannot be used in this statement")
}

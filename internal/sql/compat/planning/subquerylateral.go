package planning

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

func isLateral(join *plan.JoinNode) bool {
	table, derived := join.Right().(*plan.SubqueryAlias)
	return join.Op.IsLateral() || derived && table.IsLateral
}

// isolateLateral replaces the engine's lateral join, which drops the unmatched rows of a left join.
func isolateLateral(ctx *sql.Context, join *plan.JoinNode) (sql.Node, error) {
	if !isLateral(join) {
		return join, nil
	}
	right := join.Right()
	if table, derived := right.(*plan.SubqueryAlias); derived {
		plain := *table
		plain.IsLateral = false
		right = &plain
	}
	right = plantree.FilteredBy(ctx, right, plantree.Conjuncts(ctx, join.Filter))
	if join.Op == plan.JoinTypeLateralLeft || join.Op.IsLeftOuter() {
		return newLoopJoin(ctx, plan.JoinTypeLeftOuter, join.Left(), right)
	}
	return newLoopJoin(ctx, plan.JoinTypeInner, join.Left(), right)
}

// refuseLateralUpdate leaves only the inner join of a JSON_TABLE, which the engine gets right.
func refuseLateralUpdate(join *plan.JoinNode) error {
	if _, json := join.Right().(*plan.JSONTable); !isLateral(join) || json && join.Op != plan.JoinTypeLateralLeft {
		return nil
	}
	return hook.Unsupported(
		"an UPDATE cannot join a LATERAL table, or left join a JSON_TABLE; use a subquery in SET or WHERE")
}

// identifyWorkingColumns gives the references to a recursion's own table the ids of its columns. The
// planner gives them others, and finds them by name, so a join would not know which side they come from.
func identifyWorkingColumns(ctx *sql.Context, recursion *plan.RecursiveCte) (sql.Node, error) {
	working := plantree.WorkingColumns(ctx, recursion)
	identify := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
		if field, ok := e.(*expression.GetField); ok {
			if column, found := working[strings.ToLower(field.String())]; found {
				return field.WithId(column.ID), nil
			}
		}
		return nil, nil
	})
	var inQuery func(*sql.Context, sql.Node) (sql.Node, error)
	inQuery = func(ctx *sql.Context, node sql.Node) (sql.Node, error) {
		if _, derived := node.(*plan.SubqueryAlias); derived {
			return node, nil
		}
		node, err := identify.InNode(ctx, node)
		if err != nil {
			return nil, err
		}
		return plantree.MapChildren(ctx, node, inQuery)
	}
	step, err := inQuery(ctx, recursion.Union().Right())
	if err != nil {
		return nil, err
	}
	identified, err := recursion.WithChildren(ctx, recursion.Union().Left(), step)
	if err != nil {
		return nil, err
	}
	return withOwnWorkingTable(ctx, identified.(*plan.RecursiveCte))
}

// loopJoin runs its right side for each row of its left side, with that row's values as parameters.
type loopJoin struct {
	// kind is an inner or a left join.
	kind        plan.JoinType
	left, right sql.Node
	arguments   []sql.Expression
	frame       *plantree.ParameterFrame
}

func newLoopJoin(ctx *sql.Context, kind plan.JoinType, left, right sql.Node) (sql.Node, error) {
	columns := plantree.ColumnsGivenBy(left)
	plantree.HasNode(right, func(node sql.Node) bool { // which finds those that the planner knows only by name, too
		table, derived := node.(*plan.SubqueryAlias)
		if derived {
			columns = columns.Union(table.Correlated)
		}
		return derived
	})
	p := &plantree.Parameterizer{Frame: &plantree.ParameterFrame{}, Columns: columns}
	right, err := p.Node(ctx, right)
	return &loopJoin{kind, left, right, p.Arguments, p.Frame}, err
}

func (j *loopJoin) Resolved() bool { return j.left.Resolved() && j.right.Resolved() }

func (j *loopJoin) IsReadOnly() bool { return j.left.IsReadOnly() && j.right.IsReadOnly() }

func (j *loopJoin) Children() []sql.Node { return []sql.Node{j.left, j.right} }

func (j *loopJoin) Expressions() []sql.Expression { return j.arguments }

func (j *loopJoin) String() string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Loop(%s)", j.kind)
	_ = printer.WriteChildren(j.left.String(), j.right.String())
	return printer.String()
}

func (j *loopJoin) Schema(ctx *sql.Context) sql.Schema {
	right := j.right.Schema(ctx).Copy()
	for _, column := range right {
		column.Nullable = column.Nullable || j.kind != plan.JoinTypeInner
	}
	return slices.Concat(j.left.Schema(ctx), right)
}

func (j *loopJoin) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &loopJoin{j.kind, children[0], children[1], j.arguments, j.frame}, nil
}

func (j *loopJoin) WithExpressions(_ *sql.Context, arguments ...sql.Expression) (sql.Node, error) {
	return &loopJoin{j.kind, j.left, j.right, arguments, j.frame}, nil
}

// BuildRowIter implements sql.ExecBuilderNode.
func (j *loopJoin) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (sql.RowIter, error) {
	lefts, err := executor.Build(ctx, j.left, outer)
	if err != nil {
		return nil, err
	}
	return &loopRows{loopJoin: j, executor: executor, lefts: lefts, nulls: make(sql.Row, len(j.right.Schema(ctx)))}, nil
}

type loopRows struct {
	*loopJoin
	executor sql.NodeExecBuilder
	lefts    sql.RowIter
	nulls    sql.Row

	// rights is nil between two rows of the left side.
	rights  sql.RowIter
	current sql.Row
	matched bool
}

func (r *loopRows) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if r.rights == nil {
			if err := r.advance(ctx); err != nil {
				return nil, err
			}
		}
		right, err := r.rights.Next(ctx)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if err == nil {
			r.matched = true
			return slices.Concat(r.current, right), nil
		}
		if err := r.closeRight(ctx); err != nil {
			return nil, err
		}
		if r.kind != plan.JoinTypeInner && !r.matched {
			return slices.Concat(r.current, r.nulls), nil
		}
	}
}

func (r *loopRows) advance(ctx *sql.Context) (err error) {
	if r.current, err = r.lefts.Next(ctx); err != nil {
		return err
	}
	if r.frame.Values, err = plantree.Evaluate(ctx, nil, r.arguments, r.current); err != nil {
		return err
	}
	rights, err := r.executor.Build(ctx, r.right, nil)
	if err == nil {
		r.rights, r.matched = rights, false
	}
	return err
}

func (r *loopRows) closeRight(ctx *sql.Context) error {
	rights := r.rights
	r.rights = nil
	if rights == nil {
		return nil
	}
	return rights.Close(ctx)
}

func (r *loopRows) Close(ctx *sql.Context) error {
	return errors.Join(r.closeRight(ctx), r.lefts.Close(ctx))
}

// withOwnWorkingTable is needed since all readers of a recursive table share one, and may run at the same time. A
// recursion that reads its table in a subquery, which MySQL refuses, is left as it is.
func withOwnWorkingTable(ctx *sql.Context, cte *plan.RecursiveCte) (sql.Node, error) {
	var readsInSubquery func(sql.Expression) bool
	readsInSubquery = func(e sql.Expression) bool {
		query := plantree.SubqueryPlan(e)
		return query != nil &&
			(plantree.ReadsWorkingTable(query) || plantree.HasExpression(ctx, query, readsInSubquery))
	}
	if plantree.HasExpression(ctx, cte, readsInSubquery) {
		return cte, nil
	}
	own := *cte.Working
	var replace func(*sql.Context, sql.Node) (sql.Node, error)
	replace = func(ctx *sql.Context, node sql.Node) (sql.Node, error) {
		if node == sql.Node(cte.Working) {
			return &own, nil
		}
		return plantree.MapChildren(ctx, node, replace)
	}
	return plantree.MapChildren(ctx, cte.WithWorking(&own), replace)
}

package compat

import (
	"errors"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// unknown is a child of each expression that has no value until the plan runs. The optimizer would take one without a
// column or a placeholder in it for a constant.
var unknown sql.Expression = expression.NewBindVar("unknown")

var errParameterTooEarly = errors.New("an outer reference was read before its row was known")

// parameterFrame holds the values of a plan's parameters for one run.
type parameterFrame struct{ values sql.Row }

// parameter is a value from outside a plan, which stays the same for one run of it.
type parameter struct {
	frame *parameterFrame
	index int
	// like is the expression that the parameter stands for. It is never evaluated here.
	like   sql.Expression
	marker sql.Expression
}

func (p *parameter) Resolved() bool                 { return true }
func (p *parameter) String() string                 { return p.like.String() }
func (p *parameter) Type(ctx *sql.Context) sql.Type { return p.like.Type(ctx) }
func (p *parameter) IsNullable(*sql.Context) bool   { return true }
func (p *parameter) Children() []sql.Expression     { return []sql.Expression{p.marker} }

func (p *parameter) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &parameter{p.frame, p.index, p.like, children[0]}, nil
}

func (p *parameter) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, p.like)
}

func (p *parameter) Eval(*sql.Context, sql.Row) (any, error) {
	if p.index >= len(p.frame.values) {
		return nil, errParameterTooEarly
	}
	return p.frame.values[p.index], nil
}

// parameterizer replaces a plan's references to some outer columns by parameters.
type parameterizer struct {
	frame   *parameterFrame
	columns sql.ColSet
	// rebinds makes the parameters of plans further out arguments too, so that the arguments alone decide the answer.
	rebinds bool
	// arguments has what the outer plan must evaluate for each parameter.
	arguments []sql.Expression
}

func (p *parameterizer) node(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		node = p.derivedTable(ctx, n)
	case *plan.Project:
		node, err = p.keepNames(ctx, n)
	case *plan.SetOp, *plan.RecursiveCte: // whose ORDER BY is of their own columns, whatever ids those have
		return mapChildren(ctx, node, p.node)
	}
	if err != nil {
		return nil, err
	}
	if node, err = p.replacer(ctx).inNode(ctx, node); err != nil {
		return nil, err
	}
	return mapChildren(ctx, node, p.node)
}

func (p *parameterizer) replacer(ctx *sql.Context) replacer {
	return func(e sql.Expression) (sql.Expression, error) {
		switch e := e.(type) {
		case *expression.GetField:
			if p.columns.Contains(e.Id()) {
				return p.parameterFor(e, e), nil
			}
		case *parameter:
			if p.rebinds && e.frame != p.frame {
				return p.parameterFor(e, e.like), nil
			}
		case *plan.Subquery:
			body, err := p.node(ctx, e.Query)
			return e.WithQuery(body).WithCorrelated(e.Correlated().Difference(p.columns)), err
		}
		return nil, nil
	}
}

func (p *parameterizer) parameterFor(argument, like sql.Expression) sql.Expression {
	index := slices.IndexFunc(p.arguments, func(known sql.Expression) bool {
		return columnID(known) != 0 && columnID(known) == columnID(argument)
	})
	if index < 0 {
		index, p.arguments = len(p.arguments), append(p.arguments, argument)
	}
	return &parameter{p.frame, index, like, unknown}
}

// derivedTable also stops filters from being moved into a table that passes an outer column on. They would be taken
// for conditions on the outer row, which they are not in a union.
func (p *parameterizer) derivedTable(ctx *sql.Context, table *plan.SubqueryAlias) sql.Node {
	table = table.WithCorrelated(table.Correlated.Difference(p.columns))
	for source := range maps.Values(table.ScopeMapping) {
		if columnsUsedBy(ctx, source).Intersects(p.columns) {
			table.ScopeMapping = nil
		}
	}
	return table
}

// keepNames lets a result that is only an outer column still be found by its name and id.
func (p *parameterizer) keepNames(ctx *sql.Context, project *plan.Project) (sql.Node, error) {
	results := slices.Clone(project.Projections)
	for i, result := range results {
		if field, ok := result.(*expression.GetField); ok && p.columns.Contains(field.Id()) {
			results[i] = expression.NewAlias(ctx, field.Name(), field).WithId(field.Id())
		}
	}
	return project.WithExpressions(ctx, results...)
}

// throughAlias turns a reference to an earlier result of the same SELECT into that result's expression.
func throughAlias(holder sql.Node, argument sql.Expression) sql.Expression {
	project, ok := holder.(*plan.Project)
	if !ok || columnID(argument) == 0 || columnsGivenBy(project.Child).Contains(columnID(argument)) {
		return argument
	}
	for _, result := range project.Projections {
		if alias, ok := result.(*expression.Alias); ok && alias.Id() == columnID(argument) {
			return alias.Child
		}
	}
	return argument
}

// supplyColumns makes the nodes under a holder pass on the columns that its subqueries need, and compute the
// aggregates. The planner forgets them in a window, and in a grouping for any clause but the select list.
func supplyColumns(ctx *sql.Context, holder sql.Node, needs []sql.Expression) (_ sql.Node, err error) {
	if len(holder.Children()) != 1 {
		return holder, nil
	}
	input := holder.Children()[0]
	for _, need := range needs {
		if columnID(need) == 0 {
			continue
		}
		if input, _, err = supplyColumn(ctx, input, need); err != nil {
			return nil, err
		}
	}
	return holder.WithChildren(ctx, input)
}

func supplyColumn(ctx *sql.Context, node sql.Node, need sql.Expression) (_ sql.Node, supplied bool, err error) {
	if columnsGivenBy(node).Contains(columnID(need)) {
		return node, true, nil
	}
	_, aggregate := need.(sql.Aggregation)
	switch n := node.(type) {
	case *plan.GroupBy:
		if !aggregate && !columnsGivenBy(n.Child).Contains(columnID(need)) {
			return n, false, nil
		}
		return plan.NewGroupBy(append(slices.Clip(n.SelectDeps), need), n.GroupByExprs, n.Child), true, nil
	case *plan.Window, *plan.Project, *plan.Having, *plan.Sort:
	default:
		return node, false, nil
	}
	input, supplied, err := supplyColumn(ctx, node.Children()[0], need)
	if !supplied || err != nil {
		return node, false, err
	}
	if aggregate {
		need = expression.NewGetField(int(columnID(need)), need.Type(ctx), need.String(), true)
	}
	switch n := node.(type) {
	case *plan.Window:
		return plan.NewWindow(append(slices.Clip(n.SelectExprs), need), input), true, nil
	case *plan.Project:
		return plan.NewProject(ctx, append(slices.Clip(n.Projections), need), input).WithAliasDeps(n.AliasDeps), true,
			nil
	}
	node, err = node.WithChildren(ctx, input)
	return node, true, err
}

package plantree

import (
	"errors"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// Unknown is a child of each expression that has no value until the plan runs. The optimizer would take one without a
// column or a placeholder in it for a constant.
var Unknown sql.Expression = expression.NewBindVar("unknown")

var errParameterTooEarly = errors.New("an outer reference was read before its row was known")

// ParameterFrame holds the values of a plan's parameters for one run.
type ParameterFrame struct{ Values sql.Row }

// Parameter is a value from outside a plan, which stays the same for one run of it.
type Parameter struct {
	Frame *ParameterFrame
	Index int
	// Like is the expression that the parameter stands for. It is never evaluated here.
	Like   sql.Expression
	Marker sql.Expression
}

func (p *Parameter) Resolved() bool { return true }

func (p *Parameter) String() string { return p.Like.String() }

func (p *Parameter) Type(ctx *sql.Context) sql.Type { return p.Like.Type(ctx) }

func (p *Parameter) IsNullable(*sql.Context) bool { return true }

func (p *Parameter) Children() []sql.Expression { return []sql.Expression{p.Marker} }

func (p *Parameter) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Parameter{p.Frame, p.Index, p.Like, children[0]}, nil
}

func (p *Parameter) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, p.Like)
}

func (p *Parameter) Eval(*sql.Context, sql.Row) (any, error) {
	if p.Index >= len(p.Frame.Values) {
		return nil, errParameterTooEarly
	}
	return p.Frame.Values[p.Index], nil
}

// Parameterizer replaces a plan's references to some outer columns by parameters.
type Parameterizer struct {
	Frame   *ParameterFrame
	Columns sql.ColSet
	// Rebinds makes the parameters of plans further out arguments too, so that the arguments alone decide the answer.
	Rebinds bool
	// Arguments has what the outer plan must evaluate for each parameter.
	Arguments []sql.Expression
}

func (p *Parameterizer) Node(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		node = p.derivedTable(ctx, n)
	case *plan.Project:
		node, err = p.keepNames(ctx, n)
	case *plan.SetOp, *plan.RecursiveCte: // whose ORDER BY is of their own columns, whatever ids those have
		return MapChildren(ctx, node, p.Node)
	}
	if err != nil {
		return nil, err
	}
	if node, err = p.replacer(ctx).InNode(ctx, node); err != nil {
		return nil, err
	}
	return MapChildren(ctx, node, p.Node)
}

func (p *Parameterizer) replacer(ctx *sql.Context) Replacer {
	return func(e sql.Expression) (sql.Expression, error) {
		switch e := e.(type) {
		case *expression.GetField:
			if p.Columns.Contains(e.Id()) {
				return p.parameterFor(e, e), nil
			}
		case *Parameter:
			if p.Rebinds && e.Frame != p.Frame {
				return p.parameterFor(e, e.Like), nil
			}
		case *plan.Subquery:
			body, err := p.Node(ctx, e.Query)
			return e.WithQuery(body).WithCorrelated(e.Correlated().Difference(p.Columns)), err
		}
		return nil, nil
	}
}

func (p *Parameterizer) parameterFor(argument, like sql.Expression) sql.Expression {
	index := slices.IndexFunc(p.Arguments, func(known sql.Expression) bool {
		return ColumnID(known) != 0 && ColumnID(known) == ColumnID(argument)
	})
	if index < 0 {
		index, p.Arguments = len(p.Arguments), append(p.Arguments, argument)
	}
	return &Parameter{p.Frame, index, like, Unknown}
}

// derivedTable also stops filters from being moved into a table that passes an outer column on. They would be taken
// for conditions on the outer row, which they are not in a union.
func (p *Parameterizer) derivedTable(ctx *sql.Context, table *plan.SubqueryAlias) sql.Node {
	table = table.WithCorrelated(table.Correlated.Difference(p.Columns))
	for source := range maps.Values(table.ScopeMapping) {
		if ColumnsUsedBy(ctx, source).Intersects(p.Columns) {
			table.ScopeMapping = nil
		}
	}
	return table
}

// keepNames lets a result that is only an outer column still be found by its name and id.
func (p *Parameterizer) keepNames(ctx *sql.Context, project *plan.Project) (sql.Node, error) {
	results := slices.Clone(project.Projections)
	for i, result := range results {
		if field, ok := result.(*expression.GetField); ok && p.Columns.Contains(field.Id()) {
			results[i] = expression.NewAlias(ctx, field.Name(), field).WithId(field.Id())
		}
	}
	return project.WithExpressions(ctx, results...)
}

// ThroughAlias turns a reference to an earlier result of the same SELECT into that result's expression.
func ThroughAlias(holder sql.Node, argument sql.Expression) sql.Expression {
	project, ok := holder.(*plan.Project)
	if !ok || ColumnID(argument) == 0 || ColumnsGivenBy(project.Child).Contains(ColumnID(argument)) {
		return argument
	}
	for _, result := range project.Projections {
		if alias, ok := result.(*expression.Alias); ok && alias.Id() == ColumnID(argument) {
			return alias.Child
		}
	}
	return argument
}

// SupplyColumns makes the nodes under a holder pass on the columns that its subqueries need, and compute the
// aggregates. The planner forgets them in a window, and in a grouping for any clause but the select list.
func SupplyColumns(ctx *sql.Context, holder sql.Node, needs []sql.Expression) (_ sql.Node, err error) {
	if len(holder.Children()) != 1 {
		return holder, nil
	}
	input := holder.Children()[0]
	for _, need := range needs {
		if ColumnID(need) == 0 {
			continue
		}
		if input, _, err = supplyColumn(ctx, input, need); err != nil {
			return nil, err
		}
	}
	return holder.WithChildren(ctx, input)
}

func supplyColumn(ctx *sql.Context, node sql.Node, need sql.Expression) (_ sql.Node, supplied bool, err error) {
	if ColumnsGivenBy(node).Contains(ColumnID(need)) {
		return node, true, nil
	}
	_, aggregate := need.(sql.Aggregation)
	switch n := node.(type) {
	case *plan.GroupBy:
		if !aggregate && !ColumnsGivenBy(n.Child).Contains(ColumnID(need)) {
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
		need = expression.NewGetField(int(ColumnID(need)), need.Type(ctx), need.String(), true)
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

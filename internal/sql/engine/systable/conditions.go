package systable

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	builtin "github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// Extension tells the tables what a query demands of their rows. It goes before the corrections that restate comparisons.
var Extension = hook.Correction{Name: "conditions", Plan: hook.OverPlan(tellConditions)}

// Conditions are what a WHERE demands of the rows of one computed table.
type Conditions struct {
	table sql.TableId
	terms []sql.Expression
	// top is set only if there are no terms.
	top top
}

// AreKnown reports whether a table that has these has been told.
func (c Conditions) AreKnown() bool { return c.terms != nil || c.top.by != nil }

// ConditionalTable can save work if it knows the conditions.
type ConditionalTable interface {
	// Told returns a copy that knows them, or nil if the table has been told before.
	Told(Conditions) sql.Table
}

// tellConditions gives each computed table the filter above it. The filter stays. Only comparisons that no NULL passes
// are ever used, so this is right below an outer join too.
func tellConditions(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	tell := func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.Filter:
			return Conditions{terms: []sql.Expression{node.Expression}}.tellChildren(ctx, node)
		case *plan.Limit:
			return tellTop(ctx, node)
		}
		return node, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, tell)
}

func (c Conditions) tell(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.JoinNode:
		return c.tellChildren(ctx, node)
	case *plan.Project, *plan.Offset, *plan.Sort:
		if c.top.by != nil {
			return c.tellChildren(ctx, node)
		}
	case *plan.TableAlias:
		c.table = node.Id()
		return c.tellChildren(ctx, node)
	case *plan.ResolvedTable:
		t, heeds := node.Table.(ConditionalTable)
		if !heeds {
			break
		}
		if c.table = cmp.Or(c.table, node.Id()); c.terms != nil {
			c.terms = expression.SplitConjunction(ctx, c.terms[0])
		}
		if told := t.Told(c); told != nil {
			replaced, err := node.WithTable(ctx, told)
			return replaced, transform.NewTree, err
		}
	}
	return node, transform.SameTree, nil
}

func (c Conditions) tellChildren(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	children, allSame := slices.Clone(node.Children()), transform.SameTree
	for i := range children {
		child, same, err := c.tell(ctx, children[i])
		if err != nil {
			return nil, same, err
		}
		children[i], allSame = child, allSame && same
	}
	if allSame {
		return node, allSame, nil
	}
	node, err := node.WithChildren(ctx, children...)
	return node, allSame, err
}

func (c Conditions) isColumn(e sql.Expression, names []string) bool {
	field, isField := e.(*expression.GetField)
	return isField && field.TableId() == c.table &&
		slices.ContainsFunc(names, func(name string) bool { return reflog.SameName(name, field.Name()) })
}

// Function is a function that reads the transaction.
type Function interface {
	// IsSteady reports whether the same arguments give the same value throughout a statement.
	IsSteady() bool
}

// constant evaluates an expression whose value is the same throughout the statement. It returns nil for any other.
func constant(ctx *sql.Context, e sql.Expression) *expression.Literal {
	varies := transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) bool {
		switch part := part.(type) {
		case *expression.Literal, *expression.UserVar, *builtin.Database:
			return false
		case Function:
			return !part.IsSteady()
		}
		return true
	})
	if varies {
		return nil
	}
	value, err := e.Eval(ctx, nil)
	if err != nil {
		return nil
	}
	return expression.NewLiteral(value, e.Type(ctx))
}

// Choices returns values, one of which is in one of the columns of every row that passes. It is nil if none are known.
func (c Conditions) Choices(ctx *sql.Context, columns ...string) []*expression.Literal {
	for _, term := range c.terms {
		if values := c.choicesIn(ctx, term, columns); values != nil {
			return values
		}
	}
	return nil
}

func (c Conditions) choicesIn(ctx *sql.Context, term sql.Expression, columns []string) (values []*expression.Literal) {
	var candidates []sql.Expression
	switch term := term.(type) {
	case *expression.Or:
		left, right := c.choicesIn(ctx, term.LeftChild, columns), c.choicesIn(ctx, term.RightChild, columns)
		if left != nil && right != nil {
			return append(left, right...)
		}
	case *expression.Equals:
		if c.isColumn(term.Left(), columns) {
			candidates = append(candidates, term.Right())
		} else if c.isColumn(term.Right(), columns) {
			candidates = append(candidates, term.Left())
		}
	case *expression.InTuple:
		if c.isColumn(term.Left(), columns) {
			candidates, _ = term.Right().(expression.Tuple)
		}
	}
	for _, candidate := range candidates {
		values = append(values, constant(ctx, candidate))
	}
	if slices.Contains(values, nil) {
		return nil
	}
	return values
}

// texts is Choices for one column of text, without repeats.
func (c Conditions) texts(ctx *sql.Context, column string) (values []string) {
	for _, choice := range c.Choices(ctx, column) {
		value, isText := choice.Value().(string)
		if !isText {
			return nil
		}
		values = append(values, value)
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// limits returns what is known of a column of a primary key, which the table shows under these names.
func (c Conditions) limits(ctx *sql.Context, column *sql.Column, names ...string) merge.KeyLimits {
	choices := c.Choices(ctx, names...)
	limits := merge.KeyLimits{Column: column, Low: choices, High: choices}
	if choices != nil || !types.IsInteger(column.Type) {
		return limits
	}
	note := func(end *[]*expression.Literal, field, value sql.Expression) {
		if !c.isColumn(field, names) {
			return
		}
		if literal := constant(ctx, value); literal != nil {
			*end = []*expression.Literal{literal}
		}
	}
	ordered := func(lesser, greater sql.Expression) {
		note(&limits.High, lesser, greater)
		note(&limits.Low, greater, lesser)
	}
	for _, term := range c.terms {
		switch sides := term.Children(); term.(type) {
		case *expression.LessThan, *expression.LessThanOrEqual:
			ordered(sides[0], sides[1])
		case *expression.GreaterThan, *expression.GreaterThanOrEqual:
			ordered(sides[1], sides[0])
		}
	}
	return limits
}

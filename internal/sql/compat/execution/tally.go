package execution

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// reversible is a tally that can take a row out again, with no loss of precision.
type reversible interface {
	Remove(*sql.Context, sql.Row) error
}

// starterOf gives an expression that is no aggregate the value that it has in the first row.
func starterOf(ctx *sql.Context, e sql.Expression) functions.Starter {
	aggregate, ok := e.(sql.Aggregation)
	if !ok {
		return func() (functions.Tally, error) { return &first{of: e}, nil }
	}
	switch a := aggregate.(type) {
	case *aggregation.GroupConcat:
		return startConcat(ctx, a)
	case *aggregation.CountDistinct:
		return distinctly(
			ctx,
			a.Children(),
			func() (functions.Tally, error) { return &count{of: a.Children()[0]}, nil },
		)
	}
	args := slices.Clone(aggregate.Children())
	if distinct, ok := args[0].(*expression.DistinctExpression); ok {
		args[0] = distinct.Child
		plain, err := aggregate.WithChildren(ctx, args...)
		if err != nil {
			return func() (functions.Tally, error) { return nil, err }
		}
		return distinctly(ctx, args[:1], starterOf(ctx, plain))
	}
	switch a := aggregate.(type) {
	case functions.TypedAggregate:
		return a.Starter(ctx)
	case *aggregation.Count:
		return func() (functions.Tally, error) { return &count{of: a.Child}, nil }
	case *aggregation.JsonArray, *aggregation.JSONObjectAgg, functions.WindowedObject:
		return func() (functions.Tally, error) {
			buffer, err := a.NewBuffer(ctx)
			return &document{Tally: buffer}, err
		}
	default:
		return func() (functions.Tally, error) { return a.NewBuffer(ctx) }
	}
}

// distinctly passes on only the first row with each combination of values, and none that has a NULL among them.
func distinctly(ctx *sql.Context, of []sql.Expression, start functions.Starter) functions.Starter {
	keys := scalar.KeyerOf(ctx, of)
	return func() (functions.Tally, error) {
		inner, err := start()
		return &distinct{Tally: inner, of: of, seen: scalar.NewRowSet(keys)}, err
	}
}

type distinct struct {
	functions.Tally
	of     []sql.Expression
	seen   *scalar.RowSet
	values sql.Row
}

func (d *distinct) Update(ctx *sql.Context, row sql.Row) (err error) {
	if d.values, err = plantree.Evaluate(
		ctx,
		d.values[:0],
		d.of,
		row,
	); err != nil ||
		slices.ContainsFunc(d.values, isNull) {
		return err
	}
	if isNew, err := d.seen.AddNew(ctx, d.values); !isNew {
		return err
	}
	return d.Tally.Update(ctx, row)
}

func isNull(value any) bool { return value == nil }

type first struct {
	of    sql.Expression
	value any
	set   bool
}

func (f *first) Update(ctx *sql.Context, row sql.Row) (err error) {
	if !f.set {
		f.set = true
		f.value, err = f.of.Eval(ctx, row)
	}
	return err
}

func (f *first) Eval(*sql.Context) (any, error) { return f.value, nil }

type count struct {
	of sql.Expression
	n  int64
}

func (c *count) Update(ctx *sql.Context, row sql.Row) error { return c.change(ctx, row, 1) }

func (c *count) Remove(ctx *sql.Context, row sql.Row) error { return c.change(ctx, row, -1) }

func (c *count) Absorb(_ *sql.Context, part functions.Subtotal) error {
	c.n += part.Count
	return nil
}

func (c *count) Eval(*sql.Context) (any, error) { return c.n, nil }

func (c *count) change(ctx *sql.Context, row sql.Row, by int64) error {
	value, err := c.of.Eval(ctx, row)
	if value != nil {
		c.n += by
	}
	return err
}

// document is one of the engine's JSON aggregates, but NULL without rows, and bounded.
type document struct {
	functions.Tally
	started bool
}

func (d *document) Update(ctx *sql.Context, row sql.Row) error {
	d.started = true
	return d.Tally.Update(ctx, row)
}

func (d *document) Eval(ctx *sql.Context) (any, error) {
	if !d.started {
		return nil, nil
	}
	value, err := d.Tally.Eval(ctx)
	if err != nil {
		return nil, err
	}
	if document, ok := value.(types.JSONDocument); ok {
		if members, isObject := document.Val.(map[string]any); isObject { // which the next row of a window changes
			value = types.JSONDocument{Val: maps.Clone(members)}
		}
	}
	return value, limits.CheckAggregate(ctx, value)
}

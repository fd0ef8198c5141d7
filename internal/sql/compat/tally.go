package compat

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// tally is the state of one aggregate over some rows. Eval may be called between updates.
type tally interface {
	Update(*sql.Context, sql.Row) error
	Eval(*sql.Context) (any, error)
}

// reversible is a tally that can take a row out again, with no loss of precision.
type reversible interface {
	remove(*sql.Context, sql.Row) error
}

// starter begins a tally of no rows.
type starter func() (tally, error)

// starterOf gives an expression that is no aggregate the value that it has in the first row.
func starterOf(ctx *sql.Context, e sql.Expression) starter {
	aggregate, ok := e.(sql.Aggregation)
	if !ok {
		return func() (tally, error) { return &first{of: e}, nil }
	}
	switch a := aggregate.(type) {
	case *aggregation.GroupConcat:
		return startConcat(ctx, a)
	case *aggregation.CountDistinct:
		return distinctly(ctx, a.Children(), func() (tally, error) { return &count{of: a.Children()[0]}, nil })
	}
	args := slices.Clone(aggregate.Children())
	if distinct, ok := args[0].(*expression.DistinctExpression); ok {
		args[0] = distinct.Child
		plain, err := aggregate.WithChildren(ctx, args...)
		if err != nil {
			return func() (tally, error) { return nil, err }
		}
		return distinctly(ctx, args[:1], starterOf(ctx, plain))
	}
	switch a := aggregate.(type) {
	case typedAggregate:
		return a.starter(ctx)
	case *aggregation.Count:
		return func() (tally, error) { return &count{of: a.Child}, nil }
	case *aggregation.JsonArray, *aggregation.JSONObjectAgg:
		return func() (tally, error) {
			buffer, err := a.NewBuffer(ctx)
			return &document{tally: buffer}, err
		}
	default:
		return func() (tally, error) { return a.NewBuffer(ctx) }
	}
}

// distinctly passes on only the first row with each combination of values, and none that has a NULL among them.
func distinctly(ctx *sql.Context, of []sql.Expression, start starter) starter {
	keys := keyerOf(ctx, of)
	return func() (tally, error) {
		inner, err := start()
		return &distinct{tally: inner, of: of, seen: newRowSet(keys)}, err
	}
}

type distinct struct {
	tally
	of     []sql.Expression
	seen   *rowSet
	values sql.Row
}

func (d *distinct) Update(ctx *sql.Context, row sql.Row) (err error) {
	if d.values, err = evaluate(ctx, d.values[:0], d.of, row); err != nil || slices.ContainsFunc(d.values, isNull) {
		return err
	}
	if isNew, err := d.seen.addNew(ctx, d.values); !isNew {
		return err
	}
	return d.tally.Update(ctx, row)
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
func (c *count) remove(ctx *sql.Context, row sql.Row) error { return c.change(ctx, row, -1) }
func (c *count) Eval(*sql.Context) (any, error)             { return c.n, nil }

func (c *count) change(ctx *sql.Context, row sql.Row, by int64) error {
	value, err := c.of.Eval(ctx, row)
	if value != nil {
		c.n += by
	}
	return err
}

// extreme is MIN or MAX. As in MySQL, and unlike ORDER BY, it compares the members of an ENUM or a SET as text.
type extreme struct {
	of  sql.Expression
	typ sql.Type
	// sign is 1 for the greatest value, and -1 for the least.
	sign  int
	value any
}

func (x *extreme) Update(ctx *sql.Context, row sql.Row) error {
	value, err := x.of.Eval(ctx, row)
	if value == nil || err != nil {
		return err
	}
	if x.value != nil {
		if order, err := x.compare(ctx, value, x.value); order*x.sign <= 0 || err != nil {
			return err
		}
	}
	x.value = value
	return nil
}

func (x *extreme) compare(ctx *sql.Context, a, b any) (int, error) {
	switch x.typ.(type) {
	case types.EnumType, types.SetType:
		left, collation, err := types.ConvertToCollatedString(ctx, a, x.typ)
		if err != nil {
			return 0, err
		}
		right, _, err := types.ConvertToCollatedString(ctx, b, x.typ)
		if err != nil {
			return 0, err
		}
		return comparing(types.CreateLongText(collation)).Compare(ctx, left, right)
	}
	left, isTime := a.(time.Time)
	if right, bothAre := b.(time.Time); isTime && bothAre && types.IsTimestampType(x.typ) {
		view := calendar.ViewOf(ctx) // the wall clock repeats an hour
		return view.Instant(left).Compare(view.Instant(right)), nil
	}
	return comparing(x.typ).Compare(ctx, a, b)
}

func (x *extreme) Eval(*sql.Context) (any, error) { return x.value, nil }

// document is one of the engine's JSON aggregates, but NULL without rows, and bounded.
type document struct {
	tally
	started bool
}

func (d *document) Update(ctx *sql.Context, row sql.Row) error {
	d.started = true
	return d.tally.Update(ctx, row)
}

func (d *document) Eval(ctx *sql.Context) (any, error) {
	if !d.started {
		return nil, nil
	}
	value, err := d.tally.Eval(ctx)
	if err != nil {
		return nil, err
	}
	return value, limits.CheckAggregate(ctx, value)
}

package plantree

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
)

// Wrap returns a node whose rows pass through another iterator.
func Wrap(node sql.Node, executor sql.NodeExecBuilder, wrap func(sql.RowIter) sql.RowIter) sql.Node {
	return &WrappedNode{node, func(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
		rows, err := executor.Build(ctx, node, row)
		if err != nil {
			return nil, err
		}
		return wrap(rows), nil
	}}
}

// WrappedNode describes its rows as a node does, but has its own way to get them. It exists only while a plan runs.
type WrappedNode struct {
	sql.Node
	Open func(*sql.Context, sql.Row) (sql.RowIter, error)
}

// Children lets the engine find the expressions that it looks for in the source of an insert.
func (s *WrappedNode) Children() []sql.Node { return []sql.Node{s.Node} }

// RowIter implements sql.ExecSourceRel.
func (s *WrappedNode) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	return s.Open(ctx, row)
}

// Gathered gives the rows that compute makes of all its input, once the first is asked for.
type Gathered struct {
	Input   sql.RowIter
	Compute func(*sql.Context, sql.RowIter) ([]sql.Row, error)
	rows    []sql.Row
}

func (g *Gathered) Next(ctx *sql.Context) (row sql.Row, err error) {
	if compute := g.Compute; compute != nil {
		g.Compute = nil
		if g.rows, err = compute(ctx, g.Input); err != nil {
			return nil, err
		}
	}
	if len(g.rows) == 0 {
		return nil, io.EOF
	}
	row, g.rows[0], g.rows = g.rows[0], nil, g.rows[1:]
	return row, nil
}

func (g *Gathered) Close(ctx *sql.Context) error { return g.Input.Close(ctx) }

// EachRow does not close rows. A visit that returns io.EOF ends it early, without an error.
func EachRow(ctx *sql.Context, rows sql.RowIter, visit func(sql.Row) error) error {
	for {
		row, err := rows.Next(ctx)
		if err == nil {
			err = visit(row)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// Evaluate appends the values of exprs to dst.
func Evaluate(ctx *sql.Context, dst sql.Row, exprs []sql.Expression, row sql.Row) (sql.Row, error) {
	for _, e := range exprs {
		value, err := e.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		dst = append(dst, value)
	}
	return dst, nil
}

type Filtered struct {
	sql.RowIter
	Keep func(*sql.Context, sql.Row) (bool, error)
}

func (f *Filtered) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := f.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		if keep, err := f.Keep(ctx, row); keep || err != nil {
			return row, err
		}
	}
}

package compat

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
)

// Wrap returns a node whose rows pass through another iterator.
func Wrap(node sql.Node, executor sql.NodeExecBuilder, wrap func(sql.RowIter) sql.RowIter) sql.Node {
	return &wrappedNode{node, func(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
		rows, err := executor.Build(ctx, node, row)
		if err != nil {
			return nil, err
		}
		return wrap(rows), nil
	}}
}

// wrappedNode describes its rows as a node does, but has its own way to get them. It exists only while a plan runs.
type wrappedNode struct {
	sql.Node
	open func(*sql.Context, sql.Row) (sql.RowIter, error)
}

// Children lets the engine find the expressions that it looks for in the source of an insert.
func (s *wrappedNode) Children() []sql.Node { return []sql.Node{s.Node} }

// RowIter implements sql.ExecSourceRel.
func (s *wrappedNode) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	return s.open(ctx, row)
}

// gathered gives the rows that compute makes of all its input, once the first is asked for.
type gathered struct {
	input   sql.RowIter
	compute func(*sql.Context, sql.RowIter) ([]sql.Row, error)
	rows    []sql.Row
}

func (g *gathered) Next(ctx *sql.Context) (row sql.Row, err error) {
	if compute := g.compute; compute != nil {
		g.compute = nil
		if g.rows, err = compute(ctx, g.input); err != nil {
			return nil, err
		}
	}
	if len(g.rows) == 0 {
		return nil, io.EOF
	}
	row, g.rows[0], g.rows = g.rows[0], nil, g.rows[1:]
	return row, nil
}

func (g *gathered) Close(ctx *sql.Context) error { return g.input.Close(ctx) }

// eachRow does not close rows. A visit that returns io.EOF ends it early, without an error.
func eachRow(ctx *sql.Context, rows sql.RowIter, visit func(sql.Row) error) error {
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

// evaluate appends the values of exprs to dst.
func evaluate(ctx *sql.Context, dst sql.Row, exprs []sql.Expression, row sql.Row) (sql.Row, error) {
	for _, e := range exprs {
		value, err := e.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		dst = append(dst, value)
	}
	return dst, nil
}

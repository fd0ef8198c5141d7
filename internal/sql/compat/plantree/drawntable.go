package plantree

import (
	"cmp"
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// DrawnTable runs the query of a derived table once, for all the uses that share its draw.
type DrawnTable struct {
	sql.Node
	Draw *TableDraw
}

type TableDraw struct {
	done bool
	rows []sql.Row
}

// GathersRows tells the limit on memory that this node uses some.
func (t *DrawnTable) GathersRows() {}

func (t *DrawnTable) Children() []sql.Node { return []sql.Node{t.Node} }

func (t *DrawnTable) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &DrawnTable{children[0], t.Draw}, nil
}

// BuildRowIter implements sql.ExecBuilderNode. A query that depends on an outer row is run for each.
func (t *DrawnTable) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (sql.RowIter, error) {
	if !t.Draw.done {
		rows, err := executor.Build(ctx, t.Node, outer)
		if err != nil || DependsOnRun(ctx, t.Node) {
			return rows, err
		}
		var all []sql.Row
		err = EachRow(ctx, rows, func(row sql.Row) error {
			limits.Keep(ctx, row, 0)
			all = append(all, row.Copy())
			return nil
		})
		if err = cmp.Or(err, rows.Close(ctx)); err != nil {
			return nil, err
		}
		*t.Draw = TableDraw{true, all}
	}
	return &drawnRows{t.Draw.rows}, nil
}

// drawnRows gives copies, since a reader may change its row.
type drawnRows struct{ rest []sql.Row }

func (r *drawnRows) Close(*sql.Context) error { return nil }

func (r *drawnRows) Next(ctx *sql.Context) (row sql.Row, _ error) {
	if len(r.rest) == 0 {
		return nil, io.EOF
	}
	row, r.rest = r.rest[0], r.rest[1:]
	return row.Copy(), turns.SmallStep(ctx)
}

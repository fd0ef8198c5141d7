package limits

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
)

// FirstRows gives at most Left rows of a result.
type FirstRows struct {
	sql.RowIter
	Left int64
	// ReadsAll has the other rows read too, for FOUND_ROWS() to count.
	ReadsAll bool
}

func (f *FirstRows) Next(ctx *sql.Context) (sql.Row, error) {
	for f.Left == 0 {
		if !f.ReadsAll {
			return nil, io.EOF
		}
		if _, err := f.RowIter.Next(ctx); err != nil {
			return nil, err
		}
	}
	f.Left--
	return f.RowIter.Next(ctx)
}

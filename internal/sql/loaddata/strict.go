package loaddata

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/fit"
)

// Strict fails a load at the first whole row that the table cannot take. LOCAL implies IGNORE, under which the INSERT
// would store another value, or drop the row with a note.
type Strict struct {
	sql.RowIter
	// Line is like that of Rows, for wherever the rows come from.
	Line   func() int
	Schema sql.Schema
	Checks sql.CheckConstraints
}

// Over has s read rows, which have the order of the schema.
func (s *Strict) Over(rows sql.RowIter) sql.RowIter {
	s.RowIter = rows
	return s
}

// Next implements sql.RowIter.
func (s *Strict) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := s.RowIter.Next(ctx)
	if err == nil {
		err = s.admit(ctx, row)
	}
	if err != nil && s.Line() > 0 {
		return nil, errAtLine(s.Line(), err)
	}
	return row, err
}

func (s *Strict) admit(ctx *sql.Context, row sql.Row) (err error) {
	for i, column := range s.Schema {
		if row[i], err = fit.Prepared(ctx, column, row[i]); err != nil {
			return err
		}
	}
	for _, check := range s.Checks {
		if !check.Enforced {
			continue
		}
		verdict, err := sql.EvaluateCondition(ctx, check.Expr, row)
		if err != nil {
			return err
		}
		if sql.IsFalse(verdict) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}

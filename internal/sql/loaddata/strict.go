package loaddata

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
)

// Strict fails a load at the first whole row that the table cannot take. LOCAL implies IGNORE, under which the INSERT
// would store another value, or drop the row with a note.
type Strict struct {
	sql.RowIter
	// File is where the rows come from, one at a time.
	File   *Rows
	Schema sql.Schema
	Checks sql.CheckConstraints
}

// Next implements sql.RowIter.
func (s *Strict) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := s.RowIter.Next(ctx)
	if err == nil {
		err = s.admit(ctx, row)
	}
	if err != nil && !s.File.ended {
		return nil, s.File.atLine(err)
	}
	return row, err
}

func (s *Strict) admit(ctx *sql.Context, row sql.Row) (err error) {
	for i, column := range s.Schema {
		if row[i], err = fit(ctx, column, row[i]); err != nil {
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

// fit gives a value as its column stores it. A computed number is rounded, as by INSERT.
func fit(ctx *sql.Context, column *sql.Column, value any) (any, error) {
	if value == nil {
		if !column.Nullable && !column.AutoIncrement {
			return nil, fmt.Errorf("column %s has no value, and cannot be NULL", column.Name)
		}
		return nil, nil
	}
	convert := column.Type.Convert
	_, isText := value.(string)
	if rounding, ok := column.Type.(sql.RoundingNumberType); ok && !isText {
		convert = rounding.ConvertRound
	}
	stored, inRange, err := convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, column.Type)
	}
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return stored, nil
}

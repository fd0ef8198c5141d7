// Package fit converts the values of an import for their columns, on any number of goroutines. LOAD DATA and the
// INSERT of many rows share it.
package fit

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// Value gives a value of the type from as its column stores it, or refuses it.
func Value(ctx *sql.Context, column *sql.Column, value any, from sql.Type) (any, error) {
	value, err := compat.ForColumn(ctx, value, from, column.Type)
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	_, isText := value.(string)
	return convert(ctx, column, value, !isText)
}

// Prepared is Value for one that has passed compat.ForColumn. It rounds a text for an integer column too, as INSERT
// does.
func Prepared(ctx *sql.Context, column *sql.Column, value any) (any, error) {
	return convert(ctx, column, value, true)
}

func convert(ctx *sql.Context, column *sql.Column, value any, rounds bool) (any, error) {
	if value == nil {
		if !column.Nullable && !column.AutoIncrement {
			return nil, fmt.Errorf("column %s has no value, and cannot be NULL", column.Name)
		}
		return nil, nil
	}
	convert := column.Type.Convert
	if rounding, ok := column.Type.(sql.RoundingNumberType); ok && rounds {
		convert = rounding.ConvertRound
	}
	stored, inRange, err := convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, column.Type)
	}
	if _, wasShape := value.(types.GeometryValue); err == nil && !wasShape && types.IsGeometry(column.Type) {
		_, _, err = convert(ctx, stored) // the SRID and the kind of a shape are checked only once it is no longer bytes
	}
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return stored, nil
}

package coding

import (
	"math"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/literals"
)

// NewRow is a row in the making.
type NewRow struct {
	Values sql.Row
	Given  []bool
}

// Fill gives values to the columns that have none yet. A default may read those before it, and any that is given.
// number sees to an AUTO_INCREMENT column.
func (c *Coder) Fill(ctx *sql.Context, row NewRow, number func(*sql.Context, NewRow) error) (err error) {
	l := c.Layout
	var computed []int
	for i := range l.Columns {
		switch column := &l.Columns[i]; {
		case row.Given[i] || column.AutoIncrement:
		case column.Generated || strings.HasPrefix(column.Default, "("):
			computed = append(computed, i)
		default:
			if row.Values[i], err = c.plainDefault(ctx, i, row.Values); err != nil {
				return err
			}
		}
	}
	if l.AutoIncrement >= 0 {
		if err := number(ctx, row); err != nil {
			return err
		}
	}
	return c.Compute(ctx, row.Values, computed)
}

// plainDefault is StatedDefault for a constant or CURRENT_TIMESTAMP. A time is slow to fit, and is worked out only once.
func (c *Coder) plainDefault(ctx *sql.Context, position int, values sql.Row) (any, error) {
	if known, found := c.defaultTimes[position]; found {
		return known, nil
	}
	value, err := c.StatedDefault(ctx, position, values)
	text := c.Layout.Columns[position].Default
	if _, isTime := value.(time.Time); isTime && !c.Ignores && c.RowNumber > 1 && literals.IsRepeatable(text) {
		if c.defaultTimes == nil {
			c.defaultTimes = make(map[int]any)
		}
		c.defaultTimes[position] = value
	}
	return value, err
}

// FitGiven is Fit for a statement's own value. A stored default or formula may still give a JSON column a bare number, and
// rounds a double to a YEAR.
func (c *Coder) FitGiven(ctx *sql.Context, column int, value any, from sql.Type) (any, error) {
	if _, isDocument := value.(sql.JSONWrapper); value != nil && !isDocument && types.IsJSON(c.Layout.Columns[column].Codec.Type) &&
		types.IsNumber(from) {
		return nil, sql.ErrInvalidJson.New("a number must be sent as a text, or CAST AS JSON")
	}
	if types.IsYear(c.Layout.Columns[column].Codec.Type) {
		if single, ok := value.(float32); ok {
			value = float64(single)
		}
		if double, ok := value.(float64); ok && double >= 0 {
			value = math.Trunc(double)
		}
	}
	return c.Fit(ctx, column, coerce.AsShown(value, from), from)
}

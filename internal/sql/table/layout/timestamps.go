package layout

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// A TIMESTAMP column's constant default is an instant, as its values are. It is stored in UTC too.

// shiftDefault converts the text of a default, if that is a constant for a TIMESTAMP.
func shiftDefault(typ sql.Type, text string, shift func(time.Time) time.Time) string {
	if typ.Type() != sqltypes.Timestamp || !strings.HasPrefix(text, "'") {
		return text
	}
	r, ok := calendar.ParseDate(strings.Trim(text, "'"))
	if !ok || r.Absolute || shift(r.Date).Equal(r.Date) {
		return text
	}
	return "'" + string(calendar.AppendDatetime(nil, shift(r.Date), r.Digits)) + "'"
}

// DefaultInstant gives the default of a TIMESTAMP column, if that is a constant.
func (c *Column) DefaultInstant() (instant time.Time, constant bool) {
	if c.Generated || c.Codec.Type.Type() != sqltypes.Timestamp || !strings.HasPrefix(c.Default, "'") {
		return instant, false
	}
	r, ok := calendar.ParseDate(strings.Trim(c.Default, "'"))
	precision := c.Codec.Type.(sql.DatetimeType).Precision()
	return r.Date, ok && !r.Absolute && !r.Truncated && r.Digits <= precision && r.Date.Unix() > 0
}

func storedDefault(ctx context.Context, column *sql.Column) string {
	if column.Generated != nil {
		return textOf(column.Generated)
	}
	return shiftDefault(column.Type, textOf(coerce.QuotedDefault(column.Default)), calendar.ViewOf(ctx).Instant)
}

// InSessionZone gives a schema whose defaults are as the session sees them. The engine may pass no context.
func InSessionZone(ctx *sql.Context, schema sql.Schema) sql.Schema {
	for i, column := range schema {
		if ctx == nil || column.Default == nil || column.Type.Type() != sqltypes.Timestamp {
			continue
		}
		stored := column.Default.Expr.String()
		if shown := shiftDefault(column.Type, stored, calendar.ViewOf(ctx).Show); shown != stored {
			shifted := *column
			shifted.Default = unresolved(shown)
			schema = slices.Clone(schema)
			schema[i] = &shifted
		}
	}
	return schema
}

package systable

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
)

// onSessionClock gives the time of a commit or an entry in the zone that NOW() and AS OF use.
func onSessionClock(ctx *sql.Context, instant time.Time) time.Time {
	return calendar.Wall(instant, calendar.ViewOf(ctx).Zone())
}

// overlapOnSessionClock gives for an instant in a repeated hour the length of that hour, and otherwise zero.
func overlapOnSessionClock(ctx *sql.Context) func(time.Time) time.Duration {
	zone := calendar.ViewOf(ctx).Zone()
	return func(instant time.Time) time.Duration {
		first, last := calendar.Instants(calendar.Wall(instant, zone), zone)
		return last.Sub(first)
	}
}

// inSessionZone is for rows whose times are all instants.
func inSessionZone(ctx *sql.Context, all rows) rows {
	return func(yield func(sql.Row, error) bool) {
		all(func(row sql.Row, err error) bool { return yield(rowInSessionZone(ctx, row), err) })
	}
}

func rowInSessionZone(ctx *sql.Context, row sql.Row) sql.Row {
	for i, value := range row {
		if instant, ok := value.(time.Time); ok {
			row[i] = onSessionClock(ctx, instant)
		}
	}
	return row
}

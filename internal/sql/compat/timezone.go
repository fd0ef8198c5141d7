package compat

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine takes the machine's zone for the default, and gets the offset wrong near a change of the clocks. It has no
// notion of a TIMESTAMP being an instant: the tables convert those, through the session's calendar.View.
func init() {
	dateType := alwaysOf(types.Date)
	clockType := func(ctx *sql.Context, args []sql.Expression) sql.Type {
		return timeType(clockDigitsType(ctx, args).(sql.DatetimeType).Precision())
	}
	register(Correction{
		Name: "timezone", Expression: replaceNow, Node: sortByInstants,
		Functions: append(formulaFunctions(
			clockFunction("sysdate", clockDigitsType),
			clockFunction("utc_timestamp", clockDigitsType),
			clockFunction(
				"curtime",
				clockType,
			),
			clockFunction("current_time", clockType),
			clockFunction("utc_time", clockType),
			clockFunction(
				"curdate",
				dateType,
			),
			clockFunction("current_date", dateType),
			clockFunction("utc_date", dateType),
			formula{names: "from_unixtime", fewest: 1, most: 2, result: fromUnixTimeType, evaluate: fromUnixTime},
			formula{names: "convert_tz", fewest: 3, most: 3, evaluate: convertZone,
				result: func(ctx *sql.Context, args []sql.Expression) sql.Type { return datetimeLike(ctx, args[:1]) }},
		), sql.FunctionN{Name: "unix_timestamp", Fn: newUnixTimestamp}),
	})
}

// utcOffset also stands for SYSTEM, which the engine's NOW would take for the machine's zone.
const utcOffset = "+00:00"

// zoneName gives the value that @@time_zone shows for one that it is set to.
func zoneName(_ context.Context, value any) (string, error) {
	name := fmt.Sprint(value)
	switch zone, ok := calendar.Zone(name); {
	case !ok:
		const erUnknownTimeZone = 1298
		return "", mysql.NewSQLError(erUnknownTimeZone, "HY000", "there is no time zone '%.64s'", name)
	case zone == time.UTC && name != "UTC":
		return utcOffset, nil
	default:
		return zone.String(), nil
	}
}

// replaceNow comes late, since the planner knows DEFAULT CURRENT_TIMESTAMP by the engine's own type.
func replaceNow(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if now, ok := e.(*function.Now); ok {
		replaced, err := clockFunction("NOW", clockDigitsType).call(ctx, now.Children()...)
		return replaced, transform.NewTree, err
	}
	return e, transform.SameTree, nil
}

func clockDigitsType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if len(args) == 0 {
		return types.Datetime
	}
	digits, _ := constantOperand(ctx, args[0])
	return datetimeType(int(min(max(digits.integer(ctx), 0), calendar.MaxDigits)))
}

func clockFunction(name string, typ func(*sql.Context, []sql.Expression) sql.Type) formula {
	inUTC := slices.Contains([]string{"utc_timestamp", "utc_time", "utc_date"}, name)
	return formula{names: name, most: 1, result: typ, readsClock: true, evaluate: func(c *evaluation) (any, error) {
		var digits int64
		if len(c.args) > 0 {
			digits = c.args[0].integer(c.ctx)
		}
		if digits < 0 || digits > calendar.MaxDigits {
			return nil, function.ErrTooHighPrecision.New(digits, name, calendar.MaxDigits)
		}
		now := c.ctx.QueryTime()
		if name == "sysdate" {
			now = sql.Now()
		}
		now = now.Truncate(calendar.Unit(int(digits))).UTC()
		if !inUTC {
			now = calendar.Wall(now, calendar.ViewOf(c.ctx).Zone())
		}
		if coerce.IsTimespan(c.typ) {
			return timeValue(calendar.TimeOfDay(now)), nil
		}
		return fitDate(now, c.typ), nil
	}}
}

// lastUnixTime is the end of what MySQL converts between zones, early in the year 3001.
const lastUnixTime = 32536771199

func isUnixTime(t time.Time) bool { return t.Unix() >= 1 && t.Unix() <= lastUnixTime }

func newUnixTimestamp(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	f := formula{names: "unix_timestamp", most: 1, result: unixTimestampType, evaluate: unixTimestamp}
	f.readsClock = len(args) == 0
	return f.call(ctx, args...)
}

func unixTimestampType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if digits := datetimeLike(ctx, args).(sql.DatetimeType).Precision(); digits > 0 {
		return types.MustCreateDecimalType(uint8(12+digits), uint8(digits))
	}
	return types.Int64
}

func unixTimestamp(c *evaluation) (any, error) {
	if len(c.args) == 0 {
		return c.ctx.QueryTime().Unix(), nil
	}
	var microseconds int64
	wall, ok := c.args[0].date(c.ctx)
	if instant := calendar.ViewOf(c.ctx).Instant(wall); ok && isUnixTime(instant) {
		microseconds = instant.UnixMicro()
	}
	if decimal, ok := c.typ.(sql.DecimalType); ok {
		return apd.New(microseconds/calendar.Unit(int(decimal.Scale())).Microseconds(), -int32(decimal.Scale())), nil
	}
	return microseconds / time.Second.Microseconds(), nil
}

func fromUnixTimeType(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch {
	case len(args) > 1:
		return plainText(ctx, args)
	case types.IsText(args[0].Type(ctx)):
		return types.DatetimeMaxPrecision
	}
	return datetimeLike(ctx, args)
}

func fromUnixTime(c *evaluation) (any, error) {
	instant := time.UnixMicro(c.args[0].microseconds(c.ctx))
	if instant.Unix() < 0 || instant.Unix() > lastUnixTime {
		return nil, nil
	}
	wall := calendar.Wall(instant, calendar.ViewOf(c.ctx).Zone())
	if len(c.args) == 1 {
		return fitDate(wall, c.typ), nil
	}
	c.args[0] = operand{wall, types.DatetimeMaxPrecision}
	return dateFormat(c)
}

func convertZone(c *evaluation) (any, error) {
	wall, ok := c.args[0].date(c.ctx)
	from, fromExists := calendar.Zone(c.args[1].text(c.ctx))
	to, toExists := calendar.Zone(c.args[2].text(c.ctx))
	if !ok || !fromExists || !toExists {
		return nil, nil
	}
	if instant, _ := calendar.Instants(wall, from); isUnixTime(instant) {
		wall = calendar.Wall(instant, to)
	}
	return fitDate(wall, c.typ), nil
}

// instantOf gives a TIMESTAMP in UTC.
var instantOf = formula{
	names: "instant", fewest: 1, most: 1, result: alwaysOf(types.DatetimeMaxPrecision),
	evaluate: func(c *evaluation) (any, error) {
		r, _ := c.args[0].parseDate(c.ctx)
		return calendar.ViewOf(c.ctx).Instant(r.Date), nil
	},
}

// sortByInstants keeps the hour that is repeated when clocks go back in its true order, which is that of an index.
func sortByInstants(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node.(type) {
	case *plan.Sort, *plan.TopN:
	default:
		return node, transform.SameTree, nil
	}
	keys := slices.Clone(node.(sql.Expressioner).Expressions())
	i := slices.IndexFunc(keys, func(key sql.Expression) bool { return types.IsTimestampType(key.Type(ctx)) })
	if i < 0 || calendar.ViewOf(ctx).IsUTC() {
		return node, transform.SameTree, nil
	}
	keys[i], _ = instantOf.call(ctx, keys[i])
	node, err := node.(sql.Expressioner).WithExpressions(ctx, keys...)
	return node, transform.NewTree, err
}

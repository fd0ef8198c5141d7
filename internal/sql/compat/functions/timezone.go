package functions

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
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine takes the machine's zone for the default, and gets the offset wrong near a change of the clocks. It has no
// notion of a TIMESTAMP being an instant: the tables convert those, through the session's calendar.View.
func TimeZone() hook.Correction {
	dateType := AlwaysOf(types.Date)
	clockType := func(ctx *sql.Context, args []sql.Expression) sql.Type {
		return coerce.TimeOf(clockDigitsType(ctx, args).(sql.DatetimeType).Precision())
	}
	return hook.Correction{
		Name: "timezone", Expression: ReplaceNow, Node: sortByInstants,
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
			Formula{Names: "from_unixtime", Fewest: 1, Most: 2, Result: fromUnixTimeType, Evaluate: fromUnixTime},
			Formula{
				Names:    "convert_tz",
				Fewest:   3,
				Most:     3,
				Evaluate: convertZone,
				Result:   func(ctx *sql.Context, args []sql.Expression) sql.Type { return scalar.DatetimeLike(ctx, args[:1]) },
			},
		), sql.FunctionN{Name: "unix_timestamp", Fn: newUnixTimestamp}),
	}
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

// ReplaceNow comes late, since the planner knows DEFAULT CURRENT_TIMESTAMP by the engine's own type.
func ReplaceNow(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if now, ok := e.(*function.Now); ok {
		clock := clockFunction("NOW", clockDigitsType)
		clock.neverNull = true
		replaced, err := clock.call(ctx, now.Children()...)
		return replaced, transform.NewTree, err
	}
	return e, transform.SameTree, nil
}

func clockDigitsType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if len(args) == 0 {
		return types.Datetime
	}
	digits, _ := scalar.ConstantOperand(ctx, args[0])
	return scalar.DatetimeType(int(min(max(digits.Integer(ctx), 0), calendar.MaxDigits)))
}

func clockFunction(name string, typ func(*sql.Context, []sql.Expression) sql.Type) Formula {
	inUTC := slices.Contains([]string{"utc_timestamp", "utc_time", "utc_date"}, name)
	return Formula{Names: name, Most: 1, Result: typ, readsClock: true, Evaluate: func(c *Evaluation) (any, error) {
		var digits int64
		if len(c.Args) > 0 {
			digits = c.Args[0].Integer(c.Ctx)
		}
		if digits < 0 || digits > calendar.MaxDigits {
			return nil, function.ErrTooHighPrecision.New(digits, name, calendar.MaxDigits)
		}
		now := c.Ctx.QueryTime()
		if name == "sysdate" {
			now = sql.Now()
		}
		now = now.Truncate(calendar.Unit(int(digits))).UTC()
		if !inUTC {
			now = calendar.Wall(now, calendar.ViewOf(c.Ctx).Zone())
		}
		if coerce.IsTimespan(c.typ) {
			return scalar.TimeValue(calendar.TimeOfDay(now)), nil
		}
		return scalar.FitDate(now, c.typ), nil
	}}
}

// lastUnixTime is the end of what MySQL converts between zones, early in the year 3001.
const lastUnixTime = 32536771199

func isUnixTime(t time.Time) bool { return t.Unix() >= 1 && t.Unix() <= lastUnixTime }

func newUnixTimestamp(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	f := Formula{Names: "unix_timestamp", Most: 1, Result: unixTimestampType, Evaluate: unixTimestamp}
	f.readsClock = len(args) == 0
	return f.call(ctx, args...)
}

func unixTimestampType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if digits := scalar.DatetimeLike(ctx, args).(sql.DatetimeType).Precision(); digits > 0 {
		return types.MustCreateDecimalType(uint8(12+digits), uint8(digits))
	}
	return types.Int64
}

func unixTimestamp(c *Evaluation) (any, error) {
	if len(c.Args) == 0 {
		return c.Ctx.QueryTime().Unix(), nil
	}
	var microseconds int64
	wall, ok := c.Args[0].Date(c.Ctx)
	if instant := calendar.ViewOf(c.Ctx).Instant(wall); ok && isUnixTime(instant) {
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
	return scalar.DatetimeLike(ctx, args)
}

func fromUnixTime(c *Evaluation) (any, error) {
	instant := time.UnixMicro(c.Args[0].Microseconds(c.Ctx))
	if instant.Unix() < 0 || instant.Unix() > lastUnixTime {
		return nil, nil
	}
	wall := calendar.Wall(instant, calendar.ViewOf(c.Ctx).Zone())
	if len(c.Args) == 1 {
		return scalar.FitDate(wall, c.typ), nil
	}
	c.Args[0] = scalar.Operand{Value: wall, Typ: types.DatetimeMaxPrecision}
	return dateFormat(c)
}

func convertZone(c *Evaluation) (any, error) {
	wall, ok := c.Args[0].Date(c.Ctx)
	from, fromExists := calendar.Zone(c.Args[1].Text(c.Ctx))
	to, toExists := calendar.Zone(c.Args[2].Text(c.Ctx))
	if !ok || !fromExists || !toExists {
		return nil, nil
	}
	if instant, _ := calendar.Instants(wall, from); isUnixTime(instant) {
		wall = calendar.Wall(instant, to)
	}
	return scalar.FitDate(wall, c.typ), nil
}

// InstantOf gives a TIMESTAMP in UTC.
var InstantOf = Formula{
	Names: "instant", Fewest: 1, Most: 1, Result: AlwaysOf(types.DatetimeMaxPrecision),
	Evaluate: func(c *Evaluation) (any, error) {
		r, _ := c.Args[0].ParseDate(c.Ctx)
		return calendar.ViewOf(c.Ctx).Instant(r.Date), nil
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
	keys[i], _ = InstantOf.call(ctx, keys[i])
	node, err := node.(sql.Expressioner).WithExpressions(ctx, keys...)
	return node, transform.NewTree, err
}

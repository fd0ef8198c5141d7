package execution

import (
	"cmp"
	"errors"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

var errFrameOffset = errors.New("a frame's offset must not be negative, and that of ROWS must be an integer")

// edge finds where a row's frame starts, or where it has ended. previous is that place for the row before.
type edge func(partition sql.WindowInterval, row, previous int) (int, error)

// Where an edge lies relative to the rows that its offset names.
const (
	before = 0
	after  = 1
)

func (s *sorted) edges(ctx *sql.Context) (start, end edge, err error) {
	frame := s.definition.Frame
	if frame == nil {
		frame = plan.NewRangeUnboundedPrecedingToCurrentRowFrame()
	}
	newEdge := s.rowsEdge
	if strings.HasPrefix(frame.String(), "RANGE") {
		newEdge = s.rangeEdge
	}
	start, startErr := newEdge(ctx, frame.StartNPreceding(), frame.StartNFollowing(), before)
	end, endErr := newEdge(ctx, frame.EndNPreceding(), frame.EndNFollowing(), after)
	if frame.UnboundedPreceding() {
		start = func(partition sql.WindowInterval, _, _ int) (int, error) { return partition.Start, nil }
	}
	if frame.UnboundedFollowing() {
		end = func(partition sql.WindowInterval, _, _ int) (int, error) { return partition.End, nil }
	}
	return start, end, cmp.Or(startErr, endErr)
}

// offsetOf gives nil for CURRENT ROW.
func offsetOf(preceding, following sql.Expression) (offset sql.Expression, sign int) {
	if preceding != nil {
		return preceding, -1
	}
	return following, 1
}

func (s *sorted) rowsEdge(ctx *sql.Context, preceding, following sql.Expression, side int) (edge, error) {
	distance := 0
	if offset, sign := offsetOf(preceding, following); offset != nil {
		value, err := offset.Eval(ctx, nil)
		n, ok := coerce.Int64(value)
		if !ok || n < 0 {
			return nil, cmp.Or(err, errFrameOffset)
		}
		distance = sign * int(min(n, int64(len(s.rows))))
	}
	return func(partition sql.WindowInterval, row, _ int) (int, error) {
		return min(max(row+distance+side, partition.Start), partition.End), nil
	}, nil
}

func (s *sorted) rangeEdge(ctx *sql.Context, preceding, following sql.Expression, side int) (edge, error) {
	// locate returns a comparison of rows with the values that a row's edge is at.
	locate := func(row int) (func(sql.Row) (int, error), error) {
		return func(other sql.Row) (int, error) { return s.order.compare(ctx, other, s.entries[row].sortedBy) }, nil
	}
	if offset, sign := offsetOf(preceding, following); offset != nil {
		if len(s.definition.OrderBy) != 1 {
			return nil, aggregation.ErrRangeInvalidOrderBy.New(len(s.definition.OrderBy))
		}
		locate = s.shifted(ctx, offset, sign)
	}
	return func(partition sql.WindowInterval, row, at int) (int, error) {
		compare, err := locate(row)
		for ; err == nil && at < partition.End; at++ {
			var order int
			if order, err = compare(s.entries[at].sortedBy); order >= side {
				break
			}
		}
		return at, err
	}, nil
}

// shifted compares rows with the value that lies an offset further on in the order than a row's, or further back.
func (s *sorted) shifted(
	ctx *sql.Context, offset sql.Expression, sign int,
) func(row int) (func(sql.Row) (int, error), error) {
	last := len(s.order.exprs) - 1
	typ, direction, operator := s.order.types[last], s.order.signs[last], "+"
	switch {
	case types.IsFloat(typ):
		typ = types.Float64
	case types.IsNumber(typ), types.IsEnum(typ), types.IsSet(typ):
		typ = types.InternalDecimalType // which does not overflow
	case types.IsTime(typ):
		typ = types.DatetimeMaxPrecision
	}
	if sign*direction < 0 {
		operator = "-"
	}
	shift := expression.NewArithmetic(expression.NewGetField(last, typ, "", true), offset, operator).Eval
	if interval, ok := offset.(*expression.Interval); ok && (types.IsTime(typ) || coerce.IsTimespan(typ)) {
		return s.shiftedInTime(ctx, interval, sign*direction)
	}
	return func(row int) (func(sql.Row) (int, error), error) {
		own := s.entries[row].sortedBy
		target, err := shift(ctx, own)
		return func(other sql.Row) (int, error) {
			order, err := compareValues(ctx, typ, other[last], target)
			return order * direction, err
		}, err
	}
}

// shiftedInTime is shifted for an INTERVAL, which it adds or subtracts by the sign. An edge may lie outside the range of
// the type, so it goes by microseconds.
func (s *sorted) shiftedInTime(
	ctx *sql.Context, offset *expression.Interval, sign int,
) func(row int) (func(sql.Row) (int, error), error) {
	last := len(s.order.exprs) - 1
	interval, valid, err := functions.ConstantInterval(ctx, offset)
	if !valid || interval.Months < 0 || interval.Microseconds < 0 {
		err = cmp.Or(err, errFrameOffset)
	}
	if sign < 0 {
		interval = interval.Negated()
	}
	place := func(row sql.Row, shift calendar.Interval) int64 {
		value := scalar.Operand{Value: row[last], Typ: s.order.types[last]}
		if value.Value == nil {
			return math.MinInt64
		}
		if coerce.IsTimespan(value.Typ) {
			clock, _ := value.ParseTime(ctx)
			return clock.Time.Microseconds() + shift.Microseconds
		}
		date, _ := value.ParseDate(ctx)
		if shift == (calendar.Interval{}) || date.Date.Equal(calendar.Zero) {
			return date.Date.UnixMicro()
		}
		if sum, fits := calendar.Add(date.Date, shift); fits {
			return sum.UnixMicro()
		}
		return int64(sign) * math.MaxInt64
	}
	if interval.Months != 0 && coerce.IsTimespan(s.order.types[last]) {
		err = hook.Unsupported("a frame over a TIME cannot be measured in months or years")
	}
	return func(row int) (func(sql.Row) (int, error), error) {
		target := place(s.entries[row].sortedBy, interval)
		return func(other sql.Row) (int, error) {
			return cmp.Compare(place(other, calendar.Interval{}), target) * s.order.signs[last], nil
		}, err
	}
}
